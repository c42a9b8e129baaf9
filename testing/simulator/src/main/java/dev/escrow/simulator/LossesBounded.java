package dev.escrow.simulator;

import static java.util.Objects.requireNonNull;

import dev.escrow.api.Reply;
import dev.escrow.ledger.model.Answer;
import dev.escrow.ledger.model.Key;
import dev.escrow.ledger.model.Lane;
import dev.escrow.ledger.model.Reach;
import dev.escrow.ledger.model.Request;
import dev.escrow.ledger.model.Topology;
import dev.escrow.simulator.Histories.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A fence loses only what {@code docs/guarantees.md} lists. This reads the sites' histories, so it
 * knows what the lost site did, and which of its records reached another site before the fence.
 * Where the lost site sold and spent nothing and nothing was in flight, each bound is an equality.
 * So it is if no site is lost.
 */
final class LossesBounded implements Histories.Reader {
  private static final class Sale {
    final int site;
    final long units;

    /** For a sale of the lost site, the records that tell each other site of it. */
    final List<List<Sent>> reports = new ArrayList<>();

    boolean acknowledged;

    Sale(int site, long units) {
      this.site = site;
      this.units = units;
    }
  }

  /** A sale whose news a cut may be holding back from that site, which reads it in these lanes. */
  private record Untold(Sale sale, int site, List<Lane> lanes) {}

  /** One site's charge for an ID. */
  private record Payment(int site, long units) {}

  private record Capture(int site, Key hold) {}

  private static final class Account {
    final Map<Key, Sale> sales = new HashMap<>();
    final Map<Key, Integer> creditedAt = new HashMap<>();
    final Map<Key, List<Payment>> payments = new HashMap<>();

    /** The units of captures that await their answers. A steward may have counted them. */
    long openCaptures;
  }

  private final Histories histories;
  private final Topology founding;
  private final int lost;
  private final RightsInFlight inFlight;
  private final Map<Key, Account> accounts = new HashMap<>();
  private final Set<Key> soldToByLost = new HashSet<>();
  private final Set<Capture> captures = new HashSet<>();
  private final List<Untold> untold = new ArrayList<>();

  LossesBounded(Histories histories, Topology founding, int lost) {
    this.histories = histories;
    this.founding = founding;
    this.lost = lost;
    inFlight = new RightsInFlight(histories, lost);
  }

  @Override
  public void read(Chapter chapter) {
    inFlight.read(chapter);
    for (Request request : chapter.requests()) {
      if (request instanceof Request.Purchase purchase) noteSale(purchase, chapter);
      if (request instanceof Request.HoldCall call
          && call.action().charges()
          && chapter.site() == lost) {
        account(call.account()).openCaptures += call.amount();
      }
    }
    for (Chapter.Verdict verdict : chapter.verdicts()) {
      if (verdict.request() instanceof Request.HoldCall call && call.action().charges()) {
        noteCapture(call, verdict.answer(), chapter);
      }
      if (!(verdict.answer() instanceof Answer.Yes yes)) continue;
      if (verdict.request() instanceof Request.Purchase purchase
          && purchase.madeAt() == chapter.site()) {
        noteYes(purchase);
      }
      if (yes.replayed()) continue;
      if (verdict.request() instanceof Request.Purchase purchase) noteCredit(purchase, chapter);
      if (verdict.request() instanceof Request.Redeem redeem && !redeem.isHold()) {
        notePayment(redeem, chapter);
      }
    }
    if (chapter.site() == lost) {
      untold.stream().filter(news -> isReleased(news, chapter)).forEach(this::noteTold);
      untold.removeIf(news -> isReleased(news, chapter));
    }
  }

  /** A purchase counts in the entry that brings it, though its yes may be held back. */
  private void noteSale(Request.Purchase purchase, Chapter chapter) {
    if (chapter.refusesEveryCopyOf(purchase)) return;
    Key account = purchase.account();
    var sale = new Sale(chapter.site(), purchase.units());
    boolean isNew = account(account).sales.putIfAbsent(purchase.id().key(), sale) == null;
    if (!isNew || chapter.site() != lost) return;
    boolean hasSoldBefore = !soldToByLost.add(account);
    for (int other = 0; other < founding.size(); other++) {
      if (other == lost) continue;
      boolean isSteward = other == chapter.ledger().topology().stewardOf(account);
      var news = new Untold(sale, other, isSteward ? List.of(Lane.URGENT) : Lane.ALL);
      boolean mayWait = purchase.id().minted() && (hasSoldBefore || !isSteward);
      if (mayWait && !isReleased(news, chapter)) {
        untold.add(news);
      } else {
        noteTold(news);
      }
    }
  }

  /** Its caller's site has had a yes for it, whichever site decided it. */
  void noteYes(Request.Purchase purchase) {
    requireNonNull(account(purchase.account()).sales.get(purchase.id().key())).acknowledged = true;
  }

  private void noteCapture(Request.HoldCall call, Answer answer, Chapter chapter) {
    if (chapter.site() == lost) account(call.account()).openCaptures -= call.amount();
    if (answer instanceof Answer.Yes && captures.add(new Capture(chapter.site(), call.hold()))) {
      notePayment(new Request.Redeem(call.account(), call.redemption(), call.amount()), chapter);
    }
  }

