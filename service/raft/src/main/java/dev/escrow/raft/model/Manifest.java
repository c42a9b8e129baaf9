package dev.escrow.raft.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** What a checkpoint consists of, and where in the log it was taken. */
public record Manifest(
    Position position, Membership membership, Lineage lineage, List<Part> parts) {
  /** A file, named relative to the checkpoint's folder. */
  public record Part(String name, long bytes) {
    private static final Pattern STEP = Pattern.compile("\\w[\\w.-]*");

    public Part {
      // The name may come from another node, and must not lead out of the folder.
      if (!Arrays.stream(name.split("/", -1)).allMatch(STEP.asMatchPredicate())) {
        throw new MalformedException("a checkpoint cannot hold a file named " + name);
      }
    }
  }

  public long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }

  public Manifest withParts(List<Part> others) {
    return new Manifest(position, membership, lineage, others);
  }

  public void write(Encoder out) {
    position.write(out);
    membership.write(out);
    lineage.write(out);
    out.all(parts, part -> out.text(part.name()).count(part.bytes()));
  }

  public static Manifest read(Decoder in) {
    return new Manifest(
        Position.read(in),
        Membership.read(in),
        Lineage.read(in),
        in.all(() -> new Part(in.text(), in.count())));
  }
}
