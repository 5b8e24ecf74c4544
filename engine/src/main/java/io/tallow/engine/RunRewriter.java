package io.tallow.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.engine.codec.Effort;
import io.tallow.engine.object.ObjectBuilder;
import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.RunWriter;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.scan.Allotment;
import io.tallow.engine.scan.Cutter;
import io.tallow.engine.scan.Futures;
import io.tallow.engine.scan.Slice;
import io.tallow.engine.scan.SliceWalk;
import io.tallow.engine.scan.Tile;
import io.tallow.engine.scan.Turn;
import io.tallow.engine.series.LastValues;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Merges a plan's input and stores the result. It holds one slice of the input and one object of
 * the output at a time, so its memory depends on neither's size.
 */
final class RunRewriter {
  /** An object is held as blocks that grow by doubling, as pages, and whole while it is sent. */
  private static final int COPIES_OF_OUTPUT = 4;

  /** With less, the stripes of a few runs would often not fit together, and could not be merged. */
  private static final long OBJECTS_PER_SLICE = 6;

  /** The longest text, at two bytes a character. */
  private static final long LARGEST_VALUE_BYTES = 128 << 10;

  private static final int WORK_PER_STEP = 16;
  private static final int INDEXES_AT_ONCE = 16;

  private final ColumnarEngine.Resources resources;
  private final RegionObjects folder;
  private final Effort effort;
  private final boolean isHot;
  private final Reservation memory;
  private final Queue<StoredObject> output = new ConcurrentLinkedQueue<>();

  private RunRewriter(
      ColumnarEngine.Resources resources,
      RegionObjects folder,
      RewritePlan.Kind kind,
      Effort effort,
      boolean isHot) {
    this.resources = resources;
    this.folder = folder;
    this.isHot = isHot;
    this.effort = effort;
    memory = resources.rewriteMemory().open(kind.name());
  }

  static RunRewriter of(
      ColumnarEngine.Resources resources, RegionObjects folder, RewritePlan plan, Effort effort) {
    // Rows that arrived lately are the ones that queries ask for.
    boolean isHot = plan.lastFlush() >= plan.nowNanos() - CompactionPolicy.HOT_NANOS;
    return new RunRewriter(resources, folder, plan.kind(), effort, isHot);
  }

  CompletableFuture<List<StoredObject>> run(RewritePlan plan) {
    // More runs are sooner merged a few at a time.
    boolean maySieve = plan.memtables().isEmpty() && plan.end() - plan.start() <= 2;
    long outputBytes = (long) COPIES_OF_OUTPUT * resources.objectBytes();
    long sliceBytes =
        Math.min(
            OBJECTS_PER_SLICE * resources.objectBytes(), (memory.largest() - outputBytes) * 2 / 3);
    LongFunction<CompletableFuture<Boolean>> attempt =
        sieveBytes ->
            storedFields(plan)
                .thenApply(plan::tiles)
                .thenComposeAsync(
                    tiles -> merge(tiles, new Merge(plan.kind(), sliceBytes, sieveBytes)),
                    resources.workers());
    return memory
        .chargeWhenFree(outputBytes)
        .thenCompose(_ ->
            attempt
                .apply(0)
                .exceptionallyCompose(failure -> {
                  if (!maySieve || !memory.forgive(failure)) {
                    return failedFuture(failure);
                  }
                  evictOutput();
                  output.clear();
                  return attempt.apply((memory.largest() - outputBytes) / 4);
                }))
        .whenComplete((_, failure) -> {
          memory.close();
          if (failure != null) {
            evictOutput();
          }
        })
        .thenApply(_ -> List.copyOf(output));
  }

  void stop() {
    memory.stop(new TallowException(ErrorCode.UNAVAILABLE, "the rewrite was given up"));
  }

