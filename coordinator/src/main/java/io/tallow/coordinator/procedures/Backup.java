package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.OwedRows;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.StagedName;
import io.tallow.model.version.Feature;
import io.tallow.model.version.Since;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Done;
import io.tallow.wire.Operation;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Reports;
import io.tallow.wire.Token;
import io.tallow.wire.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Copies a database, or all, to a folder, with every write acknowledged before it began. It locks
 * no table. A backup is one checkpoint ({@link CheckpointCopy}).
 *
 * <p>A cluster at version 5 has no checkpoints, and makes <em>passes</em>. It copies all tables,
 * and then catches up with what has become of them ({@link BackupContents}). Stored data is keyed
 * by column id, and the schemas are read last, so they describe everything that was copied.
 *
 * <p>Rows can move from a table that it has yet to copy into one that it has copied. They are
 * missed only if their first table then loses them. If any has lost something, or the catalog never
 * stands still, it ends with a {@link BackupCut}.
 */
public sealed interface Backup extends Task {
  int REGIONS_AT_ONCE = 16;
  int MOST_CATCH_UPS = 64;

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

  /**
   * For a cluster that may be a copy (S17), whose original may go on with the same backup. Under
   * another id the two write no file in common, and only one of them can complete it. One that is
   * complete deletes no more.
   */
  static Task apartFromOriginal(Context context, Task step) {
    if (step instanceof Prune(Job job, String refusal)) {
      return new Prune(job.keepingAll(), refusal);
    }
    return step instanceof Writing writing
        ? new Claim(writing.job().anewAs(Long.toHexString(context.random().nextLong())))
        : step;
  }

  /**
   * Whether a backup at this step makes passes, or will, and so needs rows that expire meanwhile.
   */
  static boolean makesPasses(Task step, int clusterVersion) {
    return step instanceof Copy
        || step instanceof WriteSchemas
        || ((step instanceof Plan || step instanceof Claim)
            && !Feature.CHECKPOINTS.isOn(clusterVersion));
  }

  static CompletableFuture<List<Reports.Backup>> list(Context context, String folder) {
    return new BackupIndex(context.environment(), folder).list();
  }

