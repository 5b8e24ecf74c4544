package io.tallow.engine.correction;

import io.tallow.engine.series.Cover;
import io.tallow.engine.series.Mask;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.expression.Expression;
import io.tallow.model.scan.Correction;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The corrections and the writes that have relied on a region's rows since a snapshot. A correction
 * of that snapshot comes before them, so it must change nothing that they have read or set (S20).
 */
public record LaterReaders(List<Reader> readers) {
  /** One of them, and whether it found any row to change in this region. */
  public record Reader(Correction correction, boolean changedRows) {}

  public static final LaterReaders NONE = new LaterReaders(List.of());

  public void requireUnaffectedBy(Correction correction, Editor.Survey survey) {
    boolean addsRows = correction.addsRows();
    // Rows that have only a key are added without a mask.
    boolean addsBareKeys = survey.rows() > 0 && survey.masks().isEmpty();
    if (readers.stream()
        .anyMatch(reader ->
            addsBareKeys
                || survey.masks().stream().anyMatch(mask -> affects(mask, addsRows, reader)))) {
      throw conflict();
    }
  }

  static TallowException conflict() {
    return new TallowException(
        ErrorCode.SERIALIZATION_FAILURE,
        "could not serialize access: another statement has used a row since this one read it");
  }

  private static boolean affects(Mask mask, boolean addsRows, Reader reader) {
    Correction later = reader.correction();
    boolean sharesWholeRows =
        addsRows || (reader.changedRows() && (mask.hidesRows() || later.deletesRows()));
    return later.readsOwnTable()
        || ((sharesWholeRows || usesAny(later, mask.columnIds())) && reaches(later, mask.cover()));
  }

  private static boolean usesAny(Correction reader, List<Integer> fieldIds) {
    Predicate<Expression> readsAny = value -> !Collections.disjoint(value.columnIds(), fieldIds);
    return switch (reader) {
      case Correction.ByRule rule ->
          Stream.ofNullable(rule.where().rowFilter()).anyMatch(readsAny)
              || rule.assignments().stream()
                  .anyMatch(
                      each -> fieldIds.contains(each.columnId()) || readsAny.test(each.value()));
      case Correction.Listed listed ->
          Stream.concat(listed.compared().stream(), listed.assigned().stream()).anyMatch(readsAny)
              || listed.addsRows();
    };
  }

  private static boolean reaches(Correction reader, Cover cover) {
    return switch (reader) {
      case Correction.ByRule rule ->
          cover.mayOverlap(
              Cover.of(rule.where().tagFilters(), rule.where().minTime(), rule.where().maxTime()));
      case Correction.Listed listed -> {
        var row = new RowBuilder();
        yield listed.edits().stream()
            .anyMatch(edit -> {
              edit.start(row, listed.tagIds());
              byte[] tagSet = row.tagSet();
              return Cover.stretchAt(cover.stretchesOf(tagSet, 0, tagSet.length), edit.time()) >= 0;
            });
      }
    };
  }
}
