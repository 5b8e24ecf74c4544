package io.tallow.coordinator.procedures;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.placement.OwnerChooser;
import io.tallow.coordinator.procedures.BackupIndex.TableCopy;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Region;
import io.tallow.procedure.Outcome;
import io.tallow.wire.Archived;
import io.tallow.wire.RegionRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What restores have read of their backups. A restore takes its tables in <em>windows</em>, and
 * reads each window's files side by side. This lasts for one term.
 */
final class RestoreReads {
  private static final int TABLES_A_WINDOW = 256;

  private record Read<T>(int first, List<T> ofEachTable) {}

  private final Context context;
  private final Map<Long, Read<TableCopy>> tables = new HashMap<>();
  private final Map<Long, Read<Long>> oldestTimes = new HashMap<>();

  RestoreReads(Context context) {
    this.context = context;
  }

  static int startOfWindow(Restore.Job job, int number) {
    return number - (number - job.firstTable()) % TABLES_A_WINDOW;
  }

  static int endOfWindow(Restore.Job job, int number) {
    return Math.min(job.tables(), startOfWindow(job, number) + TABLES_A_WINDOW);
  }

  Outcome<Task, Change> withTable(
      Restore.Job job, int number, Function<TableCopy, Outcome<Task, Change>> then) {
    return withWindow(job, number, all -> then.apply(all.get(number - startOfWindow(job, number))));
  }

  Outcome<Task, Change> withWindow(
      Restore.Job job, int number, Function<List<TableCopy>, Outcome<Task, Change>> then) {
    int first = startOfWindow(job, number);
    Read<TableCopy> known = tables.get(job.databaseId());
    if (known != null && known.first == first) {
      return then.apply(known.ofEachTable);
    }
    List<Integer> numbers = IntStream.range(first, endOfWindow(job, number)).boxed().toList();
    return context.call(
        job.progress(number),
        io -> {
          Archived.Point point = job.point();
          if (point != null) {
            return new ArchiveCalls(context)
                .tables(job.folder(), point, first, endOfWindow(job, number));
          }
          var index = new BackupIndex(io, job.folder());
          return Parallel.map(io.loop(), numbers, each -> index.readTable(job.edition(), each));
        },
        read -> {
          tables.put(job.databaseId(), new Read<>(first, read));
          return then.apply(read);
        });
  }

  /** Goes on with the earliest time in the objects of a table that has a TTL. */
  Outcome<Task, Change> withOldestTime(
      Restore.Job job, int number, Function<Long, Outcome<Task, Change>> then) {
    int first = startOfWindow(job, number);
    Read<Long> known = oldestTimes.get(job.databaseId());
    if (known != null && known.first == first) {
      return then.apply(known.ofEachTable.get(number - first));
    }
    return withWindow(
        job,
        number,
        window -> {
          OwnerChooser workers = context.owners(1);
          if (workers == null) {
            return context.waitForNodes("a storage node");
          }
          long worker = workers.choose(new Region.Group(job.databaseId(), 0));
          return context.call(
              job.progress(number),
              io ->
                  Parallel.map(
                      io.loop(),
                      window,
                      copy ->
                          copy.schema().ttlNanos() == 0
                              ? completedFuture(Long.MIN_VALUE)
                              : context
                                  .folders()
                                  .copy(worker, copy.findingOldest(job.folder()))
                                  .apply(io)
                                  .thenApply(RegionRequest.Oldest::time)),
              read -> {
                oldestTimes.put(job.databaseId(), new Read<>(first, read));
                return then.apply(read.get(number - first));
              });
        });
  }

  void forget(long databaseId) {
    tables.remove(databaseId);
    oldestTimes.remove(databaseId);
  }
}