  private void noteCredit(Request.Purchase purchase, Chapter chapter) {
    Integer first = account(purchase.account()).creditedAt.put(purchase.id().key(), chapter.site());
    if (first != null) {
      throw new BrokenInvariantException(
          "a purchase was credited at site %d and again at site %d"
              .formatted(first, chapter.site()));
    }
  }

  private void notePayment(Request.Redeem redeem, Chapter chapter) {
    boolean minted = redeem.id().minted();
    List<Payment> earlier =
        account(redeem.account())
            .payments
            .computeIfAbsent(redeem.id().key(), _ -> new ArrayList<>());
    if (earlier.stream().anyMatch(other -> minted || other.site == chapter.site())) {
      throw new BrokenInvariantException(
          "site %d charged %s again".formatted(chapter.site(), redeem.id().label().unpack()));
    }
    earlier.add(new Payment(chapter.site(), redeem.units()));
  }

  /** No scenario has so many accounts that their totals need more than one entry. */
  private static boolean isReleased(Untold news, Chapter chapter) {
    return chapter.ledger().view().of(news.site) != Reach.CUT;
  }

  private void noteTold(Untold news) {
    news.sale.reports.add(
        news.lanes.stream().map(lane -> histories.sent(lost, news.site, lane)).toList());
  }

  /** A capture gets its event with its answer, so no feed has those that a lost site left open. */
  long openCaptures(Key account) {
    return account(account).openCaptures;
  }

  /** Whether the surviving sites must know that the purchase was credited. */
  boolean mustBeRemembered(Request.Purchase purchase) {
    Sale sale = account(purchase.account()).sales.get(purchase.id().key());
    return sale != null && mustBeRemembered(sale);
  }

  private boolean mustBeRemembered(Sale sale) {
    return sale.site != lost
        || sale.acknowledged
        || sale.reports.stream()
            .anyMatch(report -> report.stream().allMatch(histories::hasArrived));
  }

  /**
   * Checks an account's settled figures, before any credit.
   *
   * @param held what the survivors hold
   * @param paidRefunds the most that refunds can have freed at all sites together
   */
  void check(
      String name, Key key, Reply.Balance balance, long held, long writtenOff, long paidRefunds) {
    long purchased = balance.purchased();
    Account account = account(key);

    long sold = sold(account, _ -> true);
    long remembered = sold(account, this::mustBeRemembered);
    requireBetween(name, "the purchases", remembered, purchased - balance.refunded(), sold);

    if (lost == Topology.NOBODY) requireBetween(name, "the write-off", 0, writtenOff, 0);

    long cost = cost(account);
    long unreported = paid(account, p -> p.site == lost);
    long charged = purchased - held - writtenOff;
    requireBetween(name, "the charges", cost - unreported, charged, cost + account.openCaptures);

    long missing = sold - cost - held - heldAtLostSite(key);
    long unreturned = account.payments.values().stream().mapToLong(this::mayStayUnreturned).sum();
    requireBetween(
        name,
        "the rights at no site",
        -paidRefunds,
        missing,
        inFlight.atMost(key) + unreturned + account.openCaptures);
  }

  /**
   * A steward's grant to its own stale attempt is at that site, though in neither its pool nor its
   * holding. {@link RightsInFlight} counts the grants from another site.
   */
  private long heldAtLostSite(Key account) {
    if (lost == Topology.NOBODY) return 0;
    int steward = requireNonNull(histories.latest(lost)).topology().stewardOf(account);
    long granted = steward == lost ? histories.heldInGrants(account, lost) : 0;
    return histories.held(account, 1L << lost) + granted;
  }

  private static long sold(Account account, Predicate<Sale> which) {
    return account.sales.values().stream().filter(which).mapToLong(sale -> sale.units).sum();
  }

  /** Each ID costs the largest of its payments. */
  private static long cost(Account account) {
    return paid(account, _ -> true)
        - account.payments.values().stream().mapToLong(LossesBounded::excess).sum();
  }

  private static long paid(Account account, Predicate<Payment> which) {
    return account.payments.values().stream()
        .flatMap(List::stream)
        .filter(which)
        .mapToLong(Payment::units)
        .sum();
  }

  /** The lost site may never have taken its duplicate back, or have told nobody of its charge. */
  private long mayStayUnreturned(List<Payment> payments) {
    return excess(payments) - excess(payments.stream().filter(p -> p.site != lost).toList());
  }

  /** What these payments for one ID come to beyond the largest. */
  private static long excess(List<Payment> payments) {
    return payments.stream().mapToLong(Payment::units).sum()
        - payments.stream().mapToLong(Payment::units).max().orElse(0);
  }

  static void requireBetween(String name, String what, long least, long found, long most) {
    if (found < least || found > most) {
      throw new BrokenInvariantException(
          "in the end, %s of account %s came to %d, and not %d to %d"
              .formatted(what, name, found, least, most));
    }
  }

  private Account account(Key key) {
    return accounts.computeIfAbsent(key, _ -> new Account());
  }
}
