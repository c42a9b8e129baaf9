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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassInitializerTest {
  private static final String PROPERTY = "escrow.test.initialized";

  static final class Sample {}

  static final class Unused {
    static {
      System.setProperty(PROPERTY, "yes");
    }
  }

  @Test
  void aClassThatNobodyHasUsedIsInitializedWithItsJar(@TempDir Path folder)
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
    try (var loader = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null)) {
      Class<?> sample = loader.loadClass(Sample.class.getName());
      assertThat(System.getProperty(PROPERTY)).isNull();

      ClassInitializer.initializeJarsOf(sample);

      assertThat(System.clearProperty(PROPERTY)).isEqualTo("yes");
    }
  }
}
