package dev.escrow.ledger.model;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.ledger.holder.Gifts;
import dev.escrow.ledger.model.Message.Polled.Exchange;
import dev.escrow.ledger.proto.SiteStockProto;
import java.util.List;
import java.util.Map;

/**
 * What one site has of an account at one moment, as a borrower needs to know it.
 *
 * @param units the rights that it holds and is free to give
 * @param reach the sites that its gifts can get to, a bit each
 * @param gifts its {@link Gifts} so far
 * @param reportsEnd see {@link Gifts#reportsEnd}
 */
public record Stock(long units, int reach, List<Exchange> gifts, long reportsEnd) {
  /**
   * At most how many units these sites have together, counting those on their way between them. A
   * gift leaves a site's rights plus its gifts given, less its gifts received, as they were. So the
   * stocks need not be of one moment, and the bound holds from the last of them until a top-up.
   */
  public static long total(Map<Integer, Stock> bySite) {
    long total = 0;
    for (var entry : bySite.entrySet()) {
      Stock giver = entry.getValue();
      total += giver.units;
      for (var other : bySite.entrySet()) {
        if ((giver.reach >> other.getKey() & 1) != 0) {
          total += giver.with(other.getKey()).gave() - other.getValue().with(entry.getKey()).got();
        }
      }
    }
    return total;
  }

  private Exchange with(int site) {
    for (Exchange exchange : gifts) {
      if (exchange.site() == site) {
        return exchange;
      }
    }
    return new Exchange(site, 0, 0);
  }

  public static List<SiteStockProto> toProto(Map<Integer, Stock> bySite) {
    return bySite.entrySet().stream()
        .map(
            each ->
                SiteStockProto.newBuilder()
                    .setSite(each.getKey())
                    .setStock(Encoder.pack(each.getValue()::encode))
                    .build())
        .toList();
  }

  public static void load(List<SiteStockProto> saved, Map<Integer, Stock> bySite) {
    saved.forEach(
        each -> bySite.put(each.getSite(), decode(new Decoder(each.getStock().toByteArray()))));
  }

  public void encode(Encoder out) {
    out.count(units).count(reach).all(gifts, each -> each.encode(out)).count(reportsEnd);
  }

  public static Stock decode(Decoder in) {
    return new Stock(
        in.count(),
        in.below(1 << Topology.MAX_SITES),
        in.all(() -> Exchange.decode(in)),
        in.count());
  }
}
