package dev.escrow.ledger.model;

import dev.escrow.ledger.proto.ConsentProto;
import java.util.stream.IntStream;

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
 * <p>A majority with a new site need not meet one without it. So until every site of the electorate
 * has logged a join, it takes a majority of the shorter roster too, as in Raft's joint consensus.
 *
 * @param agreed the sites whose fences are agreed, a bit each
 * @param waived the fenced sites that an operator has said are gone, by fencing as a minority
 */
public record Consent(int agreed, int waived) {
  public static final Consent NONE = new Consent(0, 0);

  /** The sites of which it takes a majority to speak for the cluster. */
  public Roster electorate(int size) {
    return new Roster(size, agreed | waived);
  }

  /** Whether these sites are a majority of the electorate at every size in this range. */
  public boolean isMajority(int sites, int fewest, int most) {
    return IntStream.rangeClosed(fewest, most)
        .mapToObj(this::electorate)
        .allMatch(voters -> voters.isMajority(sites & voters.members()));
  }

  /**
   * This consent, given that these members have logged exactly the roster's fences.
   *
   * @param fewest the size of the shortest roster that a site of the electorate may have
   */
  public Consent after(Roster roster, int fewest, int aware) {
    Consent rule = aware == roster.members() ? this : new Consent(agreed, 0);
    boolean carried = rule.isMajority(aware, fewest, roster.size());
    return carried ? new Consent(roster.fenced(), waived) : this;
  }

  public Consent and(Consent other) {
    return new Consent(agreed | other.agreed, waived | other.waived);
  }

  public ConsentProto toProto() {
    return ConsentProto.newBuilder().setAgreed(agreed).setWaived(waived).build();
  }

  public static Consent of(ConsentProto proto) {
    return new Consent(proto.getAgreed(), proto.getWaived());
  }

  /** Leaves out any site that is not fenced, which only a false message could name. */
  public Consent within(Roster roster) {
    return new Consent(agreed & roster.fenced(), waived & roster.fenced());
  }
}
