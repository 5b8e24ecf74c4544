package io.tallow.engine.series;

import io.tallow.model.KeyRange;
import io.tallow.model.batch.FieldKind;
import io.tallow.model.scan.Samples;
import java.util.Arrays;
import java.util.List;

/**
 * What to read from a source.
 *
 * @param minTime included
 * @param maxTime included
 * @param fields ascending field codes; readers name a field by its index here
 * @param values rows outside these may be left out, or lack fields
 */
public record Selection(
    KeyRange keys,
    long minTime,
    long maxTime,
    int[] fields,
    TagMatcher tags,
    List<ValueRange> values) {
  public Selection(KeyRange keys, long minTime, long maxTime, int[] fields, TagMatcher tags) {
    this(keys, minTime, maxTime, fields, tags, List.of());
  }

  public Selection withKeys(KeyRange otherKeys) {
    return new Selection(otherKeys, minTime, maxTime, fields, tags, values);
  }

  public Selection withTimes(long otherMinTime, long otherMaxTime) {
    return new Selection(keys, otherMinTime, otherMaxTime, fields, tags, values);
  }

  /** Keeps the fields from one index up to another. */
  public Selection withFields(int from, int to) {
    return new Selection(keys, minTime, maxTime, Arrays.copyOfRange(fields, from, to), tags);
  }

  public boolean hasTexts() {
    for (int field : fields) {
      if (FieldKind.of(field) == FieldKind.TEXT) {
        return true;
      }
    }
    return false;
  }

  public boolean overlaps(Extent extent) {
    return extent.firstKey() <= keys.last()
        && extent.lastKey() >= keys.first()
        && extent.minTime() <= maxTime
        && extent.maxTime() >= minTime;
  }

  /** Returns a buffer that suits one of the fields. */
  public Samples newSamples(int field) {
    boolean isText = FieldKind.of(fields[field]) == FieldKind.TEXT;
    return new Samples(isText ? Samples.Holds.TEXTS : Samples.Holds.NUMBERS);
  }
}
