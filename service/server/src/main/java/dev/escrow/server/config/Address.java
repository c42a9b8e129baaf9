package dev.escrow.server.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;

/** A host and a port, written {@code host:port} or {@code [::1]:port}. */
public record Address(String host, int port) {
  public static Address loopback(int port) {
    return new Address("127.0.0.1", port);
  }

  @JsonCreator
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String digits = text.substring(colon + 1);
    int port = digits.matches("[0-9]{1,5}") ? Integer.parseInt(digits) : 0;
    if (colon < 1 || port < 1 || port > 65_535) {
      throw new SetupException("'" + text + "' is not host:port");
    }
    String host = text.substring(0, colon).replaceAll("^\\[(.*)]$", "$1");
    if (!host.matches("[A-Za-z0-9._-]+") && !NetUtil.isValidIpV6Address(host)) {
      throw new SetupException("'" + host + "' is not a host name or an IP address");
    }
    return new Address(host, port);
  }

  /** Returns this address, unless URLs or TLS have no way to name its host. */
  public Address forCallers() {
    if (host.endsWith(".") || URI.create("https://" + this).getHost() == null) {
      throw new SetupException(
          "'"
              + host
              + "' is not a host name that callers can use: it takes letters, digits and hyphens between dots, with no underscore and no final dot");
    }
    return this;
  }

  /** Whether the host is an IP address, and so needs no lookup. */
  public boolean isNumeric() {
    return NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
  }

  /** Looks the host up, which may block. */
  public InetSocketAddress resolve() {
    return new InetSocketAddress(host, port);
  }

  @JsonValue
  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
