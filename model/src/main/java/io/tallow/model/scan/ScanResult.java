package io.tallow.model.scan;

import io.tallow.model.bytes.TextReader;
import io.tallow.model.expression.Vector;
import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer of some regions to a plan. {@link ScanResults} combines answers. */
public sealed interface ScanResult {
  ScanStatistics statistics();

  /** The number of rows or groups. */
  int size();

  /** How many values this counts as against a memory limit, as in {@link Vector#weight}. */
  default long weight() {
    return switch (this) {
      case Page page -> weightOf(page.columns());
      case Partial partial -> {
        long weight = weightOf(partial.keys());
        for (State state : partial.states()) {
          weight += state.weight();
        }
        yield weight;
      }
    };
  }

  private static long weightOf(List<Vector> columns) {
    long weight = 0;
    for (Vector column : columns) {
      weight += column.weight();
    }
    return weight;
  }

  /** Finished rows. The scan is whole once every unfinished range has been resumed in turn. */
  record Page(List<Vector> columns, int size, List<Resume> unfinished, ScanStatistics statistics)
      implements ScanResult {}

  /**
   * Groups whose aggregates can still be merged. A group is a key and a time bucket.
   *
   * @param keys the distinct values of the plan's keys, without its time bucket
   * @param keyOfGroup for each group, a row of {@code keys}. Without a time bucket this and {@code
   *     bucketOfGroup} are empty, and each key is a group.
   * @param states one for each aggregate
   */
  record Partial(
      List<Vector> keys,
      int keyCount,
      int[] keyOfGroup,
      long[] bucketOfGroup,
      List<State> states,
      ScanStatistics statistics)
      implements ScanResult {
    @Override
    public int size() {
      return Math.max(keyCount, keyOfGroup.length);
    }
  }

  /**
   * One aggregate's state: a fixed number of cells for each group, and a text or a list if it keeps
   * one.
   */
  record State(long[] cells, @Nullable String[] texts, @Since(5) @Nullable List<long[]> lists) {
    private static final int BYTES_PER_VALUE = 32;

    public State(long[] cells, @Nullable String[] texts) {
      this(cells, texts, null);
    }

    long weight() {
      long bytes = 0;
      for (int group = 0; lists != null && group < lists.size(); group++) {
        bytes += BYTES_PER_VALUE + (long) Long.BYTES * lists.get(group).length;
      }
      for (String text : texts) {
        bytes += text == null ? 0 : TextReader.heapBytesOf(text);
      }
      return cells.length + texts.length + bytes / BYTES_PER_VALUE;
    }
  }
}
