package dev.escrow.local;

import dev.escrow.server.config.JsonFiles;
import dev.escrow.server.config.SetupException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code demo.json}, which exists while a demo is ready.
 *
 * @param ca the PEM file to trust, if the demo uses TLS
 * @param sites each site's HTTP addresses
 * @param control where to POST an order for a fault, with the token
 * @param archive where the demo's archiver serves statements, if it runs one
 */
public record DemoFile(
    String token,
    @Nullable String ca,
    Map<String, List<URI>> sites,
    Map<String, List<String>> grpc,
    URI control,
    @Nullable URI archive) {

  public static final Path DEFAULT_FOLDER = Path.of(".demo");

  public static Path in(Path folder) {
    return folder.resolve("demo.json");
  }

  public static DemoFile read(Path folder) {
    if (!Files.exists(in(folder))) {
      throw new SetupException(
          "no demo is running in " + folder + "; start one with ./escrow demo");
    }
    return JsonFiles.read(in(folder), DemoFile.class);
  }
}
