package dev.escrow.simulator;

import dev.escrow.world.Hardware;
import java.util.Arrays;
import java.util.Locale;

/** The machines that a run may be asked for by name. */
public enum MachineKind {
  INSTANT(Hardware.INSTANT),
  ONE_CORE(Hardware.ONE_CORE),
  TWO_CORE(Hardware.TWO_CORE),
  SHARED_ONE_CORE(Hardware.SHARED_ONE_CORE),
  PLAIN_ONE_CORE(Hardware.PLAIN_ONE_CORE),
  PLAIN_TWO_CORE(Hardware.PLAIN_TWO_CORE),
  /** It never stalls, so that the slowest waits of a short run are the service's own doing. */
  STEADY_ONE_CORE(Hardware.ONE_CORE.withoutStalls()),
  /** The same at half the speed. Real machines of one kind have differed fourfold. */
  SLOW_ONE_CORE(Hardware.ONE_CORE.withoutStalls().slowedBy(2));

  @SuppressWarnings("ImmutableEnumChecker") // A record of numbers.
  private final Hardware hardware;

  MachineKind(Hardware hardware) {
    this.hardware = hardware;
  }

  public static MachineKind named(String name) {
    return Arrays.stream(values())
        .filter(kind -> kind.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the kinds of machine are " + Arrays.toString(values())));
  }

  public Hardware hardware() {
    return hardware;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
