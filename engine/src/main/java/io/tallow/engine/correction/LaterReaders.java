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
 *
 * @param missed corrections that the snapshot lacks, though it has writes that came after them. A
 *     correction of that snapshot must read nothing that they have changed.
 */
public record LaterReaders(List<Reader> readers, List<Correction> missed) {
  /** One of them, and whether it found any row to change in this region. */
  public record Reader(Correction correction, boolean changedRows) {}

  public static final LaterReaders NONE = new LaterReaders(List.of(), List.of());

  public void requireUnaffectedBy(Correction correction, Editor.Survey survey) {
    boolean addsRows = correction.addsRows();
    // Rows that have only a key are added without a mask.
    boolean addsBareKeys = survey.rows() > 0 && survey.masks().isEmpty();
    if (missed.stream().anyMatch(earlier -> mayDependOn(correction, earlier))
        || readers.stream()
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

  private static boolean mayDependOn(Correction correction, Correction earlier) {
    List<Integer> assigned =
        switch (earlier) {
          case Correction.ByRule rule ->
              rule.assignments().stream().map(Correction.Assignment::columnId).toList();
          case Correction.Listed listed ->
              listed.assigned().stream().map(Expression.Column::id).toList();
        };
    Correction.Where changed = earlier.where();
    // A list does not tell which rows its statement read and left alone.
    return correction.readsOwnTable()
        || ((earlier.addsRows() || earlier.deletesRows() || usesAny(correction, assigned))
            && (correction instanceof Correction.Listed
                || reaches(
                    correction,
                    Cover.of(changed.tagFilters(), changed.minTime(), changed.maxTime()))));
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
