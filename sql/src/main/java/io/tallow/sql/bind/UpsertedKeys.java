package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * The keys that one ON CONFLICT DO UPDATE has lately met. It may meet each only once. A large load
 * forgets its earlier keys, since it could no longer be refused as a whole for their sake.
 */
public final class UpsertedKeys {
  private static final int BYTES_PER_TIME = 24;
  private static final int BYTES_PER_SERIES = 200;
  private static final int BYTES_PER_TAG = 48;

  private static final long MOST_BYTES = 16 << 20;

  private final List<Column> columns;
  private final Map<List<String>, LongSet> timesOfSeries = new HashMap<>();

  private long heldBytes;
  private long mostHeldBytes;

  UpsertedKeys(List<Column> columns) {
    this.columns = columns;
  }

  /**
   * Takes a checked row's values by position, and gives by how much the memory needed has grown.
   */
  public long add(IntFunction<Constant> values) {
    List<String> tags = new ArrayList<>();
    long time = 0;
    long seriesBytes = BYTES_PER_SERIES;
    for (int position = 0; position < columns.size(); position++) {
      ColumnRole role = columns.get(position).role();
      if (role == ColumnRole.TIME) {
        time = values.apply(position).asLong();
      } else if (role == ColumnRole.TAG) {
        Constant tag = values.apply(position);
        // The prefix keeps an empty tag apart from a missing one.
        tags.add(tag.hasValue() ? "=" + tag.asText() : "");
        seriesBytes += BYTES_PER_TAG + 2L * tags.getLast().length();
      }
    }
    if (heldBytes > MOST_BYTES) {
      timesOfSeries.clear();
      heldBytes = 0;
    }
    LongSet times = timesOfSeries.computeIfAbsent(tags, _ -> new LongOpenHashSet(1));
    if (!times.add(time)) {
      throw new TallowException(
          ErrorCode.CARDINALITY_VIOLATION,
          "ON CONFLICT DO UPDATE command cannot affect row a second time: two of its rows have the same key");
    }
    heldBytes += BYTES_PER_TIME + (times.size() == 1 ? seriesBytes : 0);
    long growth = Math.max(0, heldBytes - mostHeldBytes);
    mostHeldBytes += growth;
    return growth;
  }
}