  private static CompletableFuture<BitSet> storedFields(RewritePlan plan) {
    BitSet stored = new BitSet();
    plan.memtables().forEach(memtable -> memtable.collectFields(stored));
    CompletableFuture<?> read = completedFuture(true);
    for (List<StoredObject> some :
        plan.input().stream().gather(Gatherers.windowFixed(INDEXES_AT_ONCE)).toList()) {
      read =
          read.thenCompose(_ -> Futures.all(some.stream().map(StoredObject::index).toList()))
              .thenAccept(indexes -> indexes.forEach(index -> index.collectFields(stored)));
    }
    return read.thenApply(_ -> stored);
  }

  private CompletableFuture<Boolean> merge(List<Tile> tiles, Merge merge) {
    Allotment allotment = resources.allot(resources.workers(), memory).withSieve(merge.sieveBytes);
    return SliceWalk.rewrite(tiles, allotment, merge)
        .thenCompose(_ -> {
          merge.writer.finish();
          return merge.resumable().thenApply(_ -> true);
        });
  }

  private final class Merge implements SliceWalk.Visitor {
    final RunWriter writer;
    final long sieveBytes;
    private final Cutter cutter;
    private final RewritePlan.Kind kind;
    private @Nullable Selection previous;
    private @Nullable SeriesMerger current;

    Merge(RewritePlan.Kind kind, long sliceBytes, long sieveBytes) {
      this.sieveBytes = sieveBytes;
      this.kind = kind;
      writer = new RunWriter(resources.objectBytes(), folder, effort);
      cutter = new Cutter(sliceBytes, Cutter.Order.BY_KEY);
    }

    @Override
    public List<Slice> slicesOf(Tile tile, List<Tile.Indexed> objects) {
      List<Slice> slices = Slice.fit(tile.view(), objects, tile.selection(), cutter);
      if (sieveBytes > 0) {
        // A sieve holds at least a row.
        int fields = Math.clamp(sieveBytes / LARGEST_VALUE_BYTES, 1, Integer.MAX_VALUE);
        return slices.stream().flatMap(slice -> slice.inFieldsOf(fields).stream()).toList();
      }
      return slices.stream().flatMap(slice -> slice.fitByFields(cutter).stream()).toList();
    }

    @Override
    public SliceWalk.Progress visit(Slice slice, SeriesMerger series, Turn turn) {
      if (current == null) {
        current = start(slice.selection(), series);
      }
      while (!writer.hasFinished()) {
        int rows = writer.addSome(current);
        if (rows < 0) {
          current = null;
          return SliceWalk.Progress.DONE;
        }
        if (turn.isOverAfter(WORK_PER_STEP + rows)) {
          break;
        }
      }
      return SliceWalk.Progress.PAUSED;
    }

    /** Slices over the same times follow each other by key. Others cannot share an object. */
    private SeriesMerger start(Selection next, SeriesMerger series) {
      if (previous != null
          && (previous.minTime() != next.minTime() || previous.maxTime() != next.maxTime())) {
        writer.finish();
      }
      previous = next;
      // The objects that share a window cover the same times, and can only be rewritten together.
      series.limitWindows(
          Math.max(
              RunWriter.CHUNK_ROWS, resources.objectBytes() / UnflushedRows.ORDINARY_ROW_BYTES));
      SeriesMerger rows =
          kind == RewritePlan.Kind.DIGEST
              ? new SeriesMerger(series.selection(), List.of(new LastValues(series)))
              : series;
      writer.expect(rows.selection().fields());
      return rows;
    }

    @Override
    public CompletableFuture<?> resumable() {
      CompletableFuture<?> stored = completedFuture(true);
      for (ObjectBuilder.Built built : writer.takeFinished()) {
        stored =
            stored
                .thenCompose(_ -> StoredObject.store(built, folder, resources.cache(), isHot))
                .thenApply(output::add);
      }
      return stored;
    }
  }

  void evictOutput() {
    output.forEach(StoredObject::evict);
  }
}
