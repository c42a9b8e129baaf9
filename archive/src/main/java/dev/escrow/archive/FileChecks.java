package dev.escrow.archive;

import dev.escrow.archive.Catalogue.Span;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checks the bytes that a query of some accounts depends on. The catalogue has only a checksum of
 * each whole file. So when a file is first found whole, this takes one of each group of rows too,
 * and later queries cost no more than the groups that they read. Thread-safe.
 */
final class FileChecks {
  /** So many take some 40 MB, and cover 2.5 billion events. */
  private static final int MOST_PIECES = 150_000;

  /** A group of rows, or else bytes outside the groups, which have no rows and all the accounts. */
  record Piece(Span accounts, long rows, long start, long end, long checksum) {}

  private final Path root;

  /** The one that was used last is the last. */
  private final SequencedMap<StoredFile, List<Piece>> known = new LinkedHashMap<>(16, 0.75f, true);

  private int knownPieces;

  FileChecks(Path root) {
    this.root = root;
  }

  /** Throws an {@link UnreadableFile} unless all that a query of those accounts reads is whole. */
  void check(StoredFile file, Span accounts) {
    if (accounts.hasAllAccounts()) {
      file.checkIn(root);
    } else {
      List<Piece> pieces = piecesOf(file);
      file.checkIn(root, path -> areWhole(pieces, accounts, path));
    }
  }

  private static boolean areWhole(List<Piece> pieces, Span accounts, Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      for (Piece piece : pieces) {
        if (piece.accounts.meets(accounts)
            && StoredFile.checksumOf(channel, piece.start, piece.end) != piece.checksum) {
          return false;
        }
      }
      return channel.size() == pieces.getLast().end;
    }
  }

  /** In the file's order, which is that of the accounts. */
  List<Piece> piecesOf(StoredFile file) {
    List<Piece> pieces = recall(file);
    if (pieces == null) {
      pieces = survey(file);
      remember(file, pieces);
    }
    return pieces;
  }

  private List<Piece> survey(StoredFile file) {
    file.checkIn(root);
    List<Piece> groups;
    try (var duck = Duck.forReading()) {
      groups =
          duck.list(
              """
      SELECT any_value(stats_min_value) FILTER (path_in_schema = 'account'),
        any_value(stats_max_value) FILTER (path_in_schema = 'account'),
        any_value(row_group_num_rows), min(start), max(start + total_compressed_size)
      FROM (SELECT *, least(nullif(dictionary_page_offset, 0), data_page_offset) AS start
        FROM parquet_metadata(%s))
      GROUP BY row_group_id ORDER BY 4
      """
                  .formatted(Duck.path(root.resolve(file.path()))),
              row ->
                  new Piece(
                      row.getString(1) == null
                          ? Span.ALL
                          : Span.ofAccounts(row.getString(1), row.getString(2)),
                      row.getLong(3),
                      row.getLong(4),
                      row.getLong(5),
                      0));
    }
    List<Piece> pieces = new ArrayList<>();
    file.checkIn(root, path -> cut(path, groups, pieces) == file.checksum());
    return pieces;
  }

  /** Adds all the pieces, and returns the file's checksum by the very bytes that gave theirs. */
  private static long cut(Path path, List<Piece> groups, List<Piece> pieces) throws IOException {
    var whole = new CRC32C();
    try (var channel = FileChannel.open(path)) {
      List<Piece> places = new ArrayList<>();
      long offset = 0;
      for (Piece group : groups) {
        if (group.start > offset) {
          places.add(new Piece(Span.ALL, 0, offset, group.start, 0));
        }
        places.add(group);
        offset = group.end;
      }
      places.add(new Piece(Span.ALL, 0, offset, channel.size(), 0));
      for (Piece place : places) {
        long checksum = StoredFile.checksumOf(channel, place.start, place.end, whole);
        pieces.add(new Piece(place.accounts, place.rows, place.start, place.end, checksum));
      }
    }
    return whole.getValue();
  }

  private synchronized @Nullable List<Piece> recall(StoredFile file) {
    return known.get(file);
  }

  private synchronized void remember(StoredFile file, List<Piece> pieces) {
    if (known.putIfAbsent(file, pieces) == null) {
      knownPieces += pieces.size();
    }
    while (knownPieces > MOST_PIECES && known.size() > 1) {
      knownPieces -= known.pollFirstEntry().getValue().size();
    }
  }
}
