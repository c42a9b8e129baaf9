package dev.escrow.bench.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Linux's count of the bytes written to a block device, by all processes. Its count for one process
 * is of no use here, since that adds a whole folio of the page cache for each write to a clean one.
 * A sync of 3 KB can thus count as 256 KiB.
 */
final class DeviceWrites {
  private static final Pattern SPACES = Pattern.compile("\\s+");
  private static final int FIELDS_BEFORE_SECTORS_WRITTEN = 6;
  private static final int SECTOR_BYTES = 512;

  private DeviceWrites() {}

  /**
   * The count for the device that holds the folder, if this is Linux and there is such a device.
   */
  static OptionalLong bytesUnder(Path folder) {
    try {
      long device = (long) Files.getAttribute(folder, "unix:dev");
      // This is how makedev(3) packs the two numbers.
      long major = (device >>> 8) & 0xfff;
      long minor = (device & 0xff) | ((device >>> 12) & 0xfff00);
      String stat = Files.readString(Path.of("/sys/dev/block/" + major + ":" + minor + "/stat"));
      return SPACES
          .splitAsStream(stat.strip())
          .skip(FIELDS_BEFORE_SECTORS_WRITTEN)
          .mapToLong(sectors -> SECTOR_BYTES * Long.parseLong(sectors))
          .findFirst();
    } catch (IOException | UnsupportedOperationException _) {
      return OptionalLong.empty();
    }
  }
}
