package dev.escrow.log;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;
import dev.escrow.core.bytes.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** What a checkpoint consists of, and where in the log it was taken. */
record Manifest(Position position, Membership membership, Lineage lineage, List<Part> parts) {
  /** A file, named relative to the checkpoint's folder. */
  record Part(String name, long bytes) {
    private static final Pattern STEP = Pattern.compile("\\w[\\w.-]*");

    Part {
      // The name may come from another node, and must not lead out of the folder.
      if (!Arrays.stream(name.split("/", -1)).allMatch(STEP.asMatchPredicate())) {
        throw new MalformedException("a checkpoint cannot hold a file named " + name);
      }
    }
  }

  long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }

  Manifest withParts(List<Part> others) {
    return new Manifest(position, membership, lineage, others);
  }

  void write(Encoder out) {
    position.write(out);
    membership.write(out);
    lineage.write(out);
    out.all(parts, part -> out.text(part.name()).count(part.bytes()));
  }

  static Manifest read(Decoder in) {
    return new Manifest(
        Position.read(in),
        Membership.read(in),
        Lineage.read(in),
        in.all(() -> new Part(in.text(), in.count())));
  }
}
