package io.tallow.transfer;

import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import io.tallow.transfer.TableShape.Field;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.Optional;

/**
 * Imports a file into one table. Nothing is written until the whole file is known to be readable.
 */
record TableImport(TallowClient client, String database, String table, Progress progress) {
  /** Returns the number of rows. */
  long csv(SourceFile file, CsvOptions options) throws IOException {
    TypeLine.apply(file, options);
    Optional<TableShape> described = describe(options);
    DeclaredFields declared = declaredIn(described);
    Optional<TableShape> existing = described.map(declared::asText);
    CsvHeader header = CsvHeader.find(file, options, existing);
    return load(
        new CsvSurvey(header, options, progress).run(table, existing), existing, declared, options);
  }

  /** Returns the number of rows. */
  long parquet(Path path, CsvOptions options) throws IOException {
    ParquetFile file = ParquetFile.open(path);
    KeyNote.apply(file, options);
    Optional<TableShape> described = describe(options);
    DeclaredFields declared = declaredIn(described);
    Optional<TableShape> existing = described.map(declared::asText);
    return load(ParquetLayout.of(file, table, existing, options), existing, declared, options);
  }

  private Optional<TableShape> describe(CsvOptions options) throws IOException {
    Optional<TableShape> existing = TableShape.describe(client, database, table);
    if (existing.isPresent() && existing.get().time() == null) {
      options.noTime = true;
    } else if (existing.isPresent() && options.noTime) {
      throw new TransferException("--no-time: table " + table + " has a time column");
    }
    if (options.noTime
        && (options.time != null || (existing.isEmpty() && options.tags.isEmpty()))) {
      throw new TransferException(
          "a table without a time column takes no --time, and a new one needs --tags for its key");
    }
    return existing;
  }

  private DeclaredFields declaredIn(Optional<TableShape> existing) throws IOException {
    return existing.isEmpty()
        ? new DeclaredFields(Map.of())
        : DeclaredFields.of(client, database, table);
  }

  private long load(
      FileRows rows, Optional<TableShape> existing, DeclaredFields declared, CsvOptions options)
      throws IOException {
    boolean definesTable = options.hasTypeLine && existing.isEmpty();
    if (rows.count() == 0 && !definesTable) {
      return 0;
    }
    declared.check(rows);
    if (options.merge || !existing.orElse(rows.shape()).hasKey()) {
      rows.forEach(row -> row, _ -> {}); // Reading a row checks its values.
    } else {
      new MergeCheck(rows, progress).run();
    }
    if (existing.isEmpty()) {
      createDatabaseIfMissing(client, database);
      progress.note(rows.shape().createStatement());
      client.execute(database, rows.shape().createStatement());
    } else {
      addMissingColumns(existing.get(), rows.shape());
    }
    send(rows, declared.types().isEmpty());
    if (rows.assumedUtc()) {
      progress.note("times without an offset were taken as UTC, since no --zone was given");
    }
    return rows.count();
  }

  /** Asks first, because a token that may write to a database may not create it. */
  static void createDatabaseIfMissing(TallowClient client, String database) throws IOException {
    if (TallowClient.retrying(() -> client.sql(database, "SHOW TABLES")).status() == 404) {
      client.execute(null, "CREATE DATABASE IF NOT EXISTS " + Sql.name(database));
    }
  }

  private void addMissingColumns(TableShape existing, TableShape wanted) throws IOException {
    for (String tag : wanted.tags()) {
      if (!existing.tags().contains(tag)) {
        throw new TransferException(
            "--tags: %s is not a tag of the table, whose tags are %s"
                .formatted(tag, existing.tags()));
      }
    }
    var actions = new ArrayList<String>();
    for (Field field : wanted.fields()) {
      if (existing.typeOf(field.name()).isEmpty()) {
        actions.add("ADD COLUMN " + Sql.name(field.name()) + " " + field.type().sqlName());
      }
    }
    if (!actions.isEmpty()) {
      client.execute(database, "ALTER TABLE " + Sql.name(table) + " " + String.join(", ", actions));
    }
  }

  private void send(FileRows rows, boolean asLines) throws IOException {
    var sender = new LineSender(client, database, "ns", progress);
    var inserts = new InsertSender(client, database, rows.shape());
    var writer = new LineWriter(rows.shape());
    rows.forEach(
        row -> asLines ? writer.write(row) : "",
        batch -> {
          for (FileRows.Prepared<String> entry : batch) {
            // Lines go before inserts, so a row must wait for an earlier insert that it corrects.
            if (inserts.holdsKeyOf(entry.row())) {
              sender.flush();
              inserts.flush();
            }
            if (!entry.value().isEmpty()) {
              sender.add(entry.value(), entry.line());
            } else if (inserts.addAndIsFull(entry.row())) {
              sender.flush();
              inserts.flush();
            }
          }
          progress.advance("importing", batch.size(), rows.count());
        });
    sender.flush();
    inserts.flush();
    sender.finish();
  }
}
