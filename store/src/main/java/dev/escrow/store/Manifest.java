package dev.escrow.store;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The file that lists a checkpoint's other files, with their sizes, and says what they hold: the
 * charges, the spools, then the image. Those mention a file by its place in the list.
 */
final class Manifest {
  static final String NAME = "manifest";

  private Manifest() {}

  private static String prefixOf(String folder) {
    return folder.endsWith("/") ? folder : folder + "/";
  }

  static final class Writer {
    private final Encoder out = new Encoder();
    private final Map<FrameFile, Integer> numbers = new LinkedHashMap<>();

    Encoder out() {
      return out;
    }

    void file(FrameFile file) {
      out.count(numbers.computeIfAbsent(file, _ -> numbers.size()));
    }

    /** Puts the manifest and the files that it mentions into the folder, durably. */
    void publish(Workspace workspace, String folder, Runnable done) {
      for (FrameFile file : numbers.keySet()) {
        if (file.isUnsynced()) {
          file.sync(() -> publish(workspace, folder, done));
          return;
        }
      }
      FrameFile manifest = workspace.createNamed(NAME);
      var list = new Encoder();
      list.all(List.copyOf(numbers.keySet()), file -> list.text(file.name()).count(file.size()));
      manifest.add(list.blob(out.take()).take());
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
      manifest.finish(() -> workspace.write(linkAll, syncNames));
    }
  }

  static final class Reader {
    private final Workspace workspace;
    private final String prefix;
    private final Set<String> present;
    private final List<FrameFile> files = new ArrayList<>();
    private final Decoder in;

    Reader(Workspace workspace, String folder) {
      this.workspace = workspace;
      prefix = prefixOf(folder);
      present = Set.copyOf(workspace.disk().list(prefix));
      try {
        var list = new Decoder(adopt(NAME).read(0));
        list.repeat(() -> adopt(list.text()).requireSize(list.count()));
        in = new Decoder(list.blob());
      } catch (MalformedException damage) {
        release();
        throw damage;
      }
    }

    Decoder in() {
      return in;
    }

    FrameFile file() {
      return files.get(1 + in.below(files.size() - 1));
    }

    /** The manifest itself, and then those that it lists. */
    List<FrameFile> files() {
      return files;
    }

    void release() {
      files.forEach(FrameFile::release);
    }

    private FrameFile adopt(String name) {
      if (!present.contains(prefix + name)) {
        throw new MalformedException(prefix + name + " is missing");
      }
      FrameFile file = workspace.createNamed(name);
      files.add(file);
      file.linkFrom(prefix);
      return file;
    }
  }
}
