package io.tallow.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.minutes.RecentMinutes;
import io.tallow.engine.minutes.WindowCopy;
import io.tallow.engine.object.Primer;
import io.tallow.engine.object.RegionObjects;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Writes and loads one region's {@link Primer}s. Neither ever fails, since rows can stand in. */
record Primers(ColumnarEngine.Resources resources, KeyRange range, RegionObjects folder) {
  /** A copy holds up the region's writes for about a millisecond for each object's worth. */
  private static final int MOST_OBJECTS_WORTH = 4;

  /** About a millisecond's work. */
  private static final int MOST_BYTES_ON_THE_CALLER = 512 << 10;

  /** The totals of exactly the rows that a flush covers. */
  final class Draft {
    private final WindowCopy totals;
    private final long rightFrom;

    private Draft(WindowCopy totals, long rightFrom) {
      this.totals = totals;
      this.rightFrom = rightFrom;
    }

    boolean isWhole() {
      return totals.isWhole();
    }

    /** Gives null if it could not be stored. */
    CompletableFuture<@Nullable Primer> store() {
      long bytes = totals.bytes().array().length;
      resources.caches().displace(2 * bytes);
      return completedFuture(totals)
          .thenComposeAsync(
              _ -> Primer.store(totals.bytes(), range, rightFrom, totals.columnIds(), folder),
              resources.workers())
          .<@Nullable Primer>handle((primer, _) -> {
            resources.caches().displace(-2 * bytes);
            return primer;
          });
    }
  }

  /** Call it as a flush begins. Returns null if the region has no totals. */
  @Nullable Draft draft(RecentMinutes minutes, TableSchema schema, long nowNanos) {
    WindowCopy totals =
        minutes.copy(
            id -> RewritePlan.keepsColumn(schema, id),
            (long) MOST_OBJECTS_WORTH * resources.objectBytes());
    long rightFrom = Math.max(minutes.rightFrom(), schema.oldestLiveTime(nowNanos));
    return totals == null ? null : new Draft(totals, rightFrom);
  }

  /** Gives false if the primer could not be read. */
  CompletableFuture<Boolean> load(Primer primer, RecentMinutes minutes, Executor large) {
    return folder
        .read(primer.name(), 0, -1)
        .thenCompose(frame -> {
          int length = primer.lengthOfTotalsIn(frame);
          return CompletableFuture.runAsync(
              () -> minutes.load(length, () -> Primer.totalsIn(frame, length), primer.rightFrom()),
              length > MOST_BYTES_ON_THE_CALLER ? large : Runnable::run);
        })
        .handle((_, failure) -> failure == null);
  }
}
