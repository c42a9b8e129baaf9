package dev.escrow.workload.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.escrow.workload.Examples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadFileTest {
  @ParameterizedTest
  @ValueSource(
      strings = {"peak", "hot-drain", "partition-2h", "churn", "faults", "racers", "smoke"})
  void everyFileIsValidAtItsOwnSizeAndAtASmallOne(String name) {
    assertThat(Examples.file(name).scaled(0.01).withNodes(3).nodes()).containsOnly(3);
  }

  @Test
  void largeGroupsScaleByCountAndSmallOnesByUnits() {
    Workload tenth = Examples.file("hot-drain").scaled(0.1);

    assertThat(tenth.groups()).extracting(Group::count).containsExactly(1, 10_000);
    assertThat(new Accounts(tenth).allowance(0)).isEqualTo(400_000);
    Stream topUp = tenth.streams().get(1);
    assertThat(topUp.units().draw(0.5)).isEqualTo(60_000);
    assertThat(topUp.phases().getFirst().arrivals()).isEqualTo(1);
    assertThat(tenth.streams().get(0).phases().get(1).rate()).isEqualTo(6000);
    assertThat(tenth.streams().get(2).phases().getFirst().rate()).isEqualTo(2000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          "zipf": 0.8       | "zipf": 0.8, "skew": 1 | /streams/1: unknown field "skew"
          "seed": 606,      | ``                     | missing field "seed"
          "seed": 606,      | "seed": 1, "seed": 2,  | Duplicate field 'seed'
          "count": 60       | "count": 60.5          | /groups/1/count: expected an integer
          "sin": 2}         | "mars": 2}             | /demand: unknown field "mars"
          "fra": 3, "sin": 3 | "fra": 3              | /nodes: missing field "sin"
          [1, 5, 60]        | [1, 0, 60]             | /groups/2/allowance: a band needs
          "id": "name"      | "id": "ulid"           | expected one of [minted, uuid, name]
          "of": "hot"       | "of": "cold"           | /faults/0/of: expected one of the groups
          "b": "rest"       | "b": "rest", "loss": 1 | /faults/2: unknown field "loss"
          "for_s": 4        | "for_s": 8             | every fault must end by duration_s
          "for_s": 4        | "for_s": 1, "times": 2 | needs every_s
          "disk": "empty"   | "disk": "old"          | missing field "age_s"
          "nodes": 1, "disk" | "nodes": "all", "disk" | half of the disks of fra
          """)
  void aMistakeIsNamedWithItsPlace(String right, String wrong, String message, @TempDir Path folder)
      throws IOException {
    Files.copy(Examples.FOLDER.resolve("wan-3.json"), folder.resolve("wan-3.json"));
    String text = Files.readString(Examples.FOLDER.resolve("smoke.json"));
    Path file = Files.writeString(folder.resolve("bad.json"), text.replace(right, wrong));

    assertThatThrownBy(() -> WorkloadFile.read(file))
        .isInstanceOf(InvalidWorkloadException.class)
        .hasMessageContaining(message);
  }
}
