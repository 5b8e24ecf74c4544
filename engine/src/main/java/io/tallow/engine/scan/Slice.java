package io.tallow.engine.scan;

import io.tallow.engine.object.ObjectSummary;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.object.Stripe;
import io.tallow.engine.series.Extent;
import io.tallow.engine.series.Selection;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.engine.series.SeriesSource;
import io.tallow.engine.series.UnflushedRows;
import io.tallow.engine.series.ValueRange;
import io.tallow.model.KeyRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A piece whose stored pages fit in memory together: the unit of loading, and of spreading a scan
 * over workers.
 */
public record Slice(RegionView view, List<Tile.Indexed> objects, Selection selection, long work)
    implements Piece {
  private static final long WORK = 128 << 10;
  private static final int MOST_PIECES = 256;

  /** Cuts a selection into slices that fit in memory, and no further. */
  public static List<Slice> fit(
      RegionView view, List<Tile.Indexed> objects, Selection selection, Cutter cutter) {
    List<Slice> slices = new ArrayList<>();
    forEachFitting(
        selection,
        loadsOf(objects, selection),
        cutter,
        (part, _) -> slices.add(new Slice(view, objects, part, 0)));
    return slices;
  }

  /**
   * Cuts it by fields until each part fits, for a reader that needs no whole rows. That is the only
   * cut left for very wide rows, and for their copies in several runs.
   */
  public List<Slice> fitByFields(Cutter cutter) {
    int count = selection.fields().length;
    long total = weightOf(0, count);
    if (total <= cutter.limit() || count < 2) {
      return List.of(this);
    }
    int low = 1;
    for (int high = count - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (weightOf(0, middle) < weightOf(middle, count)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (Math.max(weightOf(0, low), weightOf(low, count)) > total * Cutter.LARGEST_HALF) {
      return List.of(this);
    }
    return Stream.of(selection.withFields(0, low), selection.withFields(low, count))
        .flatMap(half -> new Slice(view, objects, half, 0).fitByFields(cutter).stream())
        .toList();
  }

  /** Cuts it into parts of at most so many fields. */
  public List<Slice> inFieldsOf(int most) {
    int count = selection.fields().length;
    return count <= most
        ? List.of(this)
        : IntStream.iterate(0, from -> from < count, from -> from + most)
            .mapToObj(from -> over(selection.withFields(from, Math.min(count, from + most))))
            .toList();
  }

  Slice over(Selection part) {
    return new Slice(view, objects, part, work);
  }

  private long weightOf(int firstField, int endField) {
    return loadsOf(objects, selection.withFields(firstField, endField)).stream()
        .mapToLong(Cutter.Load::weight)
        .sum();
  }

  /** Cuts a selection into slices that fit in memory, and those by key into shares for workers. */
  static List<Slice> cut(
      RegionView view,
      List<Tile.Indexed> objects,
      Selection selection,
      Cutter cutter,
      WorkEstimate estimate) {
    List<Slice> slices = new ArrayList<>();
    forEachFitting(
        selection,
        loadsOf(objects, selection),
        cutter,
        (part, stripes) ->
            new Slice(view, objects, part, 0)
                .addByWork(stripes, selection.keys(), estimate, slices));
    return slices;
  }

  private static List<Cutter.Load> loadsOf(List<Tile.Indexed> objects, Selection selection) {
    List<Cutter.Load> loads = new ArrayList<>();
    boolean hasTexts = selection.hasTexts();
    for (Tile.Indexed each : objects) {
      ObjectSummary summary = each.object().summary();
      // Texts take up to twice their plain size once they are decoded.
      double growth = hasTexts ? 1 + 2.0 * summary.textBytes() / summary.bytes() : 1;
      for (Stripe stripe : each.index().stripesOf(selection)) {
        long bytes = each.index().pageBytesOf(stripe, selection.fields());
        loads.add(new Cutter.Load(stripe.extent(), (long) (bytes * growth)));
      }
    }
    return loads;
  }

  private static void forEachFitting(
      Selection selection,
      List<Cutter.Load> stripes,
      Cutter cutter,
      BiConsumer<Selection, List<Cutter.Load>> action) {
    List<Selection> halves = cutter.halves(selection, stripes);
    if (halves.isEmpty()) {
      action.accept(selection, new ArrayList<>(stripes));
    }
    halves.forEach(half -> forEachFitting(half, Cutter.within(half, stripes), cutter, action));
  }

  /** Takes the keys that were wanted before any cut. */
  private void addByWork(
      List<Cutter.Load> stripes, KeyRange wanted, WorkEstimate estimate, List<Slice> slices) {
    stripes.sort(Comparator.comparingLong(stripe -> stripe.extent().lastKey()));
    List<KeyRange> parts = partsByWork(stripes, estimate);
    double[] works = new double[parts.size()];
    int last = 0;
    for (int i = 0; i < stripes.size(); i++) {
      Extent extent = stripes.get(i).extent();
      while (last + 1 < works.length && parts.get(last).last() < extent.lastKey()) {
        last++;
      }
      // A short run's stripe has many series, and so reaches into several parts.
      double density = estimate.ofStored(extent, selection) / keysWithin(wanted, extent);
      for (int at = last; at >= 0 && parts.get(at).last() >= extent.firstKey(); at--) {
        works[at] += density * keysWithin(parts.get(at), extent);
      }
    }
    for (int i = 0; i < works.length; i++) {
      part(parts.get(i), Math.round(works[i])).addWithUnflushed(estimate, slices);
    }
  }

  private static double keysWithin(KeyRange range, Extent extent) {
    long span =
        Math.min(range.last(), extent.lastKey()) - Math.max(range.first(), extent.firstKey());
    // The span is unsigned.
    return 2.0 * (double) (span >>> 1) + 1;
  }

  /** Takes the stripes in order of their last keys. */
  private List<KeyRange> partsByWork(List<Cutter.Load> stripes, WorkEstimate estimate) {
    // Each slice visits every object, so with many objects slices must be larger to pay.
    long enoughWork = WORK * Math.ceilDiv(objects.size(), 8);
    List<KeyRange> parts = new ArrayList<>(1);
    long first = selection.keys().first();
    long stored = 0;
    for (int i = 0; i + 1 < stripes.size(); i++) {
      Extent extent = stripes.get(i).extent();
      stored += estimate.ofStored(extent, selection);
      long last = extent.lastKey();
      if (stored >= enoughWork
          && last < selection.keys().last()
          && stripes.get(i + 1).extent().lastKey() > last) {
        parts.add(new KeyRange(first, last));
        first = last + 1;
        stored = 0;
      }
    }
    parts.add(new KeyRange(first, selection.keys().last()));
    return parts;
  }

  private Slice part(KeyRange keys, long itsWork) {
    return new Slice(view, objects, selection.withKeys(keys), itsWork);
  }

  /** Adds this slice, in pieces if memtables make it much larger. */
  private void addWithUnflushed(WorkEstimate estimate, List<Slice> slices) {
    long unflushed = estimate.ofUnflushed(view, selection);
    // The index of last values finds a slice again by its keys, so there only objects may cut.
    int wanted = estimate.share() == 0 ? 1 : Math.clamp(unflushed / (2 * WORK), 1, MOST_PIECES);
    List<KeyRange> pieces =
        wanted == 1
            ? List.of(selection.keys())
            : largestMemtable().divide(selection.keys(), wanted);
    pieces.forEach(keys -> slices.add(part(keys, (work + unflushed) / pieces.size())));
  }

  private UnflushedRows largestMemtable() {
    return Collections.max(
        view.memtables(), Comparator.comparingLong(each -> each.extent().rowCount()));
  }

  /** Finds the pages that it needs of each object, and reads none yet. */
  List<StoredObject.Reading> readings() {
    List<List<Stripe>> stripes = new ArrayList<>(objects.size());
    objects.forEach(each -> stripes.add(each.index().stripesOf(selection)));
    for (ValueRange range : selection.values()) {
      ValueRanges.removeOutside(
          range, stripes, view.memtables().stream().map(UnflushedRows::extent).toList());
    }
    List<StoredObject.Reading> readings = new ArrayList<>(objects.size());
    for (int i = 0; i < objects.size(); i++) {
      if (!stripes.get(i).isEmpty()) {
        readings.add(
            objects
                .get(i)
                .object()
                .reading(
                    objects.get(i).index(),
                    stripes.get(i),
                    selection,
                    view.manifest().corrections()));
      }
    }
    return readings;
  }

  SeriesMerger merger(List<SeriesSource> objectSources, LongConsumer charge) {
    List<SeriesSource> sources = new ArrayList<>(objectSources);
    sources.addAll(unflushed(charge));
    return new SeriesMerger(selection, sources);
  }

  List<SeriesSource> unflushed(LongConsumer charge) {
    List<SeriesSource> sources = new ArrayList<>();
    for (UnflushedRows memtable : view.memtables()) {
      if (selection.overlaps(memtable.extent())) {
        sources.add(memtable.open(selection, charge));
      }
    }
    return sources;
  }
}
