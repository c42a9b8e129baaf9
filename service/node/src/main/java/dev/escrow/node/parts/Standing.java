package dev.escrow.node.parts;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What the {@link SiteChange}s so far have made of one part at this site.
 *
 * @param fencedByAMinority the lost sites that were fenced on an operator's word alone, a bit each
 */
public record Standing(Configuration configuration, int fencedByAMinority, boolean hasLeft) {
  /**
   * The next order that another part has taken and this one has not.
   *
   * @param all the site's parts, in their order
   * @param sites the names in the cluster file
   */
  Optional<SiteChange> lackedAmong(List<Standing> all, int self, List<String> sites) {
    if (hasLeft) {
      return Optional.empty();
    }
    for (Standing other : all) {
      int unfenced = other.configuration.lost() & ~configuration.roster().fenced();
      int site = Integer.numberOfTrailingZeros(unfenced);
      if (site < sites.size()) {
        return Optional.of(
            SiteChange.fence(sites.get(site), (other.fencedByAMinority >> site & 1) != 0));
      }
    }
    if (all.stream().anyMatch(Standing::hasLeft)) {
      return Optional.of(SiteChange.LEAVE);
    }
    // A fence changes the stewards too, and can call a drain off.
    if (!all.stream().allMatch(it -> it.configuration.roster().equals(configuration.roster()))) {
      return Optional.empty();
    }
    if (all.stream().anyMatch(it -> it.isRetiring(self))) {
      return isRetiring(self) ? Optional.empty() : Optional.of(SiteChange.RETIRE);
    }
    return IntStream.range(0, configuration.slots())
        .filter(slot -> configuration.stewardOf(slot) == self)
        .map(slot -> latestStewardOf(slot, all))
        .filter(steward -> steward != self && steward < sites.size())
        .mapToObj(steward -> SiteChange.moveTo(sites.get(steward)))
        .findFirst();
  }

  private boolean isRetiring(int site) {
    return (configuration.retiring() >> site & 1) != 0;
  }

  /** Of parts that have moved the slot as often, every site goes by the first. */
  private static int latestStewardOf(int slot, List<Standing> all) {
    return all.stream()
        .map(Standing::configuration)
        .max(Comparator.comparingLong(it -> it.versionOf(slot)))
        .orElseThrow()
        .stewardOf(slot);
  }

  Encoder encode(Encoder out) {
    return configuration.encode(out).count(fencedByAMinority).flag(hasLeft);
  }

  static Standing decode(Decoder in) {
    return new Standing(Configuration.decode(in), in.below(1 << Topology.MAX_SITES), in.flag());
  }
}
