package io.tallow.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.codec.Effort;
import io.tallow.engine.object.ObjectBuilder;
import io.tallow.engine.object.RunWriter;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Slice;
import io.tallow.engine.scan.SliceWalk;
import io.tallow.engine.scan.WorkEstimate;
import io.tallow.engine.series.Selection;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;

/** Merges a plan's input and stores the result, a slice at a time and so in bounded memory. */
final class RunRewriter {
  private final ColumnarEngine.Resources resources;
  private final RegionObjects folder;
  private final RewritePlan plan;
  private final BooleanSupplier cancelled;
  private final Queue<StoredObject> output = new ConcurrentLinkedQueue<>();

  RunRewriter(
      ColumnarEngine.Resources resources,
      RegionObjects folder,
      RewritePlan plan,
      BooleanSupplier cancelled) {
    this.resources = resources;
    this.folder = folder;
    this.plan = plan;
    this.cancelled = cancelled;
  }

  CompletableFuture<List<StoredObject>> run() {
    return plan.input()
        .indexes(plan.selection(new int[0]))
        .thenComposeAsync(this::merge, resources.workers())
        .thenApply(_ -> List.copyOf(output));
  }

  private CompletableFuture<Boolean> merge(List<RegionView.Indexed> objects) {
    BitSet stored = new BitSet();
    objects.forEach(object -> object.index().collectFields(stored));
    plan.input().memtables().forEach(memtable -> memtable.collectFields(stored));
    Selection selection = plan.selection(plan.keptFields(stored));
    Effort effort = objects.isEmpty() ? Effort.QUICK : Effort.THOROUGH;
    RunWriter writer = new RunWriter(selection.fields(), resources.objectBytes(), effort);
    SliceWalk.Visitor visitor =
        (_, series) -> {
          writer.addAll(series);
          return storeFinished(writer);
        };
    return new SliceWalk(
            Slice.cut(plan.input(), objects, selection, WorkEstimate.EVERYTHING),
            resources.workers(),
            false,
            visitor)
        .start()
        .thenCompose(_ -> {
          writer.finish();
          return storeFinished(writer);
        });
  }

  private CompletableFuture<Boolean> storeFinished(RunWriter writer) {
    if (cancelled.getAsBoolean()) {
      evictOutput();
      throw new TallowException(ErrorCode.UNAVAILABLE, "the region was closed");
    }
    // Rows that arrived lately are the ones that queries ask for.
    boolean keep = plan.lastFlush() >= plan.nowNanos() - CompactionPolicy.HOT_NANOS;
    CompletableFuture<Boolean> stored = completedFuture(true);
    for (ObjectBuilder.Built built : writer.takeFinished()) {
      stored =
          stored
              .thenCompose(_ -> StoredObject.store(built, folder, resources.cache(), keep))
              .thenApply(output::add);
    }
    return stored;
  }

  void evictOutput() {
    output.forEach(StoredObject::evict);
  }
}
