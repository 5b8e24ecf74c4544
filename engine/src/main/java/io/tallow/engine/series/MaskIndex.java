package io.tallow.engine.series;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the masks that may concern a series. Small corrections leave many masks that name a series
 * or two each, and a scan must not test all of them for every series.
 */
final class MaskIndex {
  /** Each reader builds the index, so longer lists are searched where they are. */
  private static final int MOST_TAGS_OF_A_MASK = 8;

  private final TagHash hash = new TagHash();
  private final Int2ObjectMap<List<Mask>> byTag = new Int2ObjectOpenHashMap<>();
  private final List<Mask> others = new ArrayList<>();

  MaskIndex(List<Mask> masks) {
    for (Mask mask : masks) {
      int[] tags = mask.cover().namedTags(hash, MOST_TAGS_OF_A_MASK);
      if (tags.length == 0) {
        others.add(mask);
      }
      for (int tag : tags) {
        byTag.computeIfAbsent(tag, _ -> new ArrayList<>(1)).add(mask);
      }
    }
  }

  /** Passes on every mask that covers the series, and few others. One may come twice. */
  void forEachCandidate(byte[] tagSet, int offset, int length, Consumer<Mask> action) {
    others.forEach(action);
    if (!byTag.isEmpty()) {
      hash.forEachTag(
          tagSet, offset, length, tag -> byTag.getOrDefault(tag, List.of()).forEach(action));
    }
  }
}
