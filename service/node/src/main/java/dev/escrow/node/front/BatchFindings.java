package dev.escrow.node.front;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.node.request.Attempt;
import dev.escrow.store.IdFindings;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The findings that follow a batch of attempts to the leader. Those of each lookup are written
 * once, and each attempt names its own by their place, or by 0 if it has none.
 */
final class BatchFindings {
  private BatchFindings() {}

  static Encoder encode(List<Attempt> batch, Encoder out) {
    var places = new IdentityHashMap<IdFindings, Integer>();
    for (Attempt attempt : batch) {
      IdFindings findings = attempt.findings;
      Integer place = findings == null ? Integer.valueOf(0) : places.get(findings);
      if (place != null) {
        out.count(place);
      } else if (findings != null) {
        places.put(findings, places.size() + 1);
        findings.encode(out.count(places.size()));
      }
    }
    return out;
  }

  /** Returns the findings of each of so many attempts. */
  static List<@Nullable IdFindings> decode(int attempts, Decoder in) {
    List<@Nullable IdFindings> byPlace = new ArrayList<>();
    byPlace.add(null);
    List<@Nullable IdFindings> byAttempt = new ArrayList<>(attempts);
    while (byAttempt.size() < attempts) {
      int place = in.below(byPlace.size() + 1);
      if (place == byPlace.size()) {
        byPlace.add(IdFindings.decode(in));
      }
      byAttempt.add(byPlace.get(place));
    }
    return byAttempt;
  }
}
