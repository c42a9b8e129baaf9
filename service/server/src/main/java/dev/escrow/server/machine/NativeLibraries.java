package dev.escrow.server.machine;

import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.util.ArrayList;
import java.util.List;

/** Netty's native libraries. Netty does without them silently, which a node must not. */
public final class NativeLibraries {
  static final boolean LINUX = System.getProperty("os.name").equals("Linux");

  private NativeLibraries() {}

  /** Other systems have no epoll, and serve only for development, so they raise no alarm. */
  public static List<String> alarms(boolean usesTls) {
    List<String> alarms = new ArrayList<>();
    if (LINUX && !Epoll.isAvailable()) {
      alarms.add(alarm("epoll", "is slow to notice broken links", Epoll.unavailabilityCause()));
    }
    if (LINUX && usesTls && !OpenSsl.isAvailable()) {
      alarms.add(alarm("BoringSSL", "uses the JDK's slower TLS", OpenSsl.unavailabilityCause()));
    }
    return alarms;
  }

  private static String alarm(String library, String effect, Throwable cause) {
    return "this node cannot load its native %s library, so it %s; install its folder lib/native on a file system that is not noexec, and restart it (%s)"
        .formatted(library, effect, cause.getMessage());
  }
}
