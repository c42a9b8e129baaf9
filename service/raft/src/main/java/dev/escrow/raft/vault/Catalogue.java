package dev.escrow.raft.vault;

import dev.escrow.base.Decoder;
import dev.escrow.base.Encoder;
import dev.escrow.raft.model.Manifest;
import java.util.List;

/**
 * Says how each file of one checkpoint is cut. Every node keeps it whole, and a seal names it by
 * its digest.
 *
 * @param number that of the commission under which it was made
 * @param files one for each of the manifest's
 */
record Catalogue(Digest id, long number, Manifest manifest, List<Coding> files) {
  static Catalogue of(long number, Manifest manifest, List<Coding> files) {
    return new Catalogue(Digest.of(encode(number, manifest, files)), number, manifest, files);
  }

  byte[] encode() {
    return encode(number, manifest, files);
  }

  private static byte[] encode(long number, Manifest manifest, List<Coding> files) {
    Encoder out = new Encoder().count(number);
    manifest.write(out);
    files.forEach(file -> file.digest().write(out).count(file.k()));
    return out.take();
  }

  static Catalogue decode(byte[] bytes) {
    Decoder in = new Decoder(bytes);
    long number = in.count();
    Manifest manifest = Manifest.read(in);
    List<Coding> files =
        manifest.parts().stream()
            .map(file -> new Coding(Digest.read(in), file.bytes(), in.below(Coding.ROWS)))
            .toList();
    return new Catalogue(Digest.of(bytes), number, manifest, files);
  }
}
