package io.tallow.engine.minutes;

import io.tallow.model.scan.ScanPlan;
import java.util.List;
import java.util.OptionalLong;

/**
 * What one scan wants of a region's minute totals.
 *
 * @param minTime with {@code maxTime}, the wanted times in which its snapshot can have rows
 * @param position how far the region's writes had got in its snapshot
 * @param isByFarm whether it reads no tag but the first
 * @param askedAt empty for a scan that is no query, and so must not keep totals in use
 */
public record MinuteQuery(
    ScanPlan.Table table,
    List<Measure> measures,
    long minTime,
    long maxTime,
    long position,
    boolean isByFarm,
    OptionalLong askedAt) {
  boolean isOf(ScanPlan.Table other) {
    return table.firstTagId() == other.firstTagId()
        && table.hasLostTags() == other.hasLostTags()
        && table.tagIds().equals(other.tagIds());
  }

  /** Returns its measures, each once. */
  public List<Measure> distinctMeasures() {
    return measures.stream().distinct().toList();
  }

  long firstWholeMinute() {
    return Math.ceilDiv(minTime, Minutes.MINUTE);
  }

  /** Whether it starts within a minute, and can take the rest of that from a farm's totals. */
  boolean hasPartialMinute() {
    return isByFarm
        && firstWholeMinute() * Minutes.MINUTE > minTime
        && firstWholeMinute() <= Minutes.of(maxTime);
  }
}
