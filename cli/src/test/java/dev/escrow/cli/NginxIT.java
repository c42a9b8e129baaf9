package dev.escrow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class NginxIT extends BehindAProxy {
  private static final String MAIN_FILE =
      """
      daemon off; master_process off; pid nginx.pid; events {}
      http {
        access_log off;
        client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
        uwsgi_temp_path temp; scgi_temp_path temp;
        include escrow.conf;
        server {
          listen 127.0.0.1:PORT ssl; ssl_certificate proxy.pem; ssl_certificate_key proxy.pem.key;
          location /v1/ { proxy_pass https://escrow/v1/; }
        }
      }
      """;

  /** A second port, on which nginx decodes and tidies paths. */
  private int tidying;

  @Override
  ProcessBuilder proxy() throws IOException {
    tidying = FreePorts.take(1).getFirst();
    Files.writeString(cluster.dir.resolve("escrow.conf"), shipped("nginx.conf"));
    Files.writeString(
        cluster.dir.resolve("nginx.conf"), MAIN_FILE.replace("PORT", String.valueOf(tidying)));
    return new ProcessBuilder(
        Tools.program("nginx"), "-p", cluster.dir.toString(), "-e", "stderr", "-c", "nginx.conf");
  }

  @Test
  void whereNginxTidiesPathsAChargedIdIsFoundByItsHeaderAndItsPathIsInvalid() throws Exception {
    for (String id :
        List.of("x/y", "s3://x/y", "x//y==", "/x/y", ".", "/q2+7wAAQIDBAUGBwgJCgA==")) {
      assertThat(cluster.redeem(tidying, "rich", id).status()).as(id).isEqualTo(200);
      assertThat(lookUpByHeader(tidying, id).status()).as(id).isEqualTo(200);
      assertThat(cluster.get(tidying, LOOKUPS + "/" + Operator.encoded(id)).outcome())
          .as(id)
          .isEqualTo("400 invalid");
    }
  }

  @Test
  void aBatchMayHaveTwoMebibytesAndALargerOneIsToldSo() throws Exception {
    String largest = "{\"calls\": []}" + " ".repeat((2 << 20) - 13);

    assertThat(batch(largest).outcome()).isEqualTo("200");
    assertThat(batch(largest + " ").outcome()).isEqualTo("413 too_large");
  }

  private Http.Response batch(String body) throws InterruptedException {
    return cluster.send(cluster.request(front, "/v1/batch").POST(BodyPublishers.ofString(body)));
  }

  @Test
  void anIdThatNginxWouldTidyIntoAnotherIsNeverCharged() throws Exception {
    for (String id : List.of("/alone", "alone/", "a/../alone", "..", "../x")) {
      assertThat(cluster.redeem(tidying, "rich", id).outcome()).as(id).isEqualTo("400 invalid");
      assertThat(lookUpByHeader(tidying, id).status()).as(id).isEqualTo(404);
    }
  }
}
