package dev.escrow.ledger.state;

import dev.escrow.base.Invariants;
import dev.escrow.base.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A ledger's {@link Component}s by name. */
public final class Components {
  private final Map<String, Component> byName = new LinkedHashMap<>();

  /** Parts are loaded in the order in which they are added. A name must never change. */
  public <C extends Component> C add(String name, C component) {
    Invariants.check(byName.put(name, component) == null, "each component has its own name");
    return component;
  }

  public void forEach(Consumer<Component> action) {
    byName.values().forEach(action);
  }

  public List<Restatement> restatements() {
    return byName.values().stream().flatMap(part -> part.restatements().stream()).toList();
  }

  public List<Table> tables() {
    return byName.values().stream().flatMap(component -> component.tables().stream()).toList();
  }

  /** A node asks this of each of its parts at every tick. */
  long rowBytes() {
    long bytes = 0;
    for (Component component : byName.values()) {
      for (Table table : component.tables()) {
        bytes += table.rowBytes();
      }
    }
    return bytes;
  }

  public boolean wantTicks() {
    for (Component component : byName.values()) {
      if (component.wantsTicks()) {
        return true;
      }
    }
    return false;
  }

  Map<String, Component> byName() {
    return byName;
  }

  public Component named(String name) {
    Component component = byName.get(name);
    if (component == null) {
      throw new MalformedException("a checkpoint has the unknown part " + name);
    }
    return component;
  }
}
