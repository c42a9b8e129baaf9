package dev.escrow.workload.load;

import dev.escrow.api.Call;
import dev.escrow.api.Code;
import dev.escrow.api.Reply;
import dev.escrow.workload.check.Attempt;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One counter, at site 0, that answers at once. A site cut off from it has no rights, and refuses
 * new redemptions. Tests override it to plant bugs.
 */
class CentralService {
  static final class Account {
    long purchased;
    long redeemed;
    final Map<String, Long> purchases = new HashMap<>();
    final Map<String, Long> redemptions = new HashMap<>();
  }

  private final Map<String, Account> accounts = new HashMap<>();

  /** The sites that cannot reach the counter now, as bits. The rig keeps it up to date. */
  long cutOff;

  /** Null leaves the caller to time out. */
  @Nullable Reply answer(Attempt attempt) {
    Call call = attempt.call();
    Account account = account(call);
    boolean reaches = (cutOff >>> attempt.site() & 1) == 0;
    return switch (call.kind()) {
      case PURCHASE -> purchase(account, call);
      case REDEEM ->
          reaches || account.redemptions.containsKey(call.id())
              ? redeem(account, call)
              : problem(Code.CUT_OFF);
      case LOOKUP -> {
        Long charged = account.redemptions.get(call.id());
        yield charged == null ? problem(Code.NOT_FOUND) : new Reply.Yes(charged, "hub", true);
      }
      case BALANCE -> balance(account);
      case LOCAL_BALANCE ->
          new Reply.LocalBalance("hub", reaches ? account.purchased - account.redeemed : 0);
      default -> problem(Code.INVALID);
    };
  }

  Reply purchase(Account account, Call call) {
    Long earlier = account.purchases.putIfAbsent(call.id(), call.units());
    if (earlier != null) {
      return replay(earlier, call);
    }
    account.purchased += call.units();
    return new Reply.Yes(call.units(), "hub", false);
  }

  Reply redeem(Account account, Call call) {
    Long earlier = account.redemptions.get(call.id());
    if (earlier != null) {
      return replay(earlier, call);
    }
    if (!covers(account, call.units())) {
      return problem(Code.INSUFFICIENT);
    }
    account.redemptions.put(call.id(), call.units());
    account.redeemed += call.units();
    return new Reply.Yes(call.units(), "hub", false);
  }

  boolean covers(Account account, long units) {
    return account.purchased - account.redeemed >= units;
  }

  Reply balance(Account account) {
    Map<String, Long> held = Map.of("hub", account.purchased - account.redeemed);
    return new Reply.Balance(account.purchased, account.redeemed, held);
  }

  final Account account(Call call) {
    return accounts.computeIfAbsent(call.account(), name -> new Account());
  }

  static Reply problem(Code code) {
    return new Reply.Problem(code, "");
  }

  private static Reply replay(long earlier, Call call) {
    return earlier == call.units() ? new Reply.Yes(earlier, "hub", true) : problem(Code.ID_REUSED);
  }
}
