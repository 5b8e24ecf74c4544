package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tallow.client.Reply;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import io.tallow.model.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Imports a file into one table. Nothing is written until the whole file is known to be readable.
 */
record TableImport(TallowClient client, String database, String table, Progress progress) {
  /** Returns the number of rows. */
  long csv(SourceFile file, CsvOptions options) throws IOException {
    Optional<StoredTable> stored = find(options);
    Optional<TableShape> existing = stored.map(StoredTable::shape);
    TypeLine.apply(file, existing, options);
    requireKey(existing, options);
    CsvHeader header = CsvHeader.find(file, options, existing);
    return load(new CsvSurvey(header, options, progress).run(table, existing), stored, options);
  }

  /** Returns the number of rows. */
  long parquet(Path path, CsvOptions options) throws IOException {
    ParquetFile file = ParquetFile.open(path);
    Optional<StoredTable> stored = find(options);
    Optional<TableShape> existing = stored.map(StoredTable::shape);
    KeyNote.apply(file, existing, options);
    requireKey(existing, options);
    return load(ParquetLayout.of(file, table, existing, options), stored, options);
  }

  private Optional<StoredTable> find(CsvOptions options) throws IOException {
    Optional<StoredTable> existing = StoredTable.find(client, database, table);
    if (existing.isPresent() && existing.get().shape().time() == null) {
      options.noTime = true;
    } else if (existing.isPresent() && options.noTime) {
      throw new TransferException("--no-time: table " + table + " has a time column");
    }
    return existing;
  }

  /** Only an export makes a table without a key. */
  private static void requireKey(Optional<TableShape> existing, CsvOptions options)
      throws TransferException {
    if (options.noTime
        && (options.time != null
            || (existing.isEmpty() && options.tags.isEmpty() && !options.hasTypeLine))) {
      throw new TransferException(
          "a table without a time column takes no --time, and a new one needs --tags for its key");
    }
  }

  private long load(FileRows file, Optional<StoredTable> existing, CsvOptions options)
      throws IOException {
    boolean definesTable = options.hasTypeLine && existing.isEmpty();
    if (file.count() == 0 && !definesTable) {
      return 0;
    }
    var inserts = new InsertSender(client, database, file.shape());
    var writer = new LineWriter(file.shape());
    inserts.requireAbleGateway();
    var rows =
        new AdmittedRows(
            file,
            row -> inserts.isTooLong(row) && writer.write(row).isEmpty(),
            options.skipBadRows);
    WriteLimits limits =
        existing.isEmpty() ? WriteLimits.NONE : WriteLimits.of(client, database, table);
    limitTimes(rows, existing, limits);
    if (options.merge || !rows.shape().hasKey()) {
      rows.forEach(row -> row, _ -> {}); // Reading a row checks its values.
    } else {
      new MergeCheck(rows, progress).run(options.hasTypeLine);
    }
    if (existing.isEmpty()) {
      createDatabaseIfMissing(client, database);
      progress.note(rows.shape().createStatement());
      client.execute(database, rows.shape().createStatement());
      // Only now are the limits known that the table takes from its database.
      if (limitTimes(
              rows,
              StoredTable.find(client, database, table),
              WriteLimits.of(client, database, table))
          && !options.skipBadRows) {
        rows.forEach(row -> row, _ -> {});
      }
    } else {
      requireKnownTags(existing.get().shape(), rows.shape());
      new ConstraintCheck(client, database, existing.get(), rows, options.merge, progress).run();
      addMissingColumns(existing.get().shape(), rows.shape());
    }
    long sent = send(rows, writer, inserts);
    if (sent < rows.count()) {
      progress.note(
          "left out %,d rows that are past the TTL or about to be, or whose time is closed"
              .formatted(rows.count() - sent));
    }
    if (rows.assumedUtc()) {
      progress.note("times without an offset were taken as UTC, since no --zone was given");
    }
    return sent;
  }

  /** Returns whether the table refuses any time. */
  private boolean limitTimes(AdmittedRows rows, Optional<StoredTable> stored, WriteLimits limits)
      throws IOException {
    rows.keepWithin(limits);
    Duration ttl = stored.map(StoredTable::ttl).orElse(Duration.ZERO);
    if (!ttl.isZero()) {
      rows.expire(ttl, client.execute(database, "SELECT now()").time(0, 0));
    }
    return !ttl.isZero() || limits.closesTimes();
  }

  /** Asks first, because a token that may write to a database may not create it. */
  static void createDatabaseIfMissing(TallowClient client, String database) throws IOException {
    Reply reply =
        TallowClient.retrying(() -> {
          Reply listing = client.sql(database, "SHOW TABLES");
          // A listing needs the coordinators, and an empty write to a known database does not.
          return listing.retryable() ? client.write(database, "") : listing;
        });
    if (reply.status() == 404) {
      client.execute(null, "CREATE DATABASE IF NOT EXISTS " + Sql.name(database));
    }
  }

  private static void requireKnownTags(TableShape existing, TableShape wanted)
      throws TransferException {
    for (String tag : wanted.tagNames()) {
      if (!existing.tagNames().contains(tag)) {
        throw new TransferException(
            "--tags: %s is not a tag of the table, whose tags are %s"
                .formatted(tag, existing.tagNames()));
      }
    }
  }

  private void addMissingColumns(TableShape existing, TableShape wanted) throws IOException {
    List<TableColumn> missing =
        wanted.fields().stream().filter(field -> existing.column(field.name()).isEmpty()).toList();
    if (missing.isEmpty()) {
      return;
    }
    if (forbidsNewColumns()) {
      throw new TransferException(
          "the table has no column %s, and its database has auto_create = false; correct the name, or add the column first"
              .formatted(CsvHeader.list(missing.stream().map(TableColumn::name).toList())));
    }
    String statement =
        missing.stream()
            .map(field -> "ADD COLUMN " + field.definition())
            .collect(joining(", ", "ALTER TABLE " + Sql.name(table) + " ", ""));
    progress.note(statement);
    client.execute(database, statement);
  }

  /** It needs the coordinators, as the new columns do. */
  private boolean forbidsNewColumns() throws IOException {
    String query =
        "SELECT 1 FROM system.tables WHERE database = %s AND table_name = %s AND NOT auto_create"
            .formatted(Sql.literal(database), Sql.literal(table));
    Reply reply = TallowClient.retrying(() -> client.sql(database, query));
    // Amid an upgrade, a gateway of 0.6.0 lacks that column.
    return !reply.code().equals(ErrorCode.UNKNOWN_COLUMN.sqlState()) && reply.rows().size() > 0;
  }

  /** Returns the number of rows. */
  private long send(FileRows rows, LineWriter writer, InsertSender inserts) throws IOException {
    var sender = new LineSender(client, database, "ns", progress);
    var sent = new AtomicLong();
    rows.forEach(
        writer::write,
        batch -> {
          for (FileRows.Prepared<String> entry : batch) {
            boolean isLine = !entry.value().isEmpty();
            // Lines go before inserts, so a row must wait for an earlier insert that it corrects.
            if (inserts.holdsKeyOf(entry.row()) || !(isLine || inserts.hasRoomFor(entry.row()))) {
              sender.flush();
              inserts.flush();
            }
            if (isLine) {
              sender.add(entry.value().getBytes(UTF_8), entry.line());
            } else {
              inserts.add(entry.row());
            }
          }
          progress.show("importing", sent.addAndGet(batch.size()), rows.count());
        });
    sender.flush();
    inserts.flush();
    sender.finish();
    return sent.get();
  }
}
