package dev.escrow.raft.shared;

import dev.escrow.host.Loop;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A part's way to its {@link SitePort}, which it may use only on the site's loop. */
final class SiteLink {
  private final Loop siteLoop;
  private final Supplier<@Nullable SitePort> port;

  SiteLink(Loop siteLoop, Supplier<@Nullable SitePort> port) {
    this.siteLoop = siteLoop;
    this.port = port;
  }

  void post(Consumer<SitePort> call) {
    siteLoop.execute(() -> Optional.ofNullable(port.get()).ifPresent(call));
  }

  void send(Note.OfPart note) {
    post(site -> site.sendToSequencer(note));
  }
}
