package dev.escrow.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.Test;

class FailedCallsTest {
  @Test
  void aHandshakeThatFailsOverACertificateSaysSo() {
    Throwable handshake =
        new SSLHandshakeException("General OpenSslEngine problem")
            .initCause(new CertificateException("no path to an authority"));

    Reply.Problem problem =
        Messages.toProblem(Status.UNAVAILABLE.withCause(handshake).asException());

    assertThat(problem.detail()).contains("certificate is not trusted", "no path to an authority");
  }
}
