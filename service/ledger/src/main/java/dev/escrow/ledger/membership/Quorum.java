package dev.escrow.ledger.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.ledger.context.Entry;
import dev.escrow.ledger.context.LedgerContext;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Configuration;
import dev.escrow.ledger.model.Consent;
import dev.escrow.ledger.model.Message.Adopted;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Roster;
import dev.escrow.ledger.model.Topology;
import dev.escrow.ledger.model.View;
import dev.escrow.ledger.proto.QuorumProto;
import dev.escrow.ledger.state.Component;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Decides which sites may speak for the cluster, and so whether an operator's fence is accepted. It
 * goes by the configuration that each site has announced as {@link Adopted}: see {@link Consent}.
 */
public final class Quorum implements Component {
  private final LedgerContext site;

  /** The latest configuration that each other site's urgent lane has shown. */
  private final Map<Integer, Configuration> announced = new TreeMap<>();

  private Consent consent = Consent.NONE;

  public Quorum(LedgerContext site) {
    this.site = site;
  }

  /**
   * Hands the new roster to {@code adopt} if the order is accepted.
   *
   * @param links as {@link Membership#linksOf} gives them, in which a new site counts before it
   *     takes messages
   */
  public Answer fence(Request.Fence order, View links, Consumer<Roster> adopt) {
    int other = order.site();
    Roster roster = site.topology.roster();
    if (roster.isFenced(other)) {
      if (order.asMinority() && isLacking()) {
        update(new Consent(0, roster.fenced()));
      }
      return new Answer.Yes(0, site.self, true);
    }
    int up = roster.members() & ~links.notUp();
    // The next site to join is out of reach too, though no view says so. A later one cannot be
    // fenced yet, since that would make members of those before it, expected or not.
    Reach reach = other == roster.size() ? Reach.CUT : links.of(other);
    if (reach != Reach.CUT) {
      // A new leader takes an old cut for silence at first, so a retry may succeed.
      return reach == Reach.SILENT ? Answer.No.UNDECIDED : Answer.No.NOT_CUT_OFF;
    }
    if (order.asMinority()) {
      consent = consent.and(new Consent(0, roster.fencing(other).fenced()));
    } else if (!isMajority(up, roster.size())) {
      return Answer.No.NO_MAJORITY;
    } else if (!fencesAreAgreed()) {
      boolean canBeAgreed = consentAssuming(up).agreed() == roster.fenced();
      return canBeAgreed ? Answer.No.UNDECIDED : Answer.No.NO_MAJORITY;
    }
    adopt.accept(roster.fencing(other));
    return new Answer.Yes(0, site.self, false);
  }

  /** Refuses a fence only of a site that is in reach. The other obstacles need a leader's view. */
  public Answer rehearseFence(int other) {
    Roster roster = site.topology.roster();
    return other < roster.size() && roster.has(other) && site.view.of(other) == Reach.UP
        ? Answer.No.NOT_CUT_OFF
        : new Answer.Yes(0, site.self, roster.isFenced(other));
  }

  /**
   * The sites that an operator declares lost in this entry. A lost site can never withdraw its
   * objection. A stopped site reaches no other, so only an order to fence as a minority counts.
   */
  public static int overruledIn(Entry entry) {
    int sites = 0;
    for (Request request : entry.requests()) {
      if (request instanceof Request.Fence order
          && order.asMinority()
          && entry.view().of(order.site()) == Reach.CUT) {
        sites |= 1 << order.site();
      }
    }
    return sites;
  }

  @Override
  public void onReconfigured(Topology before) {
    // A retired site has stopped for good, so it can be part of no other majority.
    int retired = site.topology.roster().fenced() & ~site.topology.configuration().lost();
    consent = consent.and(new Consent(0, retired));
    consent = consentAssuming(0);
    announce();
  }

  public void announce() {
    Topology topology = site.topology;
    int others = topology.roster().members() & ~(1 << site.self);
    site.sendToAll(others, new Adopted(topology.configuration(), consent));
  }

  public void onAdopted(int from, Adopted news) {
    announced.put(from, news.configuration());
    update(news.consent().within(news.configuration().roster()));
  }

  private void update(Consent more) {
    Consent before = consent;
    consent = consent.and(more);
    consent = consentAssuming(0);
    if (!consent.equals(before)) {
      announce();
    }
  }

  /** Whether the site is known to have the present configuration. */
  boolean hasAdopted(int other) {
    Configuration theirs = announced.get(other);
    return theirs == null
        ? site.topology.configuration().isFounding(site.topology.founders())
        : theirs.equals(site.topology.configuration());
  }

  /** Whether all that the members sent urgently before they had heard of a fence has arrived. */
  public boolean allHaveShownFences() {
    return awareOfFences() == site.topology.roster().members();
  }

  /**
   * Whether this site's fences are {@linkplain Consent agreed}. Until then the fenced sites may be
   * part of a majority that knows of none.
   */
  public boolean fencesAreAgreed() {
    return consent.agreed() == site.topology.roster().fenced();
  }

  /**
   * Whether these sites may speak for the cluster. While a site is joining, others may agree to a
   * fence with or without it, so this takes a majority either way.
   */
  public boolean isMetBy(int sites) {
    return isMajority(sites, site.listings.mostSitesPossible());
  }

  /** The lost sites, a bit each, that may be a majority between them if they run on. */
  public int fencedByAMinority() {
    return consent.waived() & site.topology.configuration().lost();
  }

  /** Whether fences that were given at once have left too few sites to agree to them. */
  public boolean isLacking() {
    Roster roster = site.topology.roster();
    return !isMajority(roster.members(), roster.size());
  }

  private boolean isMajority(int sites, int mostSites) {
    int members = sites & site.topology.roster().members();
    return consent.isMajority(members, fewestSitesLogged(), mostSites);
  }

  /** The consent that there would be if these members had logged this site's fences too. */
  private Consent consentAssuming(int members) {
    return fencesAreAgreed()
        ? consent
        : consent.after(site.topology.roster(), fewestSitesLogged(), members | awareOfFences());
  }

  /** The members that have logged exactly this site's fences. */
  private int awareOfFences() {
    Roster roster = site.topology.roster();
    int aware = 1 << site.self;
    for (var theirs : announced.entrySet()) {
      aware |= theirs.getValue().roster().fenced() == roster.fenced() ? 1 << theirs.getKey() : 0;
    }
    return aware & roster.members();
  }

  /** The size of the shortest roster that some site of the electorate may still have. */
  private int fewestSitesLogged() {
    int size = site.topology.size();
    return IntStream.range(0, size)
        .filter(other -> other != site.self && consent.electorate(size).has(other))
        .map(this::sitesLoggedBy)
        .reduce(size, Math::min);
  }

  private int sitesLoggedBy(int other) {
    Configuration theirs = announced.get(other);
    return theirs == null ? Math.max(site.topology.founders(), other + 1) : theirs.roster().size();
  }

  @Override
  public QuorumProto save() {
    var saved = QuorumProto.newBuilder().setConsent(consent.toProto());
    announced.forEach(
        (other, theirs) ->
            saved.addAnnouncedBuilder().setSite(other).setConfiguration(theirs.toProto()));
    return saved.build();
  }

  @Override
  public void load(ByteString bytes) throws InvalidProtocolBufferException {
    var saved = QuorumProto.parseFrom(bytes);
    consent = Consent.of(saved.getConsent());
    for (QuorumProto.Announcement theirs : saved.getAnnouncedList()) {
      announced.put(theirs.getSite(), Configuration.of(theirs.getConfiguration()));
    }
  }
}
