package dev.escrow.core;

import dev.escrow.core.bytes.Decoder;
import dev.escrow.core.bytes.Encoder;

/**
 * Which fences may shrink the cluster's quorum. A fence takes effect at the site where it is given,
 * so sites that have not heard of each other's can fence a majority between them, or each other.
 * The fenced sites therefore count towards the size of a majority until the fence is agreed.
 *
 * <p>A set of fences is agreed when a majority by the last agreed set has each had exactly that
 * set. Any two such majorities share a site, and a site's set only grows. So of two agreed sets one
 * includes the other, as in lattice agreement (Faleiro et al., 2012), and there is never a second
 * majority.
 *
 * @param agreed the sites whose fences are agreed, a bit each
 * @param waived the fenced sites that an operator has said are gone, by fencing as a minority
 */
record Consent(int agreed, int waived) {
  static final Consent NONE = new Consent(0, 0);

  /** The sites of which it takes a majority to speak for the cluster. */
  Roster electorate(int size) {
    return new Roster(size, agreed | waived);
  }

  /** The same, given that these members have logged exactly the roster's fences. */
  Consent after(Roster roster, int aware) {
    boolean carried =
        new Roster(roster.size(), agreed).isMajority(aware)
            || (aware == roster.members() && electorate(roster.size()).isMajority(aware));
    return carried ? new Consent(roster.fenced(), waived) : this;
  }

  Consent and(Consent other) {
    return new Consent(agreed | other.agreed, waived | other.waived);
  }

  Encoder encode(Encoder out) {
    return out.count(agreed).count(waived);
  }

  static Consent decode(Decoder in) {
    return new Consent(in.below(1 << Topology.MAX_SITES), in.below(1 << Topology.MAX_SITES));
  }

  /** Leaves out any site that is not fenced, which only a false marker could name. */
  Consent within(Roster roster) {
    return new Consent(agreed & roster.fenced(), waived & roster.fenced());
  }
}
