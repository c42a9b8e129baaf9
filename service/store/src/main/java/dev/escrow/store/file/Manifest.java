package dev.escrow.store.file;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.host.Disk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The file that lists a checkpoint's other files, with their sizes, and says what they hold: the
 * charges, the spools, then the image. Those mention a file by its place in the list.
 */
public final class Manifest {
  public static final String NAME = "manifest";

  private Manifest() {}

  private static String prefixOf(String folder) {
    return folder.endsWith("/") ? folder : folder + "/";
  }

  /** A checkpoint's files where they lie. This works off the loop. */
  public static List<FrameFile> filesIn(Workspace workspace, String folder) {
    String prefix = prefixOf(folder);
    return new Reader(workspace.disk(), prefix, name -> FrameFile.inPlace(workspace, prefix, name))
        .files();
  }

  public static final class Writer {
    private final Encoder out = new Encoder();
    private final Map<FrameFile, Integer> numbers = new LinkedHashMap<>();

    public Encoder out() {
      return out;
    }

    public void file(FrameFile file) {
      out.count(numbers.computeIfAbsent(file, _ -> numbers.size()));
    }

    /** Puts the manifest and the files that it mentions into the folder, durably. */
    public void publish(Workspace workspace, String folder, Runnable done) {
      publish(workspace, folder, numbers.keySet().iterator(), done);
    }

    private void publish(
        Workspace workspace, String folder, Iterator<FrameFile> unchecked, Runnable done) {
      while (unchecked.hasNext()) {
        FrameFile file = unchecked.next();
        if (file.isUnsynced()) {
          file.sync(() -> publish(workspace, folder, unchecked, done));
          return;
        }
      }
      FrameFile manifest = workspace.createNamed(NAME);
      Runnable linkAll =
          () -> {
            numbers.keySet().forEach(file -> file.linkInto(prefixOf(folder)));
            manifest.linkInto(prefixOf(folder));
          };
      Runnable syncNames =
          () -> {
            manifest.release();
            workspace.disk().syncNames(done);
          };
      workspace.compute(
          () -> manifest.add(encode()),
          _ -> manifest.finish(() -> workspace.write(linkAll, syncNames)));
    }

    private byte[] encode() {
      var list = new Encoder();
      list.all(numbers.keySet(), file -> list.text(file.name()).count(file.size()));
      return list.blob(out.take()).take();
    }
  }

  public static final class Reader {
    private final String prefix;
    private final Set<String> present;
    private final Function<String, FrameFile> fileNamed;
    private final List<FrameFile> files = new ArrayList<>();
    private final Decoder in;

    private Reader(Disk disk, String prefix, Function<String, FrameFile> fileNamed) {
      this.prefix = prefix;
      this.fileNamed = fileNamed;
      present = new HashSet<>(disk.list(prefix));
      var list = new Decoder(add(NAME).read(0));
      list.repeat(() -> add(list.text()).requireSize(list.count()));
      in = new Decoder(list.blob());
    }

    /** Makes the checkpoint's files the workspace's own, with the reader as their first user. */
    public static Reader adopting(Workspace workspace, String folder) {
      String prefix = prefixOf(folder);
      return new Reader(
          workspace.disk(),
          prefix,
          name -> {
            FrameFile file = workspace.createNamed(name);
            file.linkFrom(prefix);
            return file;
          });
    }

    public Decoder in() {
      return in;
    }

    public FrameFile file() {
      return files.get(1 + in.below(files.size() - 1));
    }

    /** The manifest itself, and then those that it lists. */
    public List<FrameFile> files() {
      return files;
    }

    public void release() {
      files.forEach(FrameFile::release);
    }

    private FrameFile add(String name) {
      if (!present.contains(prefix + name)) {
        throw new MalformedException(prefix + name + " is missing");
      }
      files.add(fileNamed.apply(name));
      return files.getLast();
    }
  }
}
