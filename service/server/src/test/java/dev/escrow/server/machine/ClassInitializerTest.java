package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClassInitializerTest {
  private static final String PROPERTY = "escrow.test.initialized";

  static final class Sample {}

  static final class Unused {
    static {
      System.setProperty(PROPERTY, "yes");
    }
  }

  /** Like the start-up cache of an install that has been moved, it gives classes no location. */
  private static final class Moved extends URLClassLoader {
    Moved(URL[] jars) {
      super(jars, null);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      try (var in = getResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] bytes = in.readAllBytes();
        return defineClass(name, bytes, 0, bytes.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClassThatNobodyHasUsedIsInitializedWithItsJar(boolean isMoved, @TempDir Path folder)
      throws IOException, ClassNotFoundException {
    Path jar = folder.resolve("sample.jar");
    try (var out = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> type : List.of(Sample.class, Unused.class)) {
        String name = type.getName().replace('.', '/') + ".class";
        out.putNextEntry(new ZipEntry(name));
        try (var in = type.getClassLoader().getResourceAsStream(name)) {
          in.transferTo(out);
        }
      }
    }
    URL[] jars = {jar.toUri().toURL()};
    try (var loader = isMoved ? new Moved(jars) : new URLClassLoader(jars, null)) {
      Class<?> sample = loader.loadClass(Sample.class.getName());
      assertThat(System.getProperty(PROPERTY)).isNull();

      ClassInitializer.initializeJarsOf(sample);

      assertThat(System.clearProperty(PROPERTY)).isEqualTo("yes");
    }
  }
}
