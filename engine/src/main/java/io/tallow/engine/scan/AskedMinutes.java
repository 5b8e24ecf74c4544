package io.tallow.engine.scan;

import io.tallow.engine.object.Manifest;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.MinuteStates;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** The aggregates that a region has been asked for since their minutes were last stored. */
public final class AskedMinutes {
  private static final int MOST_CELLS = 64;

  private final Map<String, Integer> widths = new ConcurrentHashMap<>();

  /** Returns the codes of all fields that stored minutes can have. */
  public static BitSet allFields() {
    BitSet fields = new BitSet();
    Arrays.stream(MinuteRows.fieldsOf(MOST_CELLS)).forEach(fields::set);
    return fields;
  }

  /** Any thread may call it. */
  void add(String name, List<Aggregate> aggregates) {
    if (!widths.containsKey(name) && widths.size() < Manifest.MOST_STORED_MINUTES) {
      int width = MinuteStates.widthOf(aggregates);
      if (width <= MOST_CELLS) {
        widths.put(name, width);
      }
    }
  }

  public List<String> names() {
    return List.copyOf(widths.keySet());
  }

  /** Forgets one of the {@link #names}, and returns how many cells its minutes have. */
  public int take(String name) {
    return Objects.requireNonNull(widths.remove(name));
  }
}
