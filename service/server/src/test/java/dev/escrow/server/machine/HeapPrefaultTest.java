package dev.escrow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HeapPrefaultTest {
  @Test
  void theHeapIsTheLargestWritableMapping() {
    List<String> maps =
        List.of(
            "688800000-800000000 rw-p 00000000 00:00 0 ",
            "7f0000000000-7f1000000000 ---p 00000000 00:00 0 ",
            "7f27ac000000-7f27b0000000 rw-p 00000000 00:00 0 ",
            "7f27b0000000-7f27b1000000 r-xp 00001000 fe:00 7 /usr/lib/jvm/temurin-25/libjvm.so",
            "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0 [vsyscall]");

    assertThat(HeapPrefault.heapIn(maps))
        .contains(new HeapPrefault.Mapping(0x688800000L, 0x177800000L));
  }
}
