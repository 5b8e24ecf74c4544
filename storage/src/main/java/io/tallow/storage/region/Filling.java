package io.tallow.storage.region;

import io.tallow.model.scan.Correction;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Where a correction may give a field a value. */
public record Filling(long minTime, long maxTime, IntPredicate assigns, boolean addsRows) {
  /** That of a correction which an earlier owner has staged. */
  static final Filling UNKNOWN = new Filling(Long.MIN_VALUE, Long.MAX_VALUE, _ -> true, true);

  static Filling of(Correction correction) {
    var fieldIds = new BitSet();
    switch (correction) {
      case Correction.ByRule rule ->
          rule.assignments().forEach(each -> fieldIds.set(each.columnId()));
      case Correction.Listed listed -> listed.assigned().forEach(field -> fieldIds.set(field.id()));
    }
    Correction.Where where = correction.where();
    return new Filling(where.minTime(), where.maxTime(), fieldIds::get, correction.addsRows());
  }

  public boolean mayReach(long time, int fieldId) {
    return minTime <= time && time <= maxTime && assigns.test(fieldId);
  }
}
