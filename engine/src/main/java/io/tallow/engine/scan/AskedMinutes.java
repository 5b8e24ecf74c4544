package io.tallow.engine.scan;

import io.tallow.engine.object.StoredMinutes;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.MinuteStates;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The aggregates that a region has been asked for since its minutes were last stored. */
public final class AskedMinutes {
  private static final int MOST_NAMES = 16;

  private final Map<String, Integer> widths = new ConcurrentHashMap<>();

  /** Any thread may call it. */
  void add(String name, List<Aggregate> aggregates) {
    if (widths.size() < MOST_NAMES
        && aggregates.size() < StoredMinutes.MOST_CELLS / 4
        && !widths.containsKey(name)) {
      widths.put(name, MinuteStates.widthOf(aggregates));
    }
  }

  public boolean isEmpty() {
    return widths.isEmpty();
  }

  /** Forgets them, and lays out as many as fit of them and then of those that are stored. */
  List<StoredMinutes.Part> takeWith(StoredMinutes earlier) {
    Map<String, Integer> all = new LinkedHashMap<>(widths);
    widths.clear();
    earlier.parts().forEach(part -> all.putIfAbsent(part.name(), part.width()));
    List<StoredMinutes.Part> parts = new ArrayList<>();
    all.forEach((name, width) -> {
      int first = parts.isEmpty() ? 0 : parts.getLast().endCell();
      if (first + width <= StoredMinutes.MOST_CELLS && parts.size() < MOST_NAMES) {
        parts.add(new StoredMinutes.Part(name, first, width));
      }
    });
    return parts;
  }
}
