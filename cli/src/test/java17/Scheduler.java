import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import java.util.List;

/**
 * A caller of the client library. Its arguments are a site, its addresses, a token and an account.
 */
class Scheduler {
  public static void main(String[] args) {
    String account = args[3];
    try (var escrow =
        EscrowClient.builder(args[0], List.of(args[1].split(","))).token(args[2]).build()) {
      escrow.purchase(account, "order-1", 10);
      escrow.redeem(account, escrow.newId(), 3);
      escrow.callAsync(Call.redeem(account, "job-2", 4)).join();
      var balance = (Reply.Balance) escrow.balance(account);
      System.out.println(balance.remaining() + " left on Java " + Runtime.version().feature());
    }
  }
}
