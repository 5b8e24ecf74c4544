package io.tallow.gateway.ingest;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts the values of each tag in the write that makes a table, to choose its first tag. */
final class TagCensus {
  private static final int FEW = 8;
  private static final int MANY = 32;
  private static final int MOST_VALUES = 4096;

  private final NavigableMap<String, IntSet> values = new TreeMap<>();
  private int counted;

  /** Whether it has seen enough, which bounds its memory. */
  boolean isFull() {
    return counted >= MOST_VALUES;
  }

  void add(String tag, int hashOfValue) {
    counted += values.computeIfAbsent(tag, _ -> new IntOpenHashSet(2)).add(hashOfValue) ? 1 : 0;
  }

  /**
   * Returns the tag with the most values if the alphabetically first would leave regions empty. A
   * single value proves nothing, since a collector often sends only its own site.
   */
  @Nullable String betterFirstTag() {
    int ofFirst = values.isEmpty() ? 0 : values.firstEntry().getValue().size();
    String best = null;
    int most = MANY - 1;
    for (Map.Entry<String, IntSet> tag : values.entrySet()) {
      if (ofFirst > 1 && ofFirst < FEW && tag.getValue().size() > most) {
        best = tag.getKey();
        most = tag.getValue().size();
      }
    }
    return best;
  }
}
