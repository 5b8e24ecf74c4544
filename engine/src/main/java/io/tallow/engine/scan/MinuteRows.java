package io.tallow.engine.scan;

import static io.tallow.model.scan.MinuteStates.MINUTE;

import io.tallow.engine.object.StoredMinutes;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.scan.MinuteStates;
import io.tallow.model.scan.Samples;
import java.util.Arrays;

/**
 * Consecutive whole minutes of one series, as they are stored: a row at the start of each, with an
 * integer field for each cell of its {@link MinuteStates}.
 */
final class MinuteRows {
  final Samples[] columns;

  MinuteRows(int width) {
    columns = new Samples[width];
    Arrays.setAll(columns, _ -> new Samples(Samples.Holds.NUMBERS));
  }

  void clear() {
    for (Samples column : columns) {
      column.size = 0;
    }
  }

  int size() {
    return columns[0].size;
  }

  long start() {
    return size() == 0 ? Long.MIN_VALUE : columns[0].times[0];
  }

  long end() {
    return start() + size() * MINUTE;
  }

  /** Takes the minutes of a merger's series that are still exact and end by a time. */
  void read(SeriesMerger series, int firstField, StoredMinutes stored, long before) {
    boolean isWhole = true;
    for (int i = 0; i < columns.length; i++) {
      series.readStored(firstField + i, columns[i]);
      isWhole &= columns[i].size == size();
    }
    // A series can lie in two objects, of which one may be gone.
    isWhole &= size() > 0 && columns[0].times[size() - 1] == end() - MINUTE;
    keepBetween(stored.from(), isWhole ? Math.min(before, stored.before()) : Long.MIN_VALUE);
  }

  /** Keeps the minutes that lie wholly from one time and before another. */
  void keepBetween(long from, long before) {
    int first = columns[0].firstAtOrAfter(from);
    int end = size();
    while (end > first && columns[0].times[end - 1] + MINUTE > before) {
      end--;
    }
    for (Samples column : columns) {
      column.size = end - first;
      if (first > 0 && column.size > 0) {
        System.arraycopy(column.times, first, column.times, 0, column.size);
        System.arraycopy(column.numbers, first, column.numbers, 0, column.size);
      }
    }
  }

  /** Adds the minutes of some states that end by a time, unless it already reaches as far. */
  void extend(MinuteStates states, long before) {
    long end = Math.min(before, states.through() + 1);
    int count = end <= states.start() ? 0 : (int) ((end - states.start()) / MINUTE);
    if (count == 0 || states.start() + count * MINUTE <= end()) {
      return;
    }
    keepBetween(Long.MIN_VALUE, end() < states.start() ? Long.MIN_VALUE : states.start());
    int earlier = size();
    for (int i = 0; i < columns.length; i++) {
      Samples column = columns[i];
      column.reserve(earlier + count);
      column.size = earlier + count;
      for (int minute = 0; minute < count; minute++) {
        column.times[earlier + minute] = states.start() + minute * MINUTE;
      }
      states.copyCells(i, count, column.numbers, earlier);
    }
  }

  /** Fills empty states, if it starts where they do. They must have room. */
  void fill(MinuteStates states) {
    if (size() > 0 && start() == states.start()) {
      for (int i = 0; i < columns.length; i++) {
        states.restoreCells(i, size(), columns[i].numbers);
      }
    }
  }
}
