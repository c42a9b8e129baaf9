package dev.escrow.server.machine;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Initializes the service's classes before any is needed.
 *
 * <p>The JVM compiles a use of an uninitialized class as a trap, so the first message of each kind
 * would send the ledger's dispatch back to the interpreter. It also holds back what training found
 * hot until the classes that it uses are initialized: see journal/first-redemptions.md.
 */
public final class ClassInitializer {
  private static final String SUFFIX = ".class";

  /** Only snapshots use the generated classes in these packages, and they are slow to load. */
  private static final String SKIPPED = "/proto/";

  private ClassInitializer() {}

  /** Initializes the classes in the jar of each of these. One that is in no jar is passed over. */
  public static void initializeJarsOf(Class<?>... samples) {
    for (Class<?> sample : samples) {
      try {
        for (String name : classNamesBeside(sample)) {
          Class.forName(name, /* initialize= */ true, sample.getClassLoader());
        }
      } catch (IOException | URISyntaxException | ClassNotFoundException e) {
        throw new IllegalStateException("cannot load the classes beside " + sample, e);
      }
    }
  }

  /** A class from the start-up cache does not know its jar if the install has since been moved. */
  private static List<String> classNamesBeside(Class<?> sample)
      throws IOException, URISyntaxException {
    URL url = sample.getResource("/" + sample.getName().replace('.', '/') + SUFFIX);
    if (url == null || !(url.openConnection() instanceof JarURLConnection jar)) {
      return List.of();
    }
    try (var zip = new ZipFile(Path.of(jar.getJarFileURL().toURI()).toFile())) {
      return zip.stream()
          .map(ZipEntry::getName)
          .filter(name -> name.endsWith(SUFFIX) && !name.contains(SKIPPED))
          .map(name -> name.substring(0, name.length() - SUFFIX.length()).replace('/', '.'))
          .toList();
    }
  }
}
