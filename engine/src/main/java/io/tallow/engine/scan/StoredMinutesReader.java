package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.Decoders;
import io.tallow.engine.object.StoredMinutes;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.scan.MinuteStates;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds the stored minutes of one slice's series, in their order. They only save work, so if they
 * cannot be read, or have no room, there are none.
 */
final class StoredMinutesReader {
  private final StoredMinutes stored;
  private final MinuteRows rows;
  private final Reservation memory;
  private final CompletableFuture<?> opened;
  private long heldBytes;

  /** Stands on a series. */
  private @Nullable SeriesMerger merger;

  StoredMinutesReader(
      Slice slice, StoredMinutes.Part part, MinuteSummaries.Span span, Reservation memory) {
    stored = slice.view().manifest().minutes();
    this.memory = memory;
    rows = new MinuteRows(part.width());
    Selection of = slice.selection();
    int[] fields = StoredMinutes.fieldsOf(part.firstCell(), part.endCell());
    var selection = new Selection(of.keys(), span.start(), span.last(), fields, of.tags());
    Tile tile = Tile.of(slice.view(), stored.objects(), selection);
    opened =
        completedFuture(tile.indexBytes())
            .thenAccept(this::charge)
            .thenCompose(_ -> tile.indexes())
            .thenCompose(objects -> open(new Slice(slice.view(), objects, selection, 0)))
            .thenAccept(sources -> advance(new SeriesMerger(selection, sources)))
            .handle((_, _) -> true);
  }

  private CompletableFuture<List<SeriesSource>> open(Slice slice) {
    List<StoredObject.Reading> readings = slice.readings();
    charge(readings.stream().mapToLong(StoredObject.Reading::heapBytes).sum());
    Decoders decoders = new Decoders();
    return Futures.all(readings.stream().map(each -> each.open(decoders, true)).toList());
  }

  private void charge(long bytes) {
    memory.charge(bytes);
    heldBytes += bytes;
  }

  private void advance(SeriesMerger open) {
    merger = open.nextSeries() ? open : null;
  }

  CompletableFuture<?> opened() {
    return opened;
  }

  /** Gives a series' empty states those of its stored minutes that end by a time. */
  void fill(SeriesSource series, MinuteStates states, long before) {
    while (merger != null) {
      int order =
          merger
              .series()
              .compareSeries(
                  series.key(), series.tagBytes(), series.tagOffset(), series.tagLength());
      if (order == 0) {
        rows.read(merger, 0, stored, before);
        rows.fill(states);
      }
      if (order >= 0) {
        return;
      }
      advance(merger);
    }
  }

  void close() {
    memory.release(heldBytes);
  }
}
