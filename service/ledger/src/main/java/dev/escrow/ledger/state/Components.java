package dev.escrow.ledger.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.Invariants;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.proto.ComponentsProto;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A ledger's {@link Component}s by name, and the snapshot that they make together. */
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

  public boolean wantTicks() {
    for (Component component : byName.values()) {
      if (component.wantsTicks()) {
        return true;
      }
    }
    return false;
  }

  /** The first block holds every part's message, and the others hold rows. */
  public Snapshot image() {
    var parts = ComponentsProto.newBuilder();
    byName.forEach(
        (name, part) -> parts.addPartsBuilder().setName(name).setState(part.save().toByteString()));
    Encoder out = ProtocolVersion.stamp(new Encoder()).blob(parts.build().toByteArray());
    tables().forEach(Table::beginSaving);
    return () -> out.size() > 0 ? out.take() : nextRows(out);
  }

  private byte @Nullable [] nextRows(Encoder out) {
    for (var part : byName.entrySet()) {
      List<Table> tables = part.getValue().tables();
      for (int table = 0; table < tables.size(); table++) {
        if (tables.get(table).isSaving()) {
          tables.get(table).saveMore(out.text(part.getKey()).count(table));
          return out.take();
        }
      }
    }
    return null;
  }

  /** A part that the image does not name stays empty. */
  public void load(Iterator<byte[]> blocks) {
    Decoder in = new Decoder(blocks.next());
    ProtocolVersion.check(in, "a checkpoint");
    try {
      for (ComponentsProto.Part part : ComponentsProto.parseFrom(in.blob()).getPartsList()) {
        named(part.getName()).load(part.getState());
      }
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a checkpoint cannot be parsed", e);
    }
    blocks.forEachRemaining(
        block -> {
          Decoder rows = new Decoder(block);
          List<Table> tables = named(rows.text()).tables();
          tables.get(rows.below(tables.size())).load(rows);
        });
  }

  public Component named(String name) {
    Component component = byName.get(name);
    if (component == null) {
      throw new MalformedException("a checkpoint has the unknown part " + name);
    }
    return component;
  }
}
