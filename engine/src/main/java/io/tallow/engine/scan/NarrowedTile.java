package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Selection;
import io.tallow.model.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The first keys of a tile whose objects overlap too fully for a cut, as when the same series are
 * sent many times. It reads their indexes a few at a time, keeps only its own stripes of each, and
 * gives up its later keys whenever those pass a limit.
 */
final class NarrowedTile {
  private final Tile whole;
  private final long limit;
  private Selection selection;
  private List<Tile.Indexed> objects = new ArrayList<>();

  NarrowedTile(Tile whole, long limit) {
    this.whole = whole;
    this.limit = limit;
    selection = whole.selection();
  }

  /** Returns the memory for what it keeps, and for the indexes that it reads at once. */
  long bytesToRead() {
    return limit + whole.objects().stream().mapToLong(this::weightAlone).max().orElse(0);
  }

  private long weightAlone(StoredObject object) {
    return Math.max(limit, object.summary().mostIndexBytes());
  }

  CompletableFuture<List<Tile.Indexed>> read() {
    CompletableFuture<?> read = completedFuture(true);
    for (List<StoredObject> some : groups()) {
      read =
          read.thenCompose(_ -> Tile.of(whole.view(), some, selection).indexes())
              .thenAccept(this::keep);
    }
    return read.thenApply(_ -> objects);
  }

  private List<List<StoredObject>> groups() {
    List<List<StoredObject>> groups = new ArrayList<>();
    long room = 0;
    for (StoredObject object : whole.objects()) {
      if (object.summary().mostIndexBytes() > room) {
        groups.add(new ArrayList<>());
        room = limit;
      }
      groups.getLast().add(object);
      room -= object.summary().mostIndexBytes();
    }
    return groups;
  }

  private void keep(List<Tile.Indexed> more) {
    objects.addAll(within(more, selection));
    while (heapBytes() > limit) {
      Selection half = firstHalf();
      List<Tile.Indexed> fewer = within(objects, half);
      if (heapBytesOf(fewer) > heapBytes() * Cutter.LARGEST_HALF) {
        return;
      }
      selection = half;
      objects = fewer;
    }
  }

  private Selection firstHalf() {
    long[] ends =
        objects.stream()
            .flatMap(each -> each.index().stripes().stream())
            .mapToLong(stripe -> stripe.extent().lastKey())
            .sorted()
            .toArray();
    KeyRange keys = selection.keys();
    long last = Math.min(keys.last(), ends[(ends.length - 1) / 2]);
    return selection.withKeys(new KeyRange(keys.first(), last));
  }

  private static List<Tile.Indexed> within(List<Tile.Indexed> objects, Selection selection) {
    List<Tile.Indexed> kept = new ArrayList<>();
    objects.forEach(
        each -> kept.add(new Tile.Indexed(each.object(), each.index().within(selection))));
    kept.removeIf(each -> each.index().stripes().isEmpty());
    return kept;
  }

  long heapBytes() {
    return heapBytesOf(objects);
  }

  private static long heapBytesOf(List<Tile.Indexed> objects) {
    return objects.stream().mapToLong(each -> each.index().heapBytes()).sum();
  }

  Tile kept() {
    return Tile.of(whole.view(), whole.objects(), selection);
  }

  /** Returns the keys that it gave up, if any. */
  @Nullable Tile rest() {
    KeyRange all = whole.selection().keys();
    long last = selection.keys().last();
    return last == all.last()
        ? null
        : Tile.of(
            whole.view(), whole.objects(), selection.withKeys(new KeyRange(last + 1, all.last())));
  }
}
