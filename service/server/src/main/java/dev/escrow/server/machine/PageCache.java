package dev.escrow.server.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.escrow.server.config.SetupException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.List;

/**
 * Has Linux forget its cached copies of a node's files, so that the node reads what the disk holds.
 *
 * <p>When a write-back fails, Linux marks the pages clean and reports the error once (Rebello et
 * al., USENIX ATC 2020). The next process could then read them, sync them with success, and count
 * entries that a loss of power would take. Pages that are still dirty stay, and a sync covers them.
 */
final class PageCache {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;

  private final MethodHandle open =
      function("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private final MethodHandle close = function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
  private final MethodHandle advise =
      function(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private PageCache() {}

  static void evict(List<Path> files) {
    if (NativeLibraries.LINUX && !files.isEmpty()) {
      files.forEach(new PageCache()::evictOne);
    }
  }

  private void evictOne(Path file) {
    boolean evicted = false;
    try (var arena = Arena.ofConfined()) {
      int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), O_RDONLY);
      if (descriptor >= 0) {
        evicted = (int) advise.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED) == 0;
        var _ = (int) close.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a C function cannot throw", e);
    }
    if (!evicted) {
      throw new SetupException("cannot open " + file + "; check its owner and its disk");
    }
  }

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static MethodHandle function(String name, FunctionDescriptor type) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
  }
}
