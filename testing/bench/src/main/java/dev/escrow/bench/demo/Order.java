package dev.escrow.bench.demo;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** What a running demo can be told to do. As JSON, the member {@code do} names the kind. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "do")
@JsonSubTypes({
  @JsonSubTypes.Type(value = Order.Cut.class, name = "cut"),
  @JsonSubTypes.Type(value = Order.Heal.class, name = "heal"),
  @JsonSubTypes.Type(value = Order.Kill.class, name = "kill"),
  @JsonSubTypes.Type(value = Order.Pause.class, name = "pause"),
  @JsonSubTypes.Type(value = Order.Resume.class, name = "resume"),
  @JsonSubTypes.Type(value = Order.Restart.class, name = "restart"),
  @JsonSubTypes.Type(value = Order.Mend.class, name = "mend"),
  @JsonSubTypes.Type(value = Order.Load.class, name = "load"),
  @JsonSubTypes.Type(value = Order.Buy.class, name = "buy"),
  @JsonSubTypes.Type(value = Order.Redeem.class, name = "redeem"),
})
public sealed interface Order {
  /** Each side is a list of sites with commas between them, and {@code b} may be "rest". */
  record Cut(String a, String b, boolean oneWay) implements Order {}

  /** Ends every cut. Nodes stay as they are. */
  record Heal() implements Order {}

  /** Here and below, {@code node} is a number from 0, "leader" or "all". */
  record Kill(String site, String node) implements Order {}

  record Pause(String site, String node) implements Order {}

  record Resume(String site, String node) implements Order {}

  record Restart(String site, String node, boolean emptyDisk) implements Order {}

  /** Ends every cut, and brings every node back. */
  record Mend() implements Order {}

  /** Starts or stops a light load. */
  record Load(boolean on) implements Order {}

  /** The console buys and redeems through the demo, since nodes let a page only read. */
  record Buy(String site, String account, long units) implements Order {}

  record Redeem(String site, String account, long units) implements Order {}
}
