package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.Catalog;
import io.tallow.coordinator.state.Change;
import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.SchemaEditor;
import io.tallow.model.scan.RollupQuery;
import io.tallow.model.scan.ViewExpiry;
import io.tallow.model.version.Feature;
import io.tallow.model.version.Since;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Ledger;
import io.tallow.procedure.Lock;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Procedure;
import io.tallow.procedure.Submission;
import io.tallow.wire.Archived;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Done;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Probe;
import io.tallow.wire.Token;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes new databases from a backup, or from a checkpoint of an archive. They are there, empty and
 * locked, from the start. Their tables are filled while hidden, and one entry shows them all.
 */
public sealed interface Restore extends Task {
  static Submission<Task> of(Operation.Restore request) {
    String database = request.database();
    Task first =
        new Plan(
            database,
            request.folder(),
            request.ttl(),
            request.number(),
            request.source(),
            request.wish(),
            request.attach());
    return submission(database, database, List.of(database), request.folder(), first);
  }

  static Submission<Task> of(Operation.RestoreAll request) {
    return submission(
        "the cluster", "", request.databases(), request.folder(), new PlanAll(request));
  }

  private static Submission<Task> submission(
      String what, String tenant, List<String> databases, String folder, Task first) {
    List<Lock> locks = new ArrayList<>(List.of(Locks.folder(folder, false)));
    databases.forEach(database -> locks.addAll(Locks.database(database)));
    return new Submission<>("restore", what + " from " + folder, tenant, null, locks, first);
  }

  /** Why a restore can only fail, if one of its names is in use and is not about to be freed. */
  static @Nullable Failure refusal(Catalog catalog, Ledger<Task> ledger, long id, Task step) {
    for (String name : namesToMake(step)) {
      if (catalog.findDatabase(name) != null
          && ledger.unfinished().stream()
              .noneMatch(other -> other.id() < id && frees(other, name))) {

        TallowException taken = CreateDatabase.taken(name);
        return new Failure(taken.code().name(), taken.getMessage());
      }
    }
    return null;
  }

  /** Leaves out those that a restore has yet to fill or to remove. */
  static List<Database> wholeDatabases(Catalog catalog, Collection<Procedure<Task>> procedures) {
    Set<Long> unfinished = new HashSet<>();
    for (Procedure<Task> procedure : procedures) {
      if (procedure.step() instanceof Filling step) {
        unfinished.addAll(step.job().databaseIds());
      } else if (procedure.step() instanceof Rollback step) {
        LongStream.rangeClosed(step.databaseId(), step.databaseId() + step.more())
            .forEach(unfinished::add);
      }
    }
    return catalog.databases().stream().filter(each -> !unfinished.contains(each.id())).toList();
  }

  private static List<String> namesToMake(Task step) {
    return switch (step) {
      case Plan plan -> List.of(plan.database());
      case PlanAll plan -> plan.request().databases();
      default -> List.of();
    };
  }

  private static boolean frees(Procedure<Task> procedure, String database) {
    return (procedure.type().equals(SchemaChanges.DROP_DATABASE)
            || procedure.step() instanceof Rollback)
        && procedure.locks().containsAll(Locks.database(database));
  }

  /**
   * It makes the backup's tables from {@code firstTable} up to {@code tables}.
   *
   * @param databaseId the first of the new databases, whose ids follow each other
   * @param whole null unless it is all of a backup
   * @param point null unless the folder is an archive
   * @param claim null unless it attaches, and so leaves older objects in the archive for now
   * @param handOver null unless it takes the place of a site that has handed over
   * @param oldSiteStopped whether it may do so without recording that
   * @param namedHandOver the number of the hand-over that it was asked for, or 0
   */
  record Job(
      long databaseId,
      String folder,
      String edition,
      int tables,
      boolean liftsTtl,
      int firstTable,
      @Nullable Whole whole,
      @Since(6) Archived.@Nullable Point point,
      @Since(6) @Nullable String claim,
      @Since(value = 7, hint = true) @Nullable String handOver,
      @Since(value = 7, hint = true) boolean oldSiteStopped,
      @Since(value = 7, hint = true) long namedHandOver) {
    String progress(int number) {
      return "table " + (number - firstTable + 1) + " of " + (tables - firstTable);
    }

    List<Long> databaseIds() {
      return LongStream.range(databaseId, databaseId + (whole == null ? 1 : whole.databases()))
          .boxed()
          .toList();
    }

    @Nullable Attachment attachment() {
      return claim == null ? null : new Attachment(folder, claim, databaseIds());
    }

    long databaseOf(BackupIndex.TableCopy copy) {
      return databaseId + (whole == null ? 0 : copy.member());
    }
  }

