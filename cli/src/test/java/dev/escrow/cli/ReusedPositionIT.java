package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.escrow.server.config.Address;
import dev.escrow.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site replaces nodes under new names with one spare position, so it never runs out of them. */
final class ReusedPositionIT {
  private static final int POSITIONS = 4;

  @Test
  void everyNodeIsReplacedInTurnAndNothingIsLost(@TempDir Path dir) throws Exception {
    try (var site = new Installation(dir, "iad-0", "iad-1", "iad-2")) {
      site.startAndAwait("iad-0", "iad-1", "iad-2");
      site.buy("iad-0", "acme", 100);
      var nodes = new ArrayList<>(Stream.of("iad-0", "iad-1", "iad-2").map(site::member).toList());
      List<Integer> reused = new ArrayList<>();

      for (int number = 3; number < 8; number++) {
        String newcomer = "iad-" + number;
        String leaver = "iad-" + (number - 3);
        if (number < POSITIONS) {
          nodes.add(member(newcomer));
        } else {
          nodes.set(number % POSITIONS, member(newcomer));
          reused.add(number % POSITIONS);
        }
        List<String> returned = reused.stream().map(at -> nodes.get(at).name()).toList();
        site.list(new ClusterFile.Site("iad", nodes, List.of(leaver), returned));
        site.startAndAwait(newcomer);
        String left = String.valueOf((number - 3) % POSITIONS);
        SharedDemo.await(
            leaver + " has left",
            () -> !site.status(newcomer).required("members").toString().contains(left));
        site.process(leaver).destroyForcibly().waitFor();
        SharedDemo.await(
            "it serves", () -> site.redeem(site.port(newcomer), "acme", newcomer).status() == 200);
      }

      assertThat(
              site.redeem(site.port("iad-7"), "acme", "iad-3").json().path("replayed").asBoolean())
          .isTrue();
      assertThat(site.get(site.port("iad-7"), "/v1/accounts/acme").json().path("redeemed").asLong())
          .isEqualTo(5);
    }
  }

  private static ClusterFile.Member member(String name) throws IOException {
    List<Address> at = FreePorts.take(3).stream().map(Address::loopback).toList();
    return new ClusterFile.Member(name, at.get(0), at.get(1), at.get(2));
  }
}