  /**
   * One backup. It covers the rows that had not expired at {@code expiryTime}.
   *
   * @param databaseId 0 for the whole cluster
   * @param idBound tables and regions with lower ids were there at its start
   * @param earlier the number of the backup before it in the folder, or 0
   * @param catchUps how often it has gone back for what it lacked
   * @param versions of the tables at its start; 0 if a release before 0.4.0 has worked on it
   * @param firstId the id that it began with, if it has been set apart from an original since
   */
  record Job(
      long databaseId,
      String folder,
      String id,
      long idBound,
      long expiryTime,
      long startedAtMillis,
      int earlier,
      int keep,
      @Since(value = 3, hint = true) int catchUps,
      @Since(value = 4, hint = true) long versions,
      @Since(value = 4, hint = true) @Nullable String firstId) {
    boolean isWholeCluster() {
      return databaseId == 0;
    }

    Job after(int number) {
      return with(number, catchUps, versions);
    }

    boolean isApart() {
      return firstId != null;
    }

    /** It prunes nothing, since the next backup needs the objects under their usual names. */
    Job anewAs(String newId) {
      return new Job(
          databaseId,
          folder,
          newId,
          idBound,
          expiryTime,
          startedAtMillis,
          earlier,
          0,
          0,
          versions,
          requireNonNullElse(firstId, id));
    }

    Job keepingAll() {
      return new Job(
          databaseId,
          folder,
          id,
          idBound,
          expiryTime,
          startedAtMillis,
          earlier,
          0,
          catchUps,
          versions,
          firstId);
    }

    Job catchingUp() {
      return with(earlier, catchUps + 1, versions);
    }

    Job withVersions(Context context) {
      return with(earlier, catchUps, versionsNow(context));
    }

    /** Whether every table of its start is still there, and has only grown. */
    boolean hasLostNothing(Context context) {
      return versions == versionsNow(context);
    }

    private long versionsNow(Context context) {
      return BackupContents.versions(
          tables(context).filter(table -> table.id() < idBound && !table.schema().isView()));
    }

    private Job with(int earlier, int catchUps, long versions) {
      return new Job(
          databaseId,
          folder,
          id,
          idBound,
          expiryTime,
          startedAtMillis,
          earlier,
          keep,
          catchUps,
          versions,
          firstId);
    }

    List<Database> databases(Context context) {
      List<Database> whole = Restore.wholeDatabases(context.catalog(), context.unfinished());
      if (isWholeCluster()) {
        return whole;
      }
      Database database = context.catalog().findDatabase(databaseId);
      if (database == null) {
        throw new TallowException(ErrorCode.UNKNOWN_DATABASE, "the database was dropped");
      } else if (!whole.contains(database)) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE, "the database is being restored; back it up afterwards");
      }
      return List.of(database);
    }

    Stream<Table> tables(Context context) {
      return databases(context).stream()
          .flatMap(database -> context.catalog().tablesOf(database.id()).stream())
          .filter(table -> !StagedName.is(table.schema().name()));
    }

    /** UNDROP brings back regions under their own ids, and ids rise. */
    boolean hasRegionsFromTheStart(Context context, Table table) {
      return DroppedTables.visibleRegions(context, table.id()).stream()
          .anyMatch(region -> region.id() < idBound);
    }

    /** A split only divides ranges, so the parts so far stay good. */
    Stream<Region> lackingRegions(Context context, long tableId, List<BackupIndex.Part> parts) {
      return DroppedTables.visibleRegions(context, tableId).stream()
          .filter(region -> parts.stream().noneMatch(p -> p.range().overlaps(region.range())));
    }

    RegionRequest.Export export(Context context, Region region, long cut) {
      return new RegionRequest.Export(
          RegionSteps.target(context, region), folder, id, cut, alias(context, region));
    }

    long filedUnder(Context context, Region region) {
      long alias = alias(context, region);
      return alias != 0 ? alias : region.id();
    }

    /**
     * A region that UNDROP may have brought back is filed under a new id, since a request to delete
     * its earlier files may still be on its way. Its table is then younger than it, or has had its
     * regions replaced twice. So is every region of a job that is apart, since an original and its
     * copy give the same names to different objects.
     */
    private long alias(Context context, Region region) {
      Table table = context.catalog().table(region.tableId());
      boolean mayBeBack = table.id() >= region.id() || table.truncations() >= 2;
      if (!isApart() && !mayBeBack) {
        return 0;
      }
      long life =
          new SplittableRandom((table.id() << Integer.SIZE) + table.truncations()).nextLong();
      long own = isApart() ? Long.parseUnsignedLong(id, 16) : 0;
      return (life ^ own ^ region.id()) & Long.MAX_VALUE;
    }

    OwedRows.Start start() {
      return new OwedRows.Start(startedAtMillis, expiryTime);
    }

    private TableSchema withRowsOfItsStart(TableSchema table) {
      return OwedRows.withEachOwing(
              table.withEachExpiry(each ->
                  each.withExpiry(
                      each.ttlNanos(), each.withTtlAsOf(expiryTime).oldestLiveTime(expiryTime))),
              start()::equals,
              (each, from) ->
                  each.withExpiry(each.ttlNanos(), Math.min(each.expiredBefore(), from)))
          .withOwed(List.of());
    }

    /** These tables as a backup by passes holds them. */
    SequencedMap<Database, List<TableSchema>> schemas(
        List<Database> databases, Stream<TableSchema> tables) {
      return byDatabase(databases, tables.map(this::withRowsOfItsStart));
    }

    /** Leaves out the views that read anything else. */
    static SequencedMap<Database, List<TableSchema>> byDatabase(
        List<Database> databases, Stream<TableSchema> tables) {
      Map<Long, List<TableSchema>> held =
          tables.collect(Collectors.groupingBy(TableSchema::databaseId));
      SequencedMap<Database, List<TableSchema>> schemas = new LinkedHashMap<>();
      for (Database database : databases) {
        schemas.put(
            database, TableSchema.selfContained(held.getOrDefault(database.id(), List.of())));
      }
      return schemas;
    }
  }

  /** A step that may have written to the folder. */
  sealed interface Writing extends Backup, Reversible
      permits CheckpointCopy.Copy, Claim, Copy, WriteSchemas {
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
                  databaseId,
                  folder,
                  id,
                  context.state().nextId(),
                  context.expiryTime(),
                  now,
                  0,
                  keep,
                  0,
                  0,
                  null)
              .withVersions(context);
      context.cuts().notePlanned(this, job);
      String clusterId = context.config().clusterId();
      FolderCalls calls = context.folders();
      return calls.call(
          folder,
          index -> calls.forAWhile(folder, findEarlier(index, clusterId, databaseId)),
          earlier -> context.next(new Claim(job.after(earlier))));
    }

    /**
     * An object is known by its region's id and its name, which are unique only within one cluster.
     */
    private CompletableFuture<Integer> findEarlier(
        BackupIndex index, String clusterId, long databaseId) {
      return index
          .folder()
          .create()
          .thenCompose(_ ->
              incremental
                  ? index
                      .headersAfter(0)
                      .thenApply(all -> latest(index, all, clusterId, databaseId))
                  : index.numbers().thenApply(_ -> 0));
    }

    private static int latest(
        BackupIndex index,
        SortedMap<Integer, Optional<BackupIndex.Header>> headers,
        String clusterId,
        long databaseId) {
      if (headers.isEmpty()) {
        return 0;
      }
      BackupIndex.Header header =
          headers.reversed().values().stream()
              .flatMap(Optional::stream)
              .findFirst()
              .orElseThrow(
                  () -> index.folder().unusable("every header in it is damaged; use a new folder"));
      long itsDatabase = header.database() == null ? 0 : header.database().id();
      if (!clusterId.equals(header.clusterId()) || itsDatabase != databaseId) {
        throw index
            .folder()
            .unusable(
                "its backups are of another cluster or database, or were made by 0.1.0; use a new folder");
      }
      return headers.lastKey();
    }
  }

  record Claim(Job job) implements Writing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      String clusterId = context.config().clusterId();
      Set<String> names = BackupContents.names(context, job);
      return context
          .folders()
          .call(
              job.folder(),
              index -> index.begin(job, clusterId, names),
              _ ->
                  Feature.CHECKPOINTS.isOn(context.state().version())
                      ? context.next(new CheckpointCopy.Copy(job))
                      : tableAfter(context, job, 0));
    }
  }

  /**
   * Copies a few more regions.
   *
   * @param stamp the table's, when its copy began; null if 0.2.0 began it
   */
  record Copy(
      Job job,
      long tableId,
      long truncations,
      List<BackupIndex.Part> parts,
      @Since(value = 3, hint = true) BackupContents.@Nullable Stamp stamp)
      implements Writing {
    static Copy of(Context context, Job job, Table table) {
      return new Copy(
          job,
          table.id(),
          table.truncations(),
          List.of(),
          BackupContents.stamp(context, job, table));
    }

    @Override
    public Outcome<Task, Change> run(Context context) {
      Table table = context.catalog().findTable(tableId);
      if (table == null || table.truncations() != truncations) {
        return tableAfter(context, job, tableId);
      }
      if (!table.visible()) {
        return context.waitOn(tableId, "creation of table " + table.schema().name());
      }
      List<Region> next =
          job.lackingRegions(context, tableId, parts).limit(REGIONS_AT_ONCE).toList();
      String progress =
          "table %d of %d (%s), %d regions copied"
              .formatted(
                  job.tables(context).filter(each -> each.id() <= tableId).count(),
                  job.tables(context).count(),
                  table.schema().name(),
                  parts.size());
      if (next.isEmpty()) {
        long oldestRegion =
            DroppedTables.visibleRegions(context, tableId).stream()
                .mapToLong(Region::id)
                .min()
                .orElse(0);
        return context.call(
            progress,
            io -> new BackupIndex(io, job.folder()).writeParts(this, oldestRegion),
            _ -> tableAfter(context, job, tableId));
      }
      return export(
          context,
          next,
          region -> job.export(context, region, 0),
          progress,
          copied -> {
            List<BackupIndex.Part> all = Stream.concat(parts.stream(), copied.stream()).toList();
            return context.next(new Copy(job, tableId, truncations, all, stamp));
          });
    }
  }

  record WriteSchemas(Job job) implements Writing {
    @Override
    public Outcome<Task, Change> run(Context context) {
      BackupCut cut = context.cuts().of(job);
      return cut != null
          ? fill(context, cut)
          : context
              .folders()
              .call(job.folder(), index -> index.progress(job), noted -> catchUp(context, noted));
    }

    private Outcome<Task, Change> catchUp(Context context, BackupIndex.Progress progress) {
      var contents = new BackupContents(context, job, progress);
      Optional<Table> lacking = contents.lacking();
      boolean goesOn = job.catchUps() < MOST_CATCH_UPS;
      if (goesOn && lacking.isPresent()) {
        return context.next(Copy.of(context, job.catchingUp(), lacking.get()));
      }
      if (!goesOn || !job.hasLostNothing(context)) {
        return fill(context, context.cuts().begin(job));
      }
      SequencedMap<Database, List<TableSchema>> schemas = contents.schemas();
      return complete(
          context,
          schemas,
          List.copyOf(context.catalog().tokens()),
          (index, tableId) -> index.readParts(job, contents.latestCopy(tableId)),
          () -> contents.hasRegained(schemas));
    }

    private Outcome<Task, Change> fill(Context context, BackupCut cut) {
      List<Region> next = cut.lackingRegions().limit(REGIONS_AT_ONCE).toList();
      if (next.isEmpty()) {
        return requireCorrected(context, cut, cut.passedOver());
      }
      return export(
          context,
          next,
          cut::export,
          cut.progress(),
          copied -> {
            for (int i = 0; i < next.size(); i++) {
              cut.add(next.get(i), copied.get(i));
            }
            return context.next(this);
          });
    }

    /** Fails if the cut holds a row that had expired when a correction came, and so escaped it. */
    private Outcome<Task, Change> requireCorrected(
        Context context, BackupCut cut, List<Table> tables) {
      if (tables.isEmpty()) {
        return complete(
            context,
            cut.schemas(),
            cut.tokens(),
            (_, tableId) -> completedFuture(cut.partsOf(tableId)),
            () -> context.cuts().replaces(cut));
      }
      Table table = tables.getFirst();
      TableSchema held = job.withRowsOfItsStart(table.schema());
      var copy = new BackupIndex.TableCopy(held, cut.partsOf(table.id()), 0);
      return new BackupSearch(context, job.folder(), copy, "the expired rows of " + held.name())
          .anyRow(
              held,
              held.expiredBefore(),
              table.schema().oldestLiveTime(table.passedOverAt()),
              found -> {
                if (found) {
                  throw new TallowException(
                      ErrorCode.INVALID_VALUE,
                      ("an UPDATE or DELETE of \"%s\" passed over rows that had expired since this"
                              + " backup began, so it would hold them uncorrected; run it again")
                          .formatted(held.name()));
                }
                return requireCorrected(context, cut, tables.subList(1, tables.size()));
              });
    }

    private Outcome<Task, Change> complete(
        Context context,
        SequencedMap<Database, List<TableSchema>> schemas,
        List<Token> tokens,
        BiFunction<BackupIndex, Long, CompletableFuture<List<BackupIndex.Part>>> parts,
        BooleanSupplier isOvertaken) {
      int version = context.state().version();
      Task again = new WriteSchemas(job.catchingUp());
      if (isOvertaken.getAsBoolean()) {
        return context.next(again);
      }
      String clusterId = context.config().clusterId();
      FolderCalls calls = context.folders();
      return calls.call(
          job.folder(),
          index ->
              index.writeTables(
                  job,
                  clusterId,
                  version,
                  job.startedAtMillis(),
                  schemas,
                  id -> parts.apply(index, id),
                  tokens,
                  context.catalog().alerts()),
          // That can take minutes, in which a table that was dropped by mistake is brought back.
          header ->
              isOvertaken.getAsBoolean()
                  ? calls.call(
                      job.folder(), index -> index.deleteTables(header), _ -> context.next(again))
                  : calls.call(
                      job.folder(),
                      index -> index.complete(job, header),
                      _ -> context.next(new Prune(job, null))));
    }
  }

  /**
   * The backup is complete whatever happens here.
   *
   * @param refusal why the earlier backups could not be deleted, once that has been tried
   */
  record Prune(Job job, @Since(value = 6, hint = true) @Nullable String refusal)
      implements Backup, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (refusal != null) {
        return context.done();
      }
      return tidy(
          context,
          job,
          index ->
              job.keep() == 0
                  ? index.leave(job).thenCompose(_ -> index.endFirstTry(job))
                  : index
                      .objectsAtStart(job)
                      .thenCompose(found ->
                          index
                              .leave(job)
                              .thenCompose(_ -> new BackupPruning(index, job, found).run())),
          reason -> job.keep() == 0 ? context.done() : context.next(new Prune(job, reason)));
    }

    @Override
    public @Nullable Failure shortfall() {
      return refusal == null
          ? null
          : new Failure(
              ErrorCode.INVALID_VALUE.name(),
              "the backup is complete, but earlier ones could not be deleted: " + refusal);
    }
  }

  /** A folder that cannot be cleaned up is left as it is: without its header this is no backup. */
  record Rollback(Job job) implements Backup, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return tidy(context, job, index -> index.withdraw(job), _ -> context.done());
    }
  }

  private static Outcome<Task, Change> export(
      Context context,
      List<Region> regions,
      Function<Region, RegionRequest.Export> requests,
      String progress,
      Function<List<BackupIndex.Part>, Outcome<Task, Change>> then) {
    for (Region region : regions) {
      if (context.catalog().table(region.tableId()).isPartlyChanged()) {
        return context.waitOn(region.tableId(), "a delete, an update or a transaction");
      }
    }
    return context.whenConfirmed(
        regions,
        () -> {
          List<Function<Environment, CompletableFuture<BackupIndex.Part>>> calls =
              new ArrayList<>();
          for (Region region : regions) {
            RegionRequest.Export request = requests.apply(region);
            calls.add(
                context
                    .folders()
                    .copy(region.lease(), request)
                    .andThen(reply ->
                        reply.thenApply(copy -> BackupIndex.Part.of(region, request, copy))));
          }
          return context.callAll(progress, calls, then);
        });
  }

  private static Outcome<Task, Change> tidy(
      Context context,
      Job job,
      Function<BackupIndex, CompletableFuture<Done>> work,
      Function<String, Outcome<Task, Change>> ifRefused) {
    context.cuts().end(job);
    FolderCalls calls = context.folders();
    return calls.call(
        job.folder(),
        index ->
            calls
                .forAWhile(job.folder(), calls.leavingItIfSlow(index.folder(), work.apply(index)))
                .handle((_, failure) -> {
                  if (failure == null) {
                    return Optional.<String>empty();
                  }
                  TallowException error = TallowException.of(failure);
                  if (error.code().isTemporary()) {
                    throw error;
                  }
                  LoggerFactory.getLogger(Backup.class)
                      .warn("Could not tidy up: {}", error.getMessage());
                  return Optional.of(String.valueOf(error.getMessage()));
                }),
        refusal -> refusal.map(ifRefused).orElseGet(context::done));
  }

  /** The next of the tables that were there at the start, until it is catching up. */
  private static Outcome<Task, Change> tableAfter(Context context, Job job, long tableId) {
    return context.next(
        job.tables(context)
            .filter(
                table -> job.catchUps() == 0 && tableId < table.id() && table.id() < job.idBound())
            .min(Comparator.comparingLong(Table::id))
            .<Task>map(table -> Copy.of(context, job, table))
            .orElse(new WriteSchemas(job)));
  }
}
