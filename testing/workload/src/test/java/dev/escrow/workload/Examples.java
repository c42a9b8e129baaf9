package dev.escrow.workload;

import dev.escrow.workload.model.Client;
import dev.escrow.workload.model.Dist;
import dev.escrow.workload.model.Fault;
import dev.escrow.workload.model.Group;
import dev.escrow.workload.model.Stream;
import dev.escrow.workload.model.Target;
import dev.escrow.workload.model.Wan;
import dev.escrow.workload.model.Weights;
import dev.escrow.workload.model.Workload;
import dev.escrow.workload.model.WorkloadFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** Workloads for tests. */
public final class Examples {
  public static final Path FOLDER = Path.of("../..", "workloads");
  public static final int EAST = 0;
  public static final int WEST = 1;
  public static final int FAR = 2;

  private static final Wan WAN =
      new Wan(
          List.of("east", "west", "far"),
          new double[][] {{2, 100, 200}, {100, 2, 240}, {200, 240, 2}});

  private Examples() {}

  public static Workload file(String name) {
    try {
      return WorkloadFile.read(FOLDER.resolve(name + ".json"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Three sites of three nodes, and one account of 1,000 units. */
  public static Workload threeSites(double durationS, List<Stream> streams, List<Fault> faults) {
    return new Workload(
        "example",
        7,
        WAN,
        List.of(3, 3, 3),
        durationS,
        0,
        new Client(1000, 100, List.of(Target.SAME_NODE, Target.OTHER_NODE, Target.OTHER_SITE)),
        List.of(new Group("acme", 1, Dist.constant(1000), Weights.even(3), List.of())),
        streams,
        faults,
        1);
  }
}
