import dev.escrow.api.Call;
import dev.escrow.api.Reply;
import dev.escrow.client.EscrowClient;
import dev.escrow.local.DemoFile;

/* Times the Java library. See `run`. */

final Map<String, List<Double>> millis = new LinkedHashMap<>();
EscrowClient client;

void main(String[] args) throws IOException {
  DemoFile file = DemoFile.read(Path.of(args[0]));
  var builder = EscrowClient.builder("iad", file.grpc().get("iad")).token(file.token());
  client = builder.tls(Path.of(file.ca())).timeout(Duration.ofMinutes(1)).build();
  for (String size : List.of(args).subList(1, args.length)) {
    millis.clear();
    for (int round = 0; round < 8; round++) {
      round(Integer.parseInt(size));
    }
    System.out.printf("java       %6s", size);
    millis.forEach(
        (op, all) ->
            System.out.printf("  %s %7.1f", op, all.stream().skip(3).sorted().toList().get(2)));
    System.out.println();
  }
  client.close();
}

void round(int size) {
  String account = UUID.randomUUID().toString();
  List<String> jobs = Stream.generate(() -> UUID.randomUUID().toString()).limit(size).toList();
  client.purchase(account, "opening", 1_000_000_000);
  client.redeem(account, "first", 1);
  time("purchase", jobs, job -> Call.purchase(job, "opening", 50), Reply.Yes.class, it -> it.units() == 50);
  time("hold", jobs, job -> Call.hold(account, job, 10, 3600), Reply.Hold.class, it -> it.units() == 10);
  time("capture", jobs, job -> Call.capture(account, "iad", job, 7), Reply.Hold.class, it -> it.captured() == 7);
  time("refund", jobs, job -> Call.refund(account, job, 2), Reply.Refund.class, it -> it.units() == 2);
  time("balance", jobs, Call::balance, Reply.Balance.class, it -> it.remaining() == 50);
}

<R> void time(
    String op, List<String> jobs, Function<String, Call> call, Class<R> type, Predicate<R> isRight) {
  long startNanos = System.nanoTime();
  for (var open : jobs.stream().map(call).map(client::callAsync).toList()) {
    Reply reply = open.join();
    if (!(type.isInstance(reply) && isRight.test(type.cast(reply)))) {
      throw new AssertionError(op + ": " + reply);
    }
  }
  millis.computeIfAbsent(op, _ -> new ArrayList<>()).add((System.nanoTime() - startNanos) / 1e6);
}
