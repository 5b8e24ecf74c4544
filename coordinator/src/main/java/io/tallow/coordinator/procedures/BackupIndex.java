package io.tallow.coordinator.procedures;

import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.Codec;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The files that describe a backup. Its header is written last, and makes it complete. */
record BackupIndex(BackupFolder folder) {
  private static final int FORMAT = 1;
  private static final String HEADER = "header";

  /**
   * What a backup holds.
   *
   * @param edition names the table files of one attempt, so that a deposed leader that goes on
   *     writing its own cannot mix them with its successor's
   */
  record Header(int format, Database database, String edition, int tables) {}

  /** One region's copy. */
  record Part(long regionId, KeyRange range, RegionRequest.Exported contents) {}

  record Parts(List<Part> parts) {}

  record TableCopy(TableSchema schema, List<Part> parts) {
    /** The regions that hold rows. */
    List<RegionRequest.Source> sources() {
      List<RegionRequest.Source> sources = new ArrayList<>();
      for (Part part : parts) {
        ObjectName manifest = part.contents().manifest();
        if (manifest != null) {
          sources.add(new RegionRequest.Source(part.regionId(), manifest));
        }
      }
      return sources;
    }
  }

  BackupIndex(Environment environment, String path) {
    this(new BackupFolder(environment.loop(), path));
  }

  CompletableFuture<Done> writeParts(long tableId, List<Part> parts) {
    return folder.write("parts/" + tableId, Codec.encode(new Parts(parts)));
  }

  /** Numbers the tables, joins each one's schema to its parts, and writes the header. */
  CompletableFuture<Done> complete(Database database, List<TableSchema> tables) {
    String edition = Long.toHexString(folder.loop().random().nextLong());
    CompletableFuture<Done> written = CompletableFuture.completedFuture(Done.DONE);
    for (int number = 0; number < tables.size(); number++) {
      TableSchema schema = tables.get(number);
      String file = tableFile(edition, number);
      written =
          written
              .thenCompose(_ -> read("parts/" + schema.id(), Parts.class))
              .thenCompose(p -> folder.write(file, Codec.encode(new TableCopy(schema, p.parts()))));
    }
    Header header = new Header(FORMAT, database, edition, tables.size());
    return written.thenCompose(_ -> folder.write(HEADER, Codec.encode(header)));
  }

  CompletableFuture<Header> readHeader() {
    return read(HEADER, Header.class)
        .thenApply(header -> {
          if (header.format() != FORMAT) {
            throw new TallowException(
                ErrorCode.NOT_SUPPORTED,
                "the backup has format " + header.format() + "; this version reads " + FORMAT);
          }
          return header;
        });
  }

  CompletableFuture<TableCopy> readTable(String edition, int number) {
    return read(tableFile(edition, number), TableCopy.class);
  }

  private static String tableFile(String edition, int number) {
    return "tables/" + edition + "/" + number;
  }

  private <T> CompletableFuture<T> read(String file, Class<T> type) {
    return folder.read(file).thenApply(bytes -> Codec.decode(bytes, type));
  }
}
