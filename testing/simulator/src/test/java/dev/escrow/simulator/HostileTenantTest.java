package dev.escrow.simulator;

import dev.escrow.api.Call;
import dev.escrow.workload.faults.NodeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** An ordinary tenant's answers stay on time while another floods the same nodes and links. */
class HostileTenantTest {
  private static final int FLOOD_MILLIS = 1_500;

  /** From sin to the steward and back, with the commits at both ends. */
  private static final int ROUND_TRIP_MILLIS = 243;

  /** Any busy link gathers messages for this long, whoever keeps it busy. */
  private static final int GATHERING_MILLIS = 15;

  /** From sin to the steward, on to its second witness at gru and back to sin, with the commits. */
  private static final int THREE_HOPS_MILLIS = 354;

  private static final int PURCHASE_MILLIS = THREE_HOPS_MILLIS + 2 * GATHERING_MILLIS;
  private static final int LOCAL_MILLIS = 20;

  private final Story story = new Story(3, "iad", "sin", "gru");

  @Test
  void besideReadsOfOneAccount() {
    ordinaryCallsAreOnTime(150, _ -> Call.balance("hostile"));
  }

  @Test
  void besideLookupsInManyAccounts() {
    ordinaryCallsAreOnTime(150, n -> Call.lookup("hostile-" + n % 200, story.ownId()));
  }

  @Test
  void besideRedemptionsThatReuseIdsAndCannotBePaid() {
    story.ask(story.leader("gru"), Call.purchase("hostile", story.mintedId("gru"), 1_000)).answer();
    ordinaryCallsAreOnTime(60, n -> Call.redeem("hostile", "job-" + n / 100, 1_000 - n % 100));
  }

  /** Both tenants call one follower, so they share every queue from there to the steward. */
  private void ordinaryCallsAreOnTime(int hostilePerMilli, IntFunction<Call> hostile) {
    story.buy("iad", story.ownId(), 3_000).gets("yes", ROUND_TRIP_MILLIS);
    story.pass(2_000);
    NodeRef door = story.follower("sin", 1);
    List<Story.Asked> balances = new ArrayList<>();
    List<Story.Asked> purchases = new ArrayList<>();
    List<Story.Asked> redemptions = new ArrayList<>();
    for (int milli = 0; milli < FLOOD_MILLIS; milli++) {
      for (int i = 0; i < hostilePerMilli; i++) {
        story.ask(door, hostile.apply(milli * hostilePerMilli + i));
      }
      if (milli % 100 == 99) {
        balances.add(story.ask(door, Call.balance(Story.ACCOUNT)));
        purchases.add(story.ask(door, Call.purchase(Story.ACCOUNT, story.ownId(), 1_500)));
        redemptions.add(story.ask(door, Call.redeem(Story.ACCOUNT, story.ownId(), 1)));
      }
      story.pass(1);
    }
    redemptions.forEach(call -> call.gets("yes", LOCAL_MILLIS));
    purchases.forEach(call -> call.gets("yes", PURCHASE_MILLIS));
    // A balance goes to the steward, which then polls every site.
    balances.forEach(call -> call.gets("yes", 500));
  }
}
