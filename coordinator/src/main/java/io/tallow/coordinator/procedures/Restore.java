package io.tallow.coordinator.procedures;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Tenure;
import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new database from a backup. The database is there, empty and locked, from the start. Its
 * tables are filled while hidden, and one entry shows them all.
 */
public sealed interface Restore extends Task {
  int REGIONS_AT_ONCE = 16;
  Duration IMPORT_TIMEOUT = Duration.ofSeconds(30);

  static Submission<Task> of(String database, String folder, @Nullable Ttl ttl) {
    String subject = database + " from " + folder;
    Task first = new Plan(database, folder, ttl);
    return new Submission<>("restore", subject, database, null, Locks.database(database), first);
  }

  record Job(long databaseId, String folder, String edition, int tables, boolean liftsTtl) {
    String progress(int number) {
      return "table " + (number + 1) + " of " + tables;
    }
  }

  /** A step after the database was made. */
  sealed interface Filling extends Restore, Reversible {
    Job job();

    @Override
    default Task rollback() {
      return new Rollback(job().databaseId());
    }
  }

  record Plan(String database, String folder, @Nullable Ttl ttl) implements Restore, First {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.call(
          "folder " + folder,
          io -> new BackupIndex(io, folder).readHeader(),
          header -> {
            Database made = CreateDatabase.define(context, database, header.database().options());
            Job job =
                new Job(made.id(), folder, header.edition(), header.tables(), ttl == Ttl.NONE);
            Task next = ttl == null ? new CheckTtl(job, 0) : new PrepareTable(job, 0);
            return context.next(next, new Change.DatabaseSet(made));
          });
    }
  }

  /** Stops, before anything is copied, if a TTL would take rows that the backup holds. */
  record CheckTtl(Job job, int number) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      if (number == job.tables()) {
        return context.next(new PrepareTable(job, 0));
      }
      return context.call(
          job.progress(number),
          io -> new BackupIndex(io, job.folder()).readTable(job.edition(), number),
          copy -> copy.schema().ttlNanos() == 0 ? next(context) : findOldest(context, copy));
    }

    private Outcome<Task, Change> findOldest(Context context, BackupIndex.TableCopy copy) {
      OwnerChooser workers = context.owners(1);
      if (workers == null) {
        return context.waitForNodes("a storage node");
      }
      Address worker =
          context
              .state()
              .leases()
              .get(workers.choose(new Region.Group(job.databaseId(), 0)))
              .node()
              .address();
      var request = new RegionRequest.FindOldest(job.folder(), copy.sources());
      return context.call(
          job.progress(number),
          io -> io.network().call(worker, request, IMPORT_TIMEOUT),
          oldest -> judge(context, copy.schema(), oldest.time()));
    }

    private Outcome<Task, Change> judge(Context context, TableSchema table, long oldestStored) {
      long oldestLive = table.oldestLiveTime(context.wallNanos());
      if (Math.max(oldestStored, table.expiredBefore()) < oldestLive) {
        throw new TallowException(
            ErrorCode.INVALID_VALUE,
            ("the rows of table \"%s\" from before %s have passed its TTL since the backup. Restore with"
                    + " --ttl none to get every row back and lift the tables' TTLs, or with --ttl keep to leave such rows out")
                .formatted(
                    table.name(),
                    Instant.EPOCH.plusNanos(oldestLive).truncatedTo(ChronoUnit.SECONDS)));
      }
      return next(context);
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
      return context.call(
          job.progress(number),
          io -> new BackupIndex(io, job.folder()).readTable(job.edition(), number),
          copy -> prepare(context, copy));
    }

    private Outcome<Task, Change> prepare(Context context, BackupIndex.TableCopy copy) {
      long tableId = context.state().nextId();
      TableSchema source = copy.schema();
      TableSchema schema =
          SchemaEditor.transplant(
              job.liftsTtl() ? source.withExpiry(0, source.expiredBefore()) : source,
              tableId,
              job.databaseId());
      return NewRegions.prepareUnowned(
          context,
          schema,
          copy.parts().stream().map(BackupIndex.Part::range).toList(),
          tableId + 1,
          regions -> {
            List<Change> changes = new ArrayList<>(List.of(new Change.TablePrepared(schema)));
            changes.addAll(regions);
            return context.next(new Copy(job, number, tableId), changes);
          });
    }
  }

  /** Fills a few more regions. A region gets an owner once all its objects are in place. */
  record Copy(Job job, int number, long tableId) implements Filling {
    private record Filled(Region region, @Nullable ObjectName manifest) {}

    @Override
    public Outcome<Task, Change> run(Context context) {
      List<Region> empty =
          context.regions().ofTable(tableId).stream()
              .filter(region -> region.lease() == Tenure.NO_OWNER)
              .limit(REGIONS_AT_ONCE)
              .toList();
      if (empty.isEmpty()) {
        return context.next(new PrepareTable(job, number + 1));
      }
      return context.call(
          job.progress(number),
          io -> new BackupIndex(io, job.folder()).readTable(job.edition(), number),
          copy -> fill(context, empty, copy.parts()));
    }

    private Outcome<Task, Change> fill(
        Context context, List<Region> regions, List<BackupIndex.Part> parts) {
      OwnerChooser workers = context.owners(regions.size());
      if (workers == null) {
        return context.waitForNodes("a storage node");
      }
      List<Function<Environment, CompletableFuture<Filled>>> imports = new ArrayList<>();
      for (Region stale : regions) {
        Region region = context.regions().get(stale.id());
        BackupIndex.Part part = parts.get(Math.toIntExact(region.id() - tableId - 1));
        Address worker =
            context.state().leases().get(workers.choose(region.group())).node().address();
        Placement placement = context.state().placement(region);
        imports.add(io -> {
          CompletableFuture<Done> copied = CompletableFuture.completedFuture(Done.DONE);
          for (ObjectName object : part.contents().objects()) {
            var request =
                new RegionRequest.Import(
                    job.folder(), part.regionId(), object, region.id(), placement);
            copied = copied.thenCompose(_ -> io.network().call(worker, request, IMPORT_TIMEOUT));
          }
          return copied.thenApply(_ -> new Filled(region, part.contents().manifest()));
        });
      }
      return context.callAll(job.progress(number), imports, filled -> assign(context, filled));
    }

    private Outcome<Task, Change> assign(Context context, List<Filled> filled) {
      OwnerChooser owners = context.owners(filled.size());
      if (owners == null) {
        return context.waitForNodes("a storage node");
      }

      List<Change> changes = new ArrayList<>();
      for (Filled one : filled) {
        Region region = context.regions().get(one.region().id());
        // One whose placement has changed meanwhile is copied again (S14).
        if (region.contents().equals(one.region().contents())) {
          // The objects keep their names, and new ones must sort after them.
          long epoch = one.manifest() == null ? 1 : one.manifest().epoch() + 1;
          long owner = owners.choose(region.group());
          changes.add(new Change.RegionFilled(region.id(), one.manifest(), owner, epoch));
        }
      }
      return context.next(this, changes);
    }
  }

  record AwaitRegions(Job job) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.whenConfirmed(
          context.state().regionsOf(job.databaseId()), () -> context.next(new Commit(job)));
    }
  }

  record Commit(Job job) implements Filling {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(
          context.catalog().tablesOf(job.databaseId()).stream()
              .flatMap(table -> CreateTable.show(context, table.id()).stream())
              .toList());
    }
  }

  record Rollback(long databaseId) implements Restore, Final {
    @Override
    public Outcome<Task, Change> run(Context context) {
      return context.done(new Change.DatabaseRemoved(databaseId));
    }
  }
}
