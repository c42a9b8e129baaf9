package dev.escrow.workload.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The outcome of one shard, or of several added together. It can cross machines as JSON.
 *
 * @param groups a tally for each of the workload's groups
 * @param auditedAfterS how long after the load's end the audit had read its last balance
 */
public record Results(List<Tally> groups, double auditedAfterS) {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  public static Results fromJson(String json) throws JsonProcessingException {
    return MAPPER.readValue(json, Results.class);
  }

  public String toJson() {
    return MAPPER.valueToTree(this).toString();
  }

  public Tally overall() {
    return groups.stream().reduce(Tally::plus).orElseThrow();
  }

  public Results plus(Results other) {
    return new Results(
        IntStream.range(0, groups.size())
            .mapToObj(group -> groups.get(group).plus(other.groups.get(group)))
            .toList(),
        Math.max(auditedAfterS, other.auditedAfterS));
  }
}
