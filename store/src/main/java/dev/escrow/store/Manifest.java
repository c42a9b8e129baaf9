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
 * The file that says what a checkpoint's other files hold: the charges, the spools, then the image.
 * A file is mentioned by a number, which the first time is followed by its name and size.
 */
final class Manifest {
  private static final String NAME = "manifest";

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
      Integer known = numbers.putIfAbsent(file, numbers.size());
      if (known != null) {
        out.count(known);
      } else {
        out.count(numbers.size() - 1).text(file.name()).count(file.size());
      }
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
      manifest.add(out.take());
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
      FrameFile manifest = adopt(NAME);
      in = new Decoder(manifest.read(0));
      manifest.release();
    }

    Decoder in() {
      return in;
    }

    FrameFile file() {
      int number = in.below(files.size() + 1);
      if (number == files.size()) {
        FrameFile file = adopt(in.text());
        if (file.size() != in.count()) {
          throw file.damaged(file.size(), "the file should not end here");
        }
        files.add(file);
      }
      return files.get(number);
    }

    /** The files mentioned so far, each of which the caller must release. */
    List<FrameFile> files() {
      return files;
    }

    private FrameFile adopt(String name) {
      if (!present.contains(prefix + name)) {
        throw new MalformedException(prefix + name + " is missing");
      }
      FrameFile file = workspace.createNamed(name);
      file.linkFrom(prefix);
      return file;
    }
  }
}