  /**
   * The backup's number, and how many databases it has.
   *
   * @param tokens how many tokens were added with them, under the next ids. It is null if 0.5.1
   *     began the restore, which adds them at the end.
   */
  record Whole(
      int number, int databases, @Since(value = 6, hint = true) @Nullable Integer tokens) {}

  /** A step after the database was made. */
  sealed interface Filling extends Restore, Reversible {
    Job job();

    @Override
    default String finding() {
      Archived.Point point = job().point();
      return point == null
          ? ""
          : " (history %s, at %s)".formatted(point.history(), Instant.ofEpochMilli(point.millis()));
    }

    @Override
    default Task rollback() {
      Whole whole = job().whole();
      int tokens = whole == null ? 0 : requireNonNullElse(whole.tokens(), 0);
      return new Rollback(
          job().databaseId(), job().databaseIds().size() - 1, tokens, job().attachment());
    }
  }

  record Plan(
      String database,
      String folder,
      @Nullable Ttl ttl,
      int number,
      @Nullable String source,
      @Since(6) Archived.@Nullable Wish wish,
      @Since(6) boolean attach)
      implements Restore, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      var search =
          new RestoreSource.Search(context, folder, keepsName() && !attach && !oldSiteStopped());
      return search.find(number, wish, found -> begin(context, found));
    }

    private boolean keepsName() {
      return source == null || source.equals(database);
    }

    private boolean oldSiteStopped() {
      return wish != null && wish.oldSiteStopped();
    }

    private Outcome<Task, Change> begin(Context context, RestoreSource found) {
      BackupIndex.Header header = found.header();
      header.requireReadableAt(context.state().version());
      String wanted = requireNonNullElse(source, database);
      int place = header.database() != null && source == null ? 0 : header.names().indexOf(wanted);
      if (place < 0) {
        throw new TallowException(
            ErrorCode.UNKNOWN_DATABASE,
            "the backup has no database \"" + wanted + "\"; name one of its own with --from");
      }
      BackupIndex.Member member = header.databases().get(place);
      int first =
          header.databases().subList(0, place).stream().mapToInt(BackupIndex.Member::tables).sum();
      Database made = CreateDatabase.define(context, database, member.database().options());
      Job job =
          new Job(
              made.id(),
              folder,
              header.edition(),
              first + member.tables(),
              ttl == Ttl.NONE,
              first,
              null,
              found.point(),
              claimFor(context, attach, folder, found.point()),
              keepsName() ? found.handOver() : null,
              oldSiteStopped(),
              found.namedHandOver(wish != null && wish.needsHandOver()));
      List<Change> changes = new ArrayList<>(List.of(unfinished(context, made.id(), made)));
      changes.addAll(
          new RestoredAlerts(context, header, attach && keepsName())
              .of(List.of(member), made.id(), made.id() + 1));
      if (keepsName()) {
        changes.addAll(keys(header, Map.of(database, made.id()), database::equals));
      }
      return context.next(firstStep(job, ttl), changes);
    }
  }

  record PlanAll(Operation.RestoreAll request) implements Restore, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return new RestoreSource.Search(
              context, request.folder(), !request.attach() && !request.oldSiteStopped())
          .read(request, found -> begin(context, found));
    }

    private Outcome<Task, Change> begin(Context context, RestoreSource found) {
      BackupIndex.Header header = found.header();
      header.requireReadableAt(context.state().version());
      if (!header.names().equals(request.databases())) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE, "the backup has changed since it was listed");
      }
      int count = request.databases().size();
      CatalogLimits.checkCount(
          "databases",
          (long) context.catalog().databases().size() + count,
          CatalogLimits.DATABASES);
      long firstId = context.state().nextId();
      // Collectors throw their rows away on a 401. With a known token they get a 503, and wait.
      List<Change> tokens = tokens(context, header, firstId, firstId + count);
      Job job =
          new Job(
              firstId,
              request.folder(),
              header.edition(),
              header.tables(),
              request.ttl() == Ttl.NONE,
              0,
              new Whole(request.number(), count, tokens.size()),
              found.point(),
              claimFor(context, request.attach(), request.folder(), found.point()),
              found.handOver(),
              request.oldSiteStopped(),
              found.namedHandOver(request.needsHandOver()));
      List<Change> changes = new ArrayList<>();
      Map<String, Long> ids = new HashMap<>();
      for (BackupIndex.Member member : header.databases()) {
        Database made =
            CreateDatabase.define(context, member.database().name(), member.database().options());
        long id = job.databaseId() + changes.size();
        ids.put(made.name(), id);
        changes.add(unfinished(context, id, made));
      }
      changes.addAll(tokens);
      changes.addAll(
          new RestoredAlerts(context, header, request.attach())
              .of(header.databases(), firstId, firstId + changes.size()));
      changes.addAll(keys(header, ids, _ -> true));
      return context.next(firstStep(job, request.ttl()), changes);
    }
  }

  private static Change unfinished(Context context, long id, Database database) {
    return new Change.DatabaseSet(
        new Database(
            id,
            database.name(),
            database.options(),
            Feature.RESTORE_MARKS.isOn(context.state().version())));
  }

  private static List<Change> keys(
      BackupIndex.Header header, Map<String, Long> databases, Predicate<String> wanted) {
    RestoredKeys keys = header.keys();
    return keys == null ? List.of() : keys.into(databases, wanted);
  }

  private static @Nullable String claimFor(
      Context context, boolean attach, String folder, Archived.@Nullable Point point) {
    if (attach && point == null) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          folder + " is no archive, so it cannot be attached; restore it without --attach");
    }
    return attach ? ArchiveFolder.newClaimOfReader(context.random()) : null;
  }

  private static Task firstStep(Job job, @Nullable Ttl ttl) {
    return job.claim() != null ? new Claim(job, ttl) : firstReadingStep(job, ttl);
  }

  private static Task firstReadingStep(Job job, @Nullable Ttl ttl) {
    return ttl == null
        ? new CheckTtl(job, job.firstTable())
        : new PrepareTable(job, job.firstTable());
  }

  /** Adds the backup's tokens, apart from those that the cluster has already. */
  private static List<Change> tokens(
      Context context, BackupIndex.Header header, long firstDatabaseId, long firstTokenId) {
    Map<Long, Long> databases = new HashMap<>(Map.of(Token.ALL_DATABASES, Token.ALL_DATABASES));
    header
        .databases()
        .forEach(member ->
            databases.put(member.database().id(), firstDatabaseId + databases.size() - 1));
    Map<String, Token> present =
        context.catalog().tokens().stream().collect(Collectors.toMap(Token::name, token -> token));
    List<Change> changes = new ArrayList<>();
    for (Token token : requireNonNullElse(header.tokens(), List.<Token>of())) {
      Token namesake = present.get(token.name());
      if (namesake == null) {
        long databaseId = requireNonNull(databases.get(token.databaseId()));
        changes.add(
            new Change.TokenAdded(
                new Token(
                    firstTokenId + changes.size(),
                    token.name(),
                    databaseId,
                    token.right(),
                    token.hash())));
      } else if (!namesake.hash().equals(token.hash())) {
        throw new TallowException(
            ErrorCode.DUPLICATE_OBJECT,
            "token \""
                + token.name()
                + "\" already exists, with another secret than in the backup");
      }
    }
    return changes;
  }

  /**
   * Claims the archive and then reads the floor, so a pruner sees the one or it the other (S28).
   */
  @Since(6)
  record Claim(Job job, @Nullable Ttl ttl) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      Archived.Point point = requireNonNull(job.point());
      return ChangeArchive.inFolder(
          context,
          job.folder(),
          folder ->
              folder
                  .claimToRead(requireNonNull(job.claim()))
                  .exceptionally(failure -> {
                    TallowException error = TallowException.of(failure);
                    throw new TallowException(
                        error.code(),
                        error.getMessage()
                            + "; if this site may only read there, leave out --attach");
                  })
                  .thenCompose(_ -> folder.floor(point.history())),
          floor -> {
            RestoreSource.requireKept(point, floor);
            return context.next(firstReadingStep(job, ttl));
          });
    }
  }

  /** Stops, before anything is copied, if a TTL would take rows that the backup holds. */
  record CheckTtl(Job job, int number) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (number == job.tables()) {
        return context.next(new PrepareTable(job, job.firstTable()));
      }
      return context
          .restores()
          .withTable(
              job,
              number,
              copy ->
                  copy.schema().ttlNanos() == 0
                      ? checkViews(context, copy, 0)
                      : context
                          .restores()
                          .withOldestTime(job, number, oldest -> judge(context, copy, oldest)));
    }

    private BackupSearch search(Context context, BackupIndex.TableCopy copy) {
      return new BackupSearch(context, job.folder(), copy, job.progress(number));
    }

    private Outcome<Task, Change> judge(
        Context context, BackupIndex.TableCopy copy, long oldestStored) {
      TableSchema table = copy.schema();
      long now = context.expiryTime();
      if (now == Probe.UNKNOWN_TIME) {
        return context.waitForTime();
      }
      long oldestLive = table.oldestLiveTime(now);
      if (Math.max(oldestStored, table.expiredBefore()) >= oldestLive) {
        return checkViews(context, copy, 0);
      }
      if (oldestStored >= table.expiredBefore()) {
        return refuse("table", table.name(), oldestLive);
      }
      // Its objects also hold rows that had expired before the backup, so their bounds cannot tell.
      return search(context, copy)
          .anyRow(
              table,
              table.expiredBefore(),
              oldestLive,
              found ->
                  found ? refuse("table", table.name(), oldestLive) : checkViews(context, copy, 0));
    }

    /** A materialized view may be all that is left of its rows. */
    private Outcome<Task, Change> checkViews(
        Context context, BackupIndex.TableCopy copy, int from) {
      TableSchema table = copy.schema();
      if (from == table.allRollups().size()) {
        return next(context);
      }
      Rollup view = table.allRollups().get(from);
      if (view.ttlNanos() == 0) {
        return checkViews(context, copy, from + 1);
      }
      long now = context.expiryTime();
      if (now == Probe.UNKNOWN_TIME) {
        return context.waitForTime();
      }
      long oldestHeld = RollupQuery.of(view.contents()).periodStart(view.expiredBefore());
      long oldestLive = new ViewExpiry(table, view).visibleFrom(now);
      if (oldestLive <= oldestHeld) {
        return checkViews(context, copy, from + 1);
      }
      return search(context, copy)
          .anyRow(
              RollupQuery.tableOf(table, view),
              oldestHeld,
              oldestLive,
              found ->
                  found
                      ? refuse("materialized view", view.name(), oldestLive)
                      : checkViews(context, copy, from + 1));
    }

    private static Outcome<Task, Change> refuse(String kind, String name, long oldestLive) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          ("the rows of %s \"%s\" from before %s have passed its TTL since the backup. Restore with"
                  + " --ttl none to get every row back and lift the tables' TTLs, or with --ttl keep to leave such rows out")
              .formatted(
                  kind, name, Instant.EPOCH.plusNanos(oldestLive).truncatedTo(ChronoUnit.SECONDS)));
    }

    private Outcome<Task, Change> next(Context context) {
      return context.next(new CheckTtl(job, number + 1));
    }
  }

  record PrepareTable(Job job, int number) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (number == job.tables()) {
        return context.next(new AwaitRegions(job));
      }
      if (number > job.firstTable() || job.point() != null) {
        return context.restores().withTable(job, number, copy -> prepare(context, copy));
      }
      // Nothing is copied before all tables have passed.
      int version = context.state().version();
      return context
          .folders()
          .call(
              job.folder(),
              index -> new BackupFormats(index, version).check(job.edition(), number, job.tables()),
              _ -> context.restores().withTable(job, number, copy -> prepare(context, copy)));
    }

    private Outcome<Task, Change> prepare(Context context, BackupIndex.TableCopy copy) {
      TableSchema source = copy.schema();
      // Regions know a correction that was staged in the backup by its table's id. The source
      // may have inherited that correction, so ids must rise along a chain of restores.
      long tableId = Math.max(context.state().nextId(), source.id() + 1);
      TableSchema copied =
          SchemaEditor.transplant(
              job.liftsTtl()
                  ? source.withEachExpiry(each -> each.withExpiry(0, each.expiredBefore()))
                  : source,
              tableId,
              job.databaseOf(copy));
      TableSchema schema = TtlChange.ofBackup().withRegainedPeriods(copied);
      context
          .room()
          .requireInAll(CatalogBytes.of(schema) + (long) copy.parts().size() * CatalogBytes.REGION);
      return NewRegions.prepareUnowned(
          context,
          schema,
          copy.parts().stream().map(BackupIndex.Part::range).toList(),
          tableId + 1,
          regions -> {
            List<Change> changes = new ArrayList<>(List.of(new Change.TablePrepared(schema)));
            changes.addAll(regions);
            boolean preparesMore =
                Feature.CHECKPOINTS.isOn(context.state().version())
                    && number + 1 < RestoreReads.endOfWindow(job, number);
            return context.next(
                preparesMore ? new PrepareTable(job, number + 1) : new Copy(job, number, tableId),
                changes);
          });
    }
  }

  /**
   * Fills the regions of this table, and of those before it in its window.
   *
   * @param tableId for a leader of 0.5.1, which fills only this table
   */
  record Copy(Job job, int number, long tableId) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context
          .restores()
          .withWindow(
              job,
              number,
              tables ->
                  new RestoredRegions(context, this)
                      .fill(tables, new PrepareTable(job, number + 1)));
    }
  }

  record AwaitRegions(Job job) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      context.restores().forget(job.databaseId());
      return context.whenConfirmed(
          job.databaseIds().stream().flatMap(id -> context.state().regionsOf(id).stream()).toList(),
          () -> context.next(new Commit(job)));
    }
  }

  record Commit(Job job) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (job.handOver() != null || job.namedHandOver() != 0) {
        // A call outlives a cancelled procedure, so the one that waits must write nothing.
        FolderCalls folders = context.folders();
        return folders.call(
            job.folder(),
            _ -> confirm(context),
            _ -> folders.call(job.folder(), this::take, _ -> show(context, List.of())));
      }
      Whole whole = job.whole();
      return whole == null || whole.tokens() != null
          ? show(context, List.of())
          : context
              .folders()
              .call(
                  job.folder(),
                  index -> index.readHeader(whole.number()),
                  header ->
                      show(
                          context,
                          tokens(context, header, job.databaseId(), context.state().nextId())));
    }

    /** The copies may have taken hours, and not every cancellation writes an outcome. */
    private CompletableFuture<Done> confirm(Context context) {
      return job.namedHandOver() == 0
          ? completedFuture(Done.DONE)
          : new ArchiveCalls(context)
              .confirmAgain(
                  job.folder(),
                  requireNonNull(job.point()).history(),
                  job.namedHandOver(),
                  job.oldSiteStopped());
    }

    private CompletableFuture<Done> take(BackupIndex index) {
      String handOver = job.handOver();
      return handOver == null
          ? completedFuture(Done.DONE)
          : HandOverOutcome.take(new ArchiveFolder(index.folder()), handOver, job.oldSiteStopped());
    }

    private Outcome<Task, Change> show(Context context, List<Change> tokens) {
      List<Change> changes = new ArrayList<>(tokens);
      for (long id : job.databaseIds()) {
        context
            .catalog()
            .tablesOf(id)
            .forEach(table -> changes.addAll(CreateTable.show(context, table.id())));
        Database made = context.catalog().database(id);
        if (made.isBeingRestored()) {
          changes.add(new Change.DatabaseSet(new Database(id, made.name(), made.options())));
        }
      }
      return finish(changes, job.attachment());
    }
  }

  /** Removes a database, so many more after it, and the tokens after those. */
  record Rollback(
      long databaseId,
      int more,
      @Since(value = 6, hint = true) int tokens,
      @Since(6) @Nullable Attachment attachment)
      implements Restore, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      context.restores().forget(databaseId);
      long last = databaseId + more;
      List<Change> changes = new ArrayList<>();
      LongStream.rangeClosed(last + 1, last + tokens)
          .filter(id -> context.catalog().findToken(id) != null)
          .forEach(id -> changes.add(new Change.TokenRemoved(id)));
      LongStream.rangeClosed(databaseId, last)
          .forEach(id -> changes.add(new Change.DatabaseRemoved(id)));
      return finish(changes, attachment);
    }
  }

  /** The claim is given up once nothing is left to fetch, which after a rollback is at once. */
  private static Outcome<Task, Change> finish(
      List<Change> changes, @Nullable Attachment attachment) {
    return new Outcome.Done<>(
        changes, 0, attachment == null ? List.of() : List.of(FetchAttached.of(attachment)));
  }
}
