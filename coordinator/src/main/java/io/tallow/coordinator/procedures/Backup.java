package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.disk.backup.BackupFolder;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Copies a database to a folder, with every write acknowledged before it began. It takes no lock,
 * so that writes can go on adding columns. That is safe because stored data is keyed by column id:
 * the schemas are read last, and so describe everything that was copied.
 */
public sealed interface Backup extends Task {
  int REGIONS_AT_ONCE = 16;

  /** A try that runs out of time keeps the objects that it has copied. */
  Duration EXPORT_TIMEOUT = Duration.ofSeconds(30);

  static Submission<Task> of(String database, String folder) {
    return new Submission<>(
        "backup",
        database + " to " + folder,
        database,
        null,
        List.of(),
        new Plan(database, folder));
  }

  /**
   * One backup. It covers the tables with ids below {@code idBound} that were visible in time, and
   * the rows that had not expired at {@code expiryTime}.
   */
  record Job(long databaseId, String folder, String id, long idBound, long expiryTime) {
    Database database(Context context) {
      Database database = context.catalog().findDatabase(databaseId);
      if (database == null) {
        throw new TallowException(ErrorCode.UNKNOWN_DATABASE, "the database was dropped");
      }
      return database;
    }

    List<Table> tables(Context context) {
      return context.catalog().tablesOf(database(context).id()).stream()
          .filter(table -> table.id() < idBound)
          .toList();
    }
  }

  /** A step that may have written to the folder. */
  sealed interface Writing extends Backup, Reversible {
    Job job();

    @Override
    default Task rollback() {
      return new Rollback(job());
    }
  }

  record Plan(String database, String folder) implements Backup, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      long databaseId = context.catalog().database(database).id();
      String id = Long.toHexString(context.random().nextLong());
      return context.next(
          new Claim(
              new Job(databaseId, folder, id, context.state().nextId(), context.expiryTime())));
    }
  }

  record Claim(Job job) implements Writing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.call(
          "folder " + job.folder(),
          io -> new BackupFolder(io.loop(), job.folder()).claim(job.id()),
          _ -> tableAfter(context, job, 0));
    }
  }

  /** Copies a few more regions. A split only divides ranges, so the parts so far stay good. */
  record Copy(Job job, long tableId, long truncations, List<BackupIndex.Part> parts)
      implements Writing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Table table = context.catalog().findTable(tableId);
      if (table == null || table.truncations() != truncations) {
        return tableAfter(context, job, tableId - 1);
      }
      if (!table.visible()) {
        return context.waitOn(tableId, "creation of table " + table.schema().name());
      }
      List<Region> next =
          context.regions().ofTable(tableId).stream()
              .filter(region -> !region.hidden())
              .filter(region -> parts.stream().noneMatch(p -> p.range().overlaps(region.range())))
              .limit(REGIONS_AT_ONCE)
              .toList();
      List<Table> tables = job.tables(context);
      String progress =
          "table %d of %d (%s), %d regions copied"
              .formatted(
                  tables.indexOf(table) + 1, tables.size(), table.schema().name(), parts.size());
      if (next.isEmpty()) {
        return context.call(
            progress,
            io -> new BackupIndex(io, job.folder()).writeParts(tableId, parts),
            _ -> tableAfter(context, job, tableId));
      }
      return context.whenConfirmed(next, () -> export(context, next, progress));
    }

    private Outcome<Task, Change> export(Context context, List<Region> regions, String progress) {
      List<Function<Environment, CompletableFuture<BackupIndex.Part>>> exports = new ArrayList<>();
      for (Region region : regions) {
        Address owner = context.state().leases().get(region.lease()).node().address();
        var request =
            new RegionRequest.Export(RegionSteps.target(context, region), job.folder(), job.id());
        exports.add(io ->
            io.network()
                .call(owner, request, EXPORT_TIMEOUT)
                .thenApply(copy -> new BackupIndex.Part(region.id(), region.range(), copy)));
      }
      return context.callAll(
          progress,
          exports,
          copied -> {
            List<BackupIndex.Part> all = Stream.concat(parts.stream(), copied.stream()).toList();
            return context.next(new Copy(job, tableId, truncations, all));
          });
    }
  }

  record WriteSchemas(Job job) implements Writing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Database database = job.database(context);
      List<TableSchema> schemas =
          job.tables(context).stream()
              .map(Table::schema)
              .map(table ->
                  table.withExpiry(table.ttlNanos(), table.oldestLiveTime(job.expiryTime())))
              .toList();
      return context.call(
          "folder " + job.folder(),
          io -> new BackupIndex(io, job.folder()).complete(database, Views.selfContained(schemas)),
          _ -> context.done());
    }
  }

  /** A folder that cannot be cleaned up is left as it is: it has no header, so it is no backup. */
  record Rollback(Job job) implements Backup, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.call(
          "folder " + job.folder(),
          io ->
              new BackupFolder(io.loop(), job.folder())
                  .discard(job.id())
                  .exceptionally(_ -> Done.DONE),
          _ -> context.done());
    }
  }

  private static Outcome<Task, Change> tableAfter(Context context, Job job, long tableId) {
    return context.next(
        job.tables(context).stream()
            .filter(table -> table.id() > tableId)
            .findFirst()
            .<Task>map(table -> new Copy(job, table.id(), table.truncations(), List.of()))
            .orElse(new WriteSchemas(job)));
  }
}
