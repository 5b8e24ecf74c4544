package io.tallow.engine.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.TableSchema;
import io.tallow.model.batch.SeriesKey;
import io.tallow.model.bytes.ByteInterner;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.scan.ScanPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Checks a plan's tag filters on encoded tag sets, before any merging or decoding. */
public final class TagMatcher {
  public static final TagMatcher ANY =
      new TagMatcher(List.of(), new ScanPlan.Table(0, TableSchema.NO_TAG, List.of(), false));

  private final int[] columnIds;
  private final byte[][][] sortedValues;
  private final int[][] hashes;
  private final int otherTagCount;
  private final ScanPlan.Table table;

  public TagMatcher(List<ScanPlan.TagFilter> filters, ScanPlan.Table table) {
    this.table = table;
    int firstTagId = table.firstTagId();
    // The first tag comes last, because a series in the wanted keys nearly always passes it.
    List<ScanPlan.TagFilter> ordered = new ArrayList<>(filters);
    ordered.sort(Comparator.comparing(filter -> filter.columnId() == firstTagId));
    int others = 0;
    while (others < ordered.size() && ordered.get(others).columnId() != firstTagId) {
      others++;
    }
    otherTagCount = others;
    hashes = new int[otherTagCount][];
    columnIds = new int[ordered.size()];
    sortedValues = new byte[ordered.size()][][];
    for (int i = 0; i < columnIds.length; i++) {
      List<String> texts = ordered.get(i).values();
      columnIds[i] = ordered.get(i).columnId();
      sortedValues[i] = new byte[texts.size()][];
      Arrays.setAll(sortedValues[i], value -> texts.get(value).getBytes(UTF_8));
      Arrays.sort(sortedValues[i], (one, other) -> compare(one, other, 0, other.length));
    }
    for (int i = 0; i < otherTagCount; i++) {
      TagHash hash = new TagHash();
      hashes[i] = new int[sortedValues[i].length];
      for (int value = 0; value < hashes[i].length; value++) {
        hashes[i][value] =
            hash.of(columnIds[i], sortedValues[i][value], 0, sortedValues[i][value].length);
      }
    }
  }

  /** How many of the filters are on tags that the keys say nothing about. They come first. */
  public int otherTagCount() {
    return otherTagCount;
  }

  public int columnId(int filter) {
    return columnIds[filter];
  }

  /** Returns the {@link TagHash} of each value of a filter on another tag than the first. */
  public int[] hashes(int filter) {
    return hashes[filter];
  }

  /** Tells whether it is likely to refuse most series in the wanted keys. */
  public boolean isSelective() {
    return otherTagCount > 0;
  }

  public boolean matches(ByteInterner.Strings tagSets, int number) {
    return (columnIds.length == 0 && !table.hasLostTags())
        || matches(tagSets.text(), tagSets.offset(number), tagSets.length(number));
  }

  public boolean matches(byte[] tagSet, int offset, int length) {
    for (int i = 0; i < columnIds.length; i++) {
      ByteSource tags = new ByteSource(tagSet, offset);
      int valueLength = SeriesKey.findTag(tags, length, columnIds[i]);
      if (valueLength < 0 || !contains(sortedValues[i], tagSet, tags.position(), valueLength)) {
        return false;
      }
    }
    return !table.hasLostTags()
        || hasOnlyKnownTags(new ByteSource(tagSet, offset), offset + length);
  }

  private boolean hasOnlyKnownTags(ByteSource tags, int end) {
    while (tags.position() < end) {
      if (!table.tagIds().contains(tags.getCount())) {
        return false;
      }
      tags.skip(tags.getCount());
    }
    return true;
  }

  private static boolean contains(byte[][] values, byte[] bytes, int offset, int length) {
    int low = 0;
    int high = values.length - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order = compare(values[middle], bytes, offset, length);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return false;
  }

  /** Any order will do. Tags are short, and those of one length mostly differ at their ends. */
  private static int compare(byte[] value, byte[] bytes, int offset, int length) {
    int order = value.length - length;
    for (int at = length - 1; order == 0 && at >= 0; at--) {
      order = value[at] - bytes[offset + at];
    }
    return order;
  }
}
