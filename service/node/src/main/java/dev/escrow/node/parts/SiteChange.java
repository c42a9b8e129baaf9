package dev.escrow.node.parts;

import dev.escrow.api.Reply;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import java.util.function.Consumer;

/**
 * An order that changes the sites or their duties. It cannot be undone, so every part must take it
 * or none: each is asked for its objection first, and a {@link Finisher} sees it through.
 *
 * @param site the site to fence or to move to. It is empty for the other kinds
 */
public record SiteChange(Kind kind, String site) {
  public static final SiteChange RETIRE = new SiteChange(Kind.RETIRE, "");
  public static final SiteChange LEAVE = new SiteChange(Kind.LEAVE, "");

  public enum Kind {
    FENCE,
    FENCE_AS_MINORITY,
    MOVE,
    RETIRE,
    LEAVE
  }

  public static SiteChange fence(String site, boolean asMinority) {
    return new SiteChange(asMinority ? Kind.FENCE_AS_MINORITY : Kind.FENCE, site);
  }

  public static SiteChange moveTo(String site) {
    return new SiteChange(Kind.MOVE, site);
  }

  public boolean isFence() {
    return kind == Kind.FENCE || kind == Kind.FENCE_AS_MINORITY;
  }

  public void giveTo(PartOrders part, Consumer<Reply> done) {
    switch (kind) {
      case FENCE, FENCE_AS_MINORITY -> part.fence(site, kind == Kind.FENCE_AS_MINORITY, done);
      case MOVE -> part.moveTo(site, done);
      case RETIRE -> part.retire(done);
      case LEAVE -> part.leave(done);
    }
  }

  String inWords() {
    return switch (kind) {
      case FENCE, FENCE_AS_MINORITY -> "the fence of " + site;
      case MOVE -> "the move to " + site;
      case RETIRE -> "the drain";
      case LEAVE -> "the removal";
    };
  }

  Encoder encode(Encoder out) {
    return out.tag(kind.ordinal()).text(site);
  }

  static SiteChange decode(Decoder in) {
    return new SiteChange(in.oneOf(Kind.values()), in.text());
  }
}
