package io.tallow.engine.series;

import io.tallow.model.batch.FieldKind;
import io.tallow.model.scan.Samples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * An object's rows without what its {@link Mask}s hide. Every reader of such an object gets this.
 */
public final class MaskedSource extends SeriesSource {
  /** The stretches of the current series that a mask hides. */
  private record Hidden(Mask mask, long[] stretches) {}

  private final SeriesSource object;
  private final int[] fields;
  private final MaskIndex masks;
  private final List<Hidden> hidden = new ArrayList<>();

  public MaskedSource(SeriesSource object, Selection selection, List<Mask> masks) {
    this.object = object;
    this.fields = selection.fields();
    this.masks = new MaskIndex(masks);
  }

  @Override
  public boolean next() {
    if (!object.next()) {
      return false;
    }
    setSeries(object.key(), object.tagBytes(), object.tagOffset(), object.tagLength());
    hidden.clear();
    masks.forEachCandidate(tagBytes(), tagOffset(), tagLength(), this::noteIfHiding);
    return true;
  }

  private void noteIfHiding(Mask mask) {
    long[] stretches = mask.cover().stretchesOf(tagBytes(), tagOffset(), tagLength());
    if (stretches.length > 0) {
      hidden.add(new Hidden(mask, stretches));
    }
  }

  private boolean concerns(Hidden each, int field) {
    return each.mask.hidesRows()
        || (field != ROW_TIMES
            && each.mask.columnIds().contains(FieldKind.columnId(fields[field])));
  }

  /** Returns the earliest start of the stretches that hide a field at a time, if any does. */
  private OptionalLong hiddenSince(int field, long time) {
    OptionalLong earliest = OptionalLong.empty();
    for (Hidden each : hidden) {
      int stretch = concerns(each, field) ? Cover.stretchAt(each.stretches, time) : -1;
      if (stretch >= 0) {
        earliest = OptionalLong.of(Math.min(each.stretches[stretch], earliest.orElse(time)));
      }
    }
    return earliest;
  }

  @Override
  public void read(int field, long minTime, long maxTime, Samples into) {
    OptionalLong since = hiddenSince(field, maxTime);
    if (since.isPresent() && since.getAsLong() <= minTime) {
      return;
    }
    int start = into.size;
    object.read(field, minTime, maxTime, into);
    for (Hidden each : hidden) {
      if (concerns(each, field)) {
        remove(each.stretches, into, start);
      }
    }
  }

  private static void remove(long[] stretches, Samples samples, int start) {
    int end = samples.size;
    samples.size = start;
    for (int from = start, to; from < end; from = to) {
      int within = Cover.stretchAt(stretches, samples.times[from]);
      int edge = within >= 0 ? within + 1 : ~Arrays.binarySearch(stretches, samples.times[from]);
      int found =
          edge == stretches.length
              ? ~end
              : Arrays.binarySearch(samples.times, from, end, stretches[edge]);
      to = found < 0 ? ~found : found + (within >= 0 ? 1 : 0);
      if (within < 0) {
        samples.append(samples, from, to);
      }
    }
  }

  @Override
  public void readLast(int field, long minTime, long maxTime, Samples into) {
    int start = into.size;
    object.readLast(field, minTime, maxTime, into);
    while (into.size > start) {
      OptionalLong since = hiddenSince(field, into.times[start]);
      if (since.isEmpty()) {
        return;
      }
      into.size = start;
      if (since.getAsLong() > minTime) {
        object.readLast(field, minTime, since.getAsLong() - 1, into);
      }
    }
  }

  @Override
  public void collectFields(long minTime, long maxTime, int count, BitSet into) {
    object.collectFields(minTime, maxTime, count, into);
  }

  @Override
  public long noRowUntil(long minTime) {
    return object.noRowUntil(minTime);
  }

  @Override
  public void addWholeChunks(long minTime, long maxTime, ChunkSink sink) {
    if (hidden.stream().noneMatch(this::concernsSelection)) {
      object.addWholeChunks(minTime, maxTime, sink);
    }
  }

  private boolean concernsSelection(Hidden each) {
    return IntStream.range(ROW_TIMES, fields.length).anyMatch(field -> concerns(each, field));
  }

  @Override
  public boolean mayHold(long minTime, long maxTime) {
    return object.mayHold(minTime, maxTime);
  }

  @Override
  public long windowEnd(long minTime, int rows) {
    return object.windowEnd(minTime, rows);
  }

  @Override
  public long partEnd(int field, long minTime, long bytes) {
    return object.partEnd(field, minTime, bytes);
  }

  @Override
  public boolean isStored() {
    return true;
  }

  @Override
  public int blocksOpened() {
    return object.blocksOpened();
  }
}
