package dev.escrow.cli;

import java.io.IOException;
import java.nio.file.Files;

class HaproxyIT extends BehindAProxy {
  @Override
  ProcessBuilder proxy() throws IOException {
    Files.writeString(cluster.dir.resolve("haproxy.cfg"), shipped("haproxy.cfg"));
    return new ProcessBuilder(Tools.program("haproxy"), "-db", "-f", "haproxy.cfg");
  }
}
