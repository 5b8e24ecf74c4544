package io.tallow.engine.object;

import io.tallow.model.batch.FieldKind;
import io.tallow.model.scan.MinuteStates;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Objects whose rows are minutes: for some series, the states of some aggregates over the rows of
 * all of a manifest's runs. A series or a minute that they lack is unknown, not empty.
 *
 * @param from rows before this time may have been deleted since
 * @param before rows from this time on may have been flushed since
 */
public record StoredMinutes(List<Part> parts, List<StoredObject> objects, long from, long before) {
  public static final StoredMinutes NONE =
      new StoredMinutes(List.of(), List.of(), 0, Long.MIN_VALUE);
  public static final int MOST_CELLS = 128;

  /** The integer fields that hold the cells of one list of aggregates. */
  public record Part(String name, int firstCell, int width) {
    public int endCell() {
      return firstCell + width;
    }
  }

  /** Returns the field codes of a range of cells. */
  public static int[] fieldsOf(int firstCell, int endCell) {
    return IntStream.range(firstCell, endCell).map(FieldKind.INTEGER::field).toArray();
  }

  public static int[] fieldsOf(List<Part> parts) {
    return fieldsOf(0, parts.isEmpty() ? 0 : parts.getLast().endCell());
  }

  public @Nullable Part partOf(String name) {
    return parts.stream().filter(part -> part.name.equals(name)).findAny().orElse(null);
  }

  /** Returns what still holds once rows outside two times have changed. */
  public StoredMinutes within(long newFrom, long newBefore) {
    return new StoredMinutes(parts, objects, Math.max(from, newFrom), Math.min(before, newBefore));
  }

  StoredMinutes with(List<StoredObject> others) {
    return new StoredMinutes(parts, others, from, before);
  }

  /** Returns a time from which on it is of no use. */
  public long end() {
    long last =
        objects.stream().mapToLong(each -> each.extent().maxTime()).max().orElse(Long.MIN_VALUE);
    return Math.min(before, last + MinuteStates.MINUTE);
  }

  public long rowCount() {
    return objects.stream().mapToLong(each -> each.extent().rowCount()).sum();
  }
}
