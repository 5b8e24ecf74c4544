package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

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
import io.tallow.wire.Operation;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.Token;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Copies a database, or all, to a folder, with every write acknowledged before it began. It locks
 * no table, so that writes can go on adding columns. That is safe because stored data is keyed by
 * column id: the schemas are read last, and so describe everything that was copied.
 */
public sealed interface Backup extends Task {
  int REGIONS_AT_ONCE = 16;

  /** A try that runs out of time keeps the objects that it has copied. */
  Duration EXPORT_TIMEOUT = Duration.ofSeconds(30);

  static Submission<Task> of(Operation.Backup request) {
    String database = request.database();
    String subject = requireNonNullElse(database, "the cluster") + " to " + request.folder();
    Task first = new Plan(database, request.folder(), request.incremental(), request.keep());
    // Admission and suspension go by tenant, and no database has the empty name.
    return new Submission<>(
        "backup",
        subject,
        requireNonNullElse(database, ""),
        null,
        List.of(Locks.folder(request.folder(), true)),
        first);
  }

  static CompletableFuture<Reports.Backups> list(Context context, String folder) {
    return new BackupIndex(context.environment(), folder).list();
  }

  /**
   * One backup. It covers the tables with ids below {@code idBound} that were visible in time, and
   * the rows that had not expired at {@code expiryTime}.
   *
   * @param databaseId 0 for the whole cluster
   * @param earlier the number of the backup before it in the folder, or 0
   */
  record Job(
      long databaseId,
      String folder,
      String id,
      long idBound,
      long expiryTime,
      long startedAtMillis,
      int earlier,
      int keep) {
    boolean isWholeCluster() {
      return databaseId == 0;
    }

    Job after(int number) {
      return new Job(databaseId, folder, id, idBound, expiryTime, startedAtMillis, number, keep);
    }

    /**
     * A later backup has its own, which a deposed leader's late write for an earlier one cannot
     * reach.
     */
    String partsFolder() {
      return earlier == 0 ? "parts" : "parts-" + id;
    }

    List<Database> databases(Context context) {
      if (isWholeCluster()) {
        return context.catalog().databases().stream().filter(each -> each.id() < idBound).toList();
      }
      Database database = context.catalog().findDatabase(databaseId);
      if (database == null) {
        throw new TallowException(ErrorCode.UNKNOWN_DATABASE, "the database was dropped");
      }
      return List.of(database);
    }

    List<Table> tables(Context context) {
      return databases(context).stream()
          .flatMap(database -> tablesOf(context, database))
          .sorted(Comparator.comparingLong(Table::id))
          .toList();
    }

    Stream<Table> tablesOf(Context context, Database database) {
      return context.catalog().tablesOf(database.id()).stream()
          .filter(table -> table.id() < idBound);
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

  record Plan(@Nullable String database, String folder, boolean incremental, int keep)
      implements Backup, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      long databaseId = database == null ? 0 : context.catalog().database(database).id();
      String id = Long.toHexString(context.random().nextLong());
      long now = TimeUnit.NANOSECONDS.toMillis(context.wallNanos());
      Job job =
          new Job(
              databaseId, folder, id, context.state().nextId(), context.expiryTime(), now, 0, keep);
      if (!incremental) {
        return context.next(new Claim(job));
      }
      String clusterId = context.config().clusterId();
      return context.call(
          "folder " + folder,
          io -> findEarlier(new BackupIndex(io, folder), clusterId, databaseId),
          earlier -> context.next(new Claim(job.after(earlier))));
    }

    /**
     * An object is known by its region's id and its name, which are unique only within one cluster.
     */
    private static CompletableFuture<Integer> findEarlier(
        BackupIndex index, String clusterId, long databaseId) {
      return index
          .folder()
          .create()
          .thenCompose(_ -> index.numbers())
          .thenCompose(numbers ->
              numbers.isEmpty()
                  ? completedFuture(0)
                  : index
                      .readHeader(numbers.getLast())
                      .thenApply(header -> {
                        long itsDatabase = header.database() == null ? 0 : header.database().id();
                        if (!clusterId.equals(header.clusterId()) || itsDatabase != databaseId) {
                          throw index
                              .folder()
                              .unusable(
                                  "its backups are of another cluster or database, or were made by 0.1.0; use a new folder");
                        }
                        return numbers.getLast();
                      }));
    }
  }

  record Claim(Job job) implements Writing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.call(
          "folder " + job.folder(),
          io -> {
            var folder = new BackupFolder(io.loop(), job.folder());
            return job.earlier() == 0 ? folder.claim(job.id()) : folder.join(job.id());
          },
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
            io -> new BackupIndex(io, job.folder()).writeParts(job, tableId, parts),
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
      SequencedMap<Database, List<TableSchema>> schemas = new LinkedHashMap<>();
      for (Database database : job.databases(context)) {
        schemas.put(
            database,
            Views.selfContained(
                job.tablesOf(context, database)
                    .map(Table::schema)
                    .map(table ->
                        table.withExpiry(table.ttlNanos(), table.oldestLiveTime(job.expiryTime())))
                    .toList()));
      }
      Set<Long> ids = schemas.keySet().stream().map(Database::id).collect(Collectors.toSet());
      List<Token> tokens =
          context.catalog().tokens().stream()
              .filter(token ->
                  token.databaseId() == Token.ALL_DATABASES || ids.contains(token.databaseId()))
              .toList();
      String clusterId = context.config().clusterId();
      return context.call(
          "folder " + job.folder(),
          io -> new BackupIndex(io, job.folder()).complete(job, clusterId, schemas, tokens),
          _ -> job.earlier() == 0 ? context.done() : context.next(new Prune(job)));
    }
  }

  /** The backup is complete whatever happens here. What cannot be deleted stays, and is logged. */
  record Prune(Job job) implements Backup, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return tidy(
          context,
          job,
          index ->
              leave(index, job)
                  .thenCompose(
                      _ -> job.keep() == 0 ? completedFuture(Done.DONE) : index.prune(job.keep())));
    }
  }

  /**
   * A folder that cannot be cleaned up is left as it is: without its header this is no backup.
   * Objects that it added to earlier backups' stay, for the next try.
   */
  record Rollback(Job job) implements Backup, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return tidy(
          context,
          job,
          index ->
              job.earlier() == 0
                  ? index.folder().discard(job.id())
                  : index.deleteHeader(job.earlier() + 1).thenCompose(_ -> leave(index, job)));
    }
  }

  private static CompletableFuture<Done> leave(BackupIndex index, Job job) {
    return index
        .folder()
        .deleteFolder(job.partsFolder())
        .thenCompose(_ -> index.folder().leave(job.id()));
  }

  private static Outcome<Task, Change> tidy(
      Context context, Job job, Function<BackupIndex, CompletableFuture<Done>> work) {
    return context.call(
        "folder " + job.folder(),
        io ->
            work.apply(new BackupIndex(io, job.folder()))
                .exceptionally(failure -> {
                  LoggerFactory.getLogger(Backup.class)
                      .warn("Could not tidy up: {}", TallowException.of(failure).getMessage());
                  return Done.DONE;
                }),
        _ -> context.done());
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
