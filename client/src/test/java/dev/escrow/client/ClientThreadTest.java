package dev.escrow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientThreadTest {
  @Test
  void onceItHasStoppedOnlyTheTasksThatFreeBuffersAreRun() {
    var thread = new ClientThread("test");
    List<String> run = new ArrayList<>();
    thread.stop();

    thread.execute(() -> run.add("callback"));
    thread.executeEvenIfStopped(() -> run.add("buffer"));

    assertThat(run).containsExactly("buffer");
  }
}
