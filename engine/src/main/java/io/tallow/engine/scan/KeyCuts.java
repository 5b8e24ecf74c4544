package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.model.KeyRange;
import it.unimi.dsi.fastutil.longs.Long2DoubleAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2DoubleMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ToDoubleFunction;

/**
 * Cuts a range of keys into pieces of bounded size. A farm's series share the upper half of their
 * keys, so the width of a range says nothing of its size. The stripes of the objects and the order
 * of the memtables say where the series are.
 */
final class KeyCuts {
  /** The parts that reach across a cut, one of each source, add at most this share to a piece. */
  private static final double SLACK = 0.25;

  private final KeyRange keys;
  private final double mostOfPart;
  private final Long2DoubleAVLTreeMap sizeByLastKey = new Long2DoubleAVLTreeMap();

  private KeyCuts(KeyRange keys, double mostOfPart) {
    this.keys = keys;
    this.mostOfPart = mostOfPart;
  }

  /** Gives ascending ranges that cover the selected keys. It holds one index at a time. */
  static CompletableFuture<List<KeyRange>> of(
      RegionView view, Selection rows, ToDoubleFunction<Extent> sizes, long most, Executor turns) {
    int sources = view.manifest().runs().size() + view.memtables().size();
    var cuts = new KeyCuts(rows.keys(), SLACK * (double) most / sources);
    CompletableFuture<?> done = completedFuture(cuts);
    for (StoredObject object : Tile.of(view, view.manifest().objects(), rows).objects()) {
      done =
          done.thenCompose(_ -> object.index())
              .thenAcceptAsync(
                  index ->
                      index.stripesOf(rows).forEach(stripe -> cuts.add(stripe.extent(), sizes)),
                  turns);
    }
    return done.thenApplyAsync(
        _ -> {
          view.memtables().stream()
              .filter(memtable -> rows.overlaps(memtable.extent()))
              .flatMap(memtable -> memtable.stripesIn(rows.keys()))
              .forEach(stripe -> cuts.add(stripe, sizes));
          return cuts.ranges(most);
        },
        turns);
  }

  /** A stripe has few series, so little is lost by taking their keys to be spread evenly. */
  private void add(Extent stripe, ToDoubleFunction<Extent> sizes) {
    double size = sizes.applyAsDouble(stripe);
    int parts = Math.clamp((long) Math.ceil(size / mostOfPart), 1, (int) stripe.seriesCount());
    long step = Long.divideUnsigned(stripe.lastKey() - stripe.firstKey(), parts);
    for (int part = 0; part < parts; part++) {
      long lastKey = stripe.lastKey() - part * step;
      if (keys.contains(lastKey)) {
        sizeByLastKey.addTo(lastKey, size / parts);
      }
    }
  }

  private List<KeyRange> ranges(long most) {
    List<KeyRange> ranges = new ArrayList<>();
    long first = keys.first();
    long last = first;
    double size = 0;
    for (Long2DoubleMap.Entry part : sizeByLastKey.long2DoubleEntrySet()) {
      if (size > 0 && size + part.getDoubleValue() > (1 - SLACK) * (double) most) {
        ranges.add(new KeyRange(first, last));
        first = last + 1;
        size = 0;
      }
      last = part.getLongKey();
      size += part.getDoubleValue();
    }
    ranges.add(new KeyRange(first, keys.last()));
    return ranges;
  }
}
