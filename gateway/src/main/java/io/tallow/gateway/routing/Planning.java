package io.tallow.gateway.routing;

import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.Window;
import io.tallow.wire.fair.Window.Kind;
import io.tallow.wire.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;

public final class Planning {
  private static final int MOST_SHAPES = 1024;
  private final Loop loop;
  private final Window window;
  private final SequencedSet<Integer> spreadShapes = new LinkedHashSet<>();

  Planning(Loop loop) {
    this.loop = loop;
    window = new Window(loop, 1000, "the cluster is overloaded");
  }

  public Kind kindOf(String text) {
    return io.tallow.model.K.d("spread", 0) > 0 && spreadShapes.contains(HeavyQueries.shapeOf(text)) ? Kind.SPREAD_QUERY : Kind.QUERY;
  }

  public void noteSpread(String text) {
    spreadShapes.addLast(HeavyQueries.shapeOf(text));
    if (spreadShapes.size() > MOST_SHAPES) {
      spreadShapes.removeFirst();
    }
  }

  public CompletableFuture<Window.Place> enter(Job job, Kind kind) {
    long askedAt = loop.nanoTime();
    window.resize((long) io.tallow.model.K.d("plan.places", 1000));
    return window
        .enter(job, kind, 1, Door.LONGEST_WAIT.minusNanos(job.heldUpNanos()))
        .whenComplete((_, _) -> job.heldUp(loop.nanoTime() - askedAt));
  }
}
