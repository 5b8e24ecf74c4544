package io.tallow.engine;

import io.tallow.engine.correction.Editor;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Scanner;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a correction's scans of one region, each on its own account, until it is stopped. */
final class CorrectionReader {
  private final ColumnarEngine.Resources resources;
  private final Scanner scanner;
  private final KeyRange range;
  private final Executor turns;
  private final Supplier<Reservation> accounts;

  /** The account of what the correction keeps between scans. */
  private final Reservation kept;

  private volatile @Nullable Reservation current;
  private volatile boolean isStopped;

  CorrectionReader(
      ColumnarEngine.Resources resources,
      Scanner scanner,
      KeyRange range,
      Executor turns,
      Supplier<Reservation> accounts,
      Reservation kept) {
    this.resources = resources;
    this.scanner = scanner;
    this.range = range;
    this.turns = turns;
    this.accounts = accounts;
    this.kept = kept;
  }

  Editor.Reader of(Manifest manifest) {
    return of(manifest, List.of());
  }

  Editor.Reader of(Manifest manifest, List<UnflushedRows> memtables) {
    var view = new RegionView(range, RegionView.Stamp.NONE, manifest, memtables);
    return new Editor.Reader() {
      @Override
      public <T> CompletableFuture<T> read(ScanPlan plan, Function<ScanResult.Page, T> use) {
        return scan(view, plan, use);
      }

      @Override
      public <T> CompletableFuture<T> compute(Supplier<T> turn) {
        return CompletableFuture.supplyAsync(() -> Scratch.during(stoppable(kept), turn), turns);
      }
    };
  }

  private Reservation stoppable(Reservation memory) {
    current = memory;
    if (isStopped) {
      stop();
    }
    return memory;
  }

  private <T> CompletableFuture<T> scan(
      RegionView view, ScanPlan plan, Function<ScanResult.Page, T> use) {
    Reservation memory = stoppable(accounts.get());
    return scanner
        .scan(plan, List.of(view), resources.allot(turns, memory))
        .thenApplyAsync(
            result ->
                Scratch.during(memory, () -> use.apply(ScanResults.finish(plan, List.of(result)))),
            turns)
        .whenComplete((_, _) -> memory.close());
  }

  void stop() {
    isStopped = true;
    Reservation memory = current;
    if (memory != null) {
      memory.stop(new TallowException(ErrorCode.UNAVAILABLE, "the correction was given up"));
    }
  }
}
