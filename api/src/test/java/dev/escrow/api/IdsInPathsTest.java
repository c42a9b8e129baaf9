package dev.escrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IdsInPathsTest {
  private static final String COLLECTION = "/v1/accounts/acme/redemptions/";

  @Test
  void noLegalIdIsTidiedIntoAnotherOrOutOfItsCollection() {
    List<String> ids = List.of("");
    for (int length = 1; length <= 9; length++) {
      ids = ids.stream().flatMap(id -> Stream.of(id + "a", id + ".", id + "/")).toList();
      for (String id : ids.stream().filter(each -> !IdsInPaths.isAmbiguous(each)).toList()) {
        String path = URI.create(COLLECTION + id + "/refund").normalize().getPath();

        assertThat(path).as(id).startsWith(COLLECTION);
        if (path.matches(COLLECTION + "[^/]+/refund")) {
          assertThat(path).isEqualTo(COLLECTION + id + "/refund");
        }
      }
    }
  }

  @Test
  void pathsUrlsAndPaddedBase64AreLegal() {
    var random = new SplittableRandom(1);
    Stream<String> keys =
        Stream.generate(() -> new byte[List.of(16, 20, 32).get(random.nextInt(3))])
            .peek(random::nextBytes)
            .map(Base64.getEncoder()::encodeToString)
            .limit(20_000);

    assertThat(Stream.concat(keys, Stream.of("team/job", "/jobs/7", "s3://bucket/job/", "a..b")))
        .noneMatch(IdsInPaths::isAmbiguous);
  }
}
