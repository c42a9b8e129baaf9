package dev.escrow.ledger.state;

import static dev.escrow.base.Invariants.check;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.base.MalformedException;
import dev.escrow.ledger.model.ProtocolVersion;
import dev.escrow.ledger.proto.ComponentsProto;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes and loads the snapshots of a ledger's {@link Components}, and defines their format.
 *
 * <p>A <em>chain</em> is a full snapshot and the incremental ones after it. Each begins with a
 * header, which has every component's message and names the tables that it holds in full. Its other
 * blocks hold rows: all rows of those tables, and the changed rows of the others. Replicas start
 * their chains at different times, so none of this class's state is replicated.
 */
public final class Snapshots {
  /** A restart reads the whole chain, so that ends once it is this much of a full snapshot. */
  private static final int MAX_CHAIN_PERCENT = 150;

  /** Each snapshot is a file, and a ledger with few active accounts has very small ones. */
  private static final int MAX_CHAIN_LENGTH = 256;

  /** A block of rows begins with this, and a header with the {@link ProtocolVersion}. */
  private static final int ROWS_TAG = 0;

  /** Which of which component's tables. A component may put another table in the same place. */
  private record Place(String component, int number) {
    Encoder write(Encoder out) {
      return out.text(component).count(number);
    }

    static Place read(Decoder in) {
      return new Place(in.text(), in.below(Integer.MAX_VALUE));
    }
  }

  private record Unwritten(Place place, TableSnapshot rows) {}

  private final Components components;
  private final IntSupplier version;
  private final Map<Place, Table> tablesInChain = new HashMap<>();
  private final ArrayDeque<Unwritten> unwritten = new ArrayDeque<>();
  private int chainLength;
  private long chainBytes;
  private long headerBytes;

  /**
   * @param version gives the {@link ProtocolVersion} in whose format to write
   */
  public Snapshots(Components components, IntSupplier version) {
    this.version = version;
    this.components = components;
  }

  /** About the size of a full snapshot, going by its rows alone. */
  public long fullBytes() {
    return components.rowBytes();
  }

  /** A full snapshot, which starts a new chain. Equal ledgers give equal bytes. */
  public Snapshot takeFull() {
    tablesInChain.clear();
    chainLength = 0;
    chainBytes = 0;
    return take();
  }

  /** The chain's next snapshot, or a full one if the chain has become too long. */
  public Snapshot takeNext() {
    boolean tooLong =
        chainLength >= MAX_CHAIN_LENGTH
            || 100 * chainBytes > MAX_CHAIN_PERCENT * (fullBytes() + headerBytes);
    return tooLong ? takeFull() : take();
  }

  @SuppressWarnings("ReferenceEquality")
  private Snapshot take() {
    check(unwritten.isEmpty(), "one snapshot is taken at a time");
    int format = version.getAsInt();
    Encoder header = new Encoder().tag(format).count(chainLength).blob(saveMessages());
    tablesByPlace()
        .forEach(
            (place, table) -> {
              boolean inFull = tablesInChain.put(place, table) != table;
              if (inFull) {
                place.write(header);
              }
              TableSnapshot rows = table.snapshot(inFull);
              if (rows.hasMore()) {
                unwritten.add(new Unwritten(place, rows));
              }
            });
    headerBytes = header.size();
    return new Blocks(header, chainLength++ > 0);
  }

  private byte[] saveMessages() {
    var messages = ComponentsProto.newBuilder();
    components
        .byName()
        .forEach(
            (name, part) ->
                messages.addPartsBuilder().setName(name).setState(part.save().toByteString()));
    return messages.build().toByteArray();
  }

  private Map<Place, Table> tablesByPlace() {
    Map<Place, Table> byPlace = new LinkedHashMap<>();
    components
        .byName()
        .forEach(
            (name, part) -> {
              List<Table> tables = part.tables();
              for (int number = 0; number < tables.size(); number++) {
                byPlace.put(new Place(name, number), tables.get(number));
              }
            });
    return byPlace;
  }

  private final class Blocks implements Snapshot {
    private final Encoder out;
    private final boolean isIncremental;

    Blocks(Encoder header, boolean isIncremental) {
      out = header;
      this.isIncremental = isIncremental;
    }

    @Override
    public byte @Nullable [] next() {
      if (out.size() == 0 && !unwritten.isEmpty()) {
        Unwritten first = unwritten.getFirst();
        first.rows.writeMore(first.place.write(out.tag(ROWS_TAG)));
        if (!first.rows.hasMore()) {
          unwritten.removeFirst();
        }
      }
      chainBytes += out.size();
      return out.size() == 0 ? null : out.take();
    }

    @Override
    public boolean isIncremental() {
      return isIncremental;
    }
  }

  /**
   * Fills an empty ledger from the blocks of a chain, if there are any. The next snapshot continues
   * that chain. A component that the last header does not name stays empty.
   */
  public void load(Iterator<byte[]> blocks) {
    byte[] messages = {};
    while (blocks.hasNext()) {
      byte[] block = blocks.next();
      chainBytes += block.length;
      var in = new Decoder(block);
      if (chainLength > 0 && in.tag() == ROWS_TAG) {
        tableAt(Place.read(in)).load(in);
      } else {
        messages = loadHeader(block);
      }
    }
    loadMessages(messages);
    tablesInChain.putAll(tablesByPlace());
  }

  /** Returns the components' messages, which count only if no later header follows. */
  private byte[] loadHeader(byte[] block) {
    var in = new Decoder(block);
    ProtocolVersion.check(in.tag(), "a checkpoint");
    if (in.count() != chainLength++) {
      throw new MalformedException("a checkpoint's snapshots do not follow one another");
    }
    byte[] messages = in.blob();
    while (in.hasMore()) {
      tableAt(Place.read(in)).clear();
    }
    headerBytes = block.length;
    return messages;
  }

  private void loadMessages(byte[] messages) {
    try {
      for (ComponentsProto.Part part : ComponentsProto.parseFrom(messages).getPartsList()) {
        components.named(part.getName()).load(part.getState());
      }
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a checkpoint cannot be parsed", e);
    }
  }

  private Table tableAt(Place place) {
    List<Table> tables = components.named(place.component).tables();
    if (place.number >= tables.size()) {
      throw new MalformedException("a checkpoint has an unknown table of " + place.component);
    }
    return tables.get(place.number);
  }
}
