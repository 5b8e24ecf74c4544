package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.Decoders;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Visits slices in turn. It holds no thread while it waits for pages, and gives way now and then.
 */
public final class SliceWalk {
  private static final long WORK_BETWEEN_YIELDS = 1 << 18;

  /** Counting each slice for at least this much also bounds the depth of the stack. */
  private static final long LEAST_WORK_PER_SLICE = 1 << 12;

  private final List<Slice> slices;
  private final Executor workers;
  private final boolean keepPages;
  private final Visitor visitor;
  private final Decoders decoders = new Decoders();
  private long workSinceYield;

  /** Is called once for each slice, by one thread at a time. */
  public interface Visitor {
    /** Gives false to stop the walk. */
    CompletableFuture<Boolean> visit(Slice slice, SeriesMerger series);
  }

  public SliceWalk(List<Slice> slices, Executor workers, boolean keepPages, Visitor visitor) {
    this.slices = slices;
    this.workers = workers;
    this.keepPages = keepPages;
    this.visitor = visitor;
  }

  /** Starts on the calling thread, and gives the number of slices visited. */
  public CompletableFuture<Integer> start() {
    return from(0);
  }

  private CompletableFuture<Integer> from(int index) {
    if (index == slices.size()) {
      return completedFuture(index);
    }
    Slice slice = slices.get(index);
    CompletableFuture<List<SeriesSource>> objects = slice.openObjects(decoders, keepPages);
    boolean stay = objects.isDone() && workSinceYield < WORK_BETWEEN_YIELDS;
    workSinceYield = (stay ? workSinceYield : 0) + Math.max(slice.work(), LEAST_WORK_PER_SLICE);
    return objects.thenComposeAsync(
        sources -> visit(index, sources), stay ? Runnable::run : workers);
  }

  private CompletableFuture<Integer> visit(int index, List<SeriesSource> sources) {
    Slice slice = slices.get(index);
    CompletableFuture<Boolean> visited = visitor.visit(slice, slice.merger(sources));
    return visited.thenComposeAsync(
        goOn -> goOn ? from(index + 1) : completedFuture(index + 1),
        visited.isDone() ? Runnable::run : workers);
  }
}
