package io.tallow.model.scan;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TableSchema;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.expression.Expression;
import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a DELETE, an UPDATE or an upsert does to the rows of one table. Columns are named by id. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Correction {

  static Correction deletingAll() {
    return new ByRule(new Where(Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, null), List.of());
  }

  /** No other row is changed. */
  Where where();

  /** Null unless its statement has read other rows than those that it changes. */
  @Nullable Basis basis();

  Correction basedOn(Basis snapshot);

  /** Returns the conditions of its deletes that may also cover expired buckets of rollups. */
  default List<Where> deleteConditions() {
    return switch (this) {
      case ByRule rule -> deletesRows() ? List.of(rule.where()) : List.of();
      case Listed listed -> listed.expired();
    };
  }

  /** Returns the keys within a range whose rows or buckets it may change. */
  default List<KeyRange> keysIn(TableSchema table, KeyRange range) {
    return readsOwnTable() || (this instanceof Listed listed && !listed.expired().isEmpty())
        ? List.of(range)
        : where().scanOf(table).keyRanges(range);
  }

  /** Every region must hear of such a correction, since it may have read any row. */
  default boolean readsOwnTable() {
    Basis basis = basis();
    return basis != null && basis.readsOwnTable();
  }

  /**
   * Returns the earliest time that its statement means, if it leaves alone the expired rows that a
   * running backup keeps. Otherwise null.
   */
  default @Nullable Long passesOverFrom(TableSchema table) {
    return switch (this) {
      case Listed listed -> listed.unreadFrom();
      case ByRule rule when rule.mayMissPartners() -> Long.MIN_VALUE;
      case ByRule _ when table.allRollups().isEmpty() -> null;
      case ByRule rule -> rule.where().minTime();
    };
  }

  default boolean addsRows() {
    return this instanceof Listed listed
        && listed.edits().stream().anyMatch(edit -> edit.before() == null);
  }

  default boolean deletesRows() {
    return switch (this) {
      case ByRule rule -> rule.assignments().isEmpty();
      case Listed listed -> listed.edits().stream().anyMatch(edit -> edit.after() == null);
    };
  }

  /**
   * The snapshot whose rows a correction applies to. Writes since then count as later (S20).
   *
   * @param snapshot 0 if there is none
   * @param readsOwnTable whether a subquery or a join has read the corrected table
   * @param mayMissPartners whether it could misjudge a row because other rows have expired
   * @param hasReadHiddenRows whether it has also looked for partners among all restorable rows
   */
  record Basis(
      long snapshot,
      boolean readsOwnTable,
      boolean mayMissPartners,
      @Since(value = 6, hint = true) boolean hasReadHiddenRows) {}

  /** The conditions of a {@link ScanPlan}. */
  record Where(
      long minTime,
      long maxTime,
      List<ScanPlan.TagFilter> tagFilters,
      @Nullable Expression seriesFilter,
      @Nullable Expression rowFilter) {

    public static Where of(ScanPlan plan) {
      return new Where(
          plan.minTime(), plan.maxTime(), plan.tagFilters(), plan.seriesFilter(), plan.rowFilter());
    }

    public void writeTo(ByteSink sink) {
      RollupQueryFormat.write(this, sink);
    }

    public static Where readFrom(ByteSource source) {
      return RollupQueryFormat.readWhere(source);
    }

    /** Returns a scan of these rows that gives no columns. */
    public ScanPlan scanOf(TableSchema table) {
      return ScanPlan.of(
          table,
          minTime,
          maxTime,
          tagFilters,
          seriesFilter,
          rowFilter,
          ScanPlan.RawRows.inOnePage(List.of()));
    }
  }

  /** A field, and its new value in terms of the row as it was. */
  record Assignment(int columnId, Expression value) {}

  /** Changes any number of rows, where they are stored. With no assignments it deletes them. */
  record ByRule(
      Where where,
      List<Assignment> assignments,
      @Since(value = 5, hint = true) @Nullable Basis basis)
      implements Correction {
    public ByRule(Where where, List<Assignment> assignments) {
      this(where, assignments, null);
    }

    /**
     * Such a rule must spare the rows that its subqueries could not see, which look like orphans.
     */
    public boolean mayMissPartners() {
      return basis != null && basis.mayMissPartners();
    }

    public boolean hasReadHiddenRows() {
      return basis != null && basis.hasReadHiddenRows();
    }

    @Override
    public ByRule basedOn(Basis snapshot) {
      return new ByRule(where, assignments, snapshot);
    }
  }

  /**
   * Changes rows whose new values the sender has worked out. It fails as a whole, with {@link
   * ErrorCode#SERIALIZATION_FAILURE}, if one of them is no longer as the sender read it.
   *
   * @param tagIds all tags of the table, in the order of each edit's
   * @param compared the fields that the sender read
   * @param assigned the fields that it sets
   * @param expired the conditions of deletes by tags and time that reach back beyond the table's
   *     TTL. No list of live rows can name the buckets that they take from its rollups.
   * @param isWrite whether it stores a plain INSERT, which must not appear after its error (S9)
   * @param unreadFrom see {@link #passesOverFrom}
   */
  record Listed(
      List<Integer> tagIds,
      List<Expression.Column> compared,
      List<Expression.Column> assigned,
      List<Edit> edits,
      List<Where> expired,
      @Since(value = 5, hint = true) @Nullable Basis basis,
      @Since(value = 5, hint = true) boolean isWrite,
      @Since(value = 6, hint = true) @Nullable Long unreadFrom)
      implements Correction {
    public Listed(
        List<Integer> tagIds,
        List<Expression.Column> compared,
        List<Expression.Column> assigned,
        List<Edit> edits) {
      this(tagIds, compared, assigned, edits, List.of(), null, false, null);
    }

    public Listed withExpired(List<Where> deletes) {
      return new Listed(tagIds, compared, assigned, edits, deletes, basis, isWrite, unreadFrom);
    }

    public Listed withUnreadFrom(@Nullable Long time) {
      return new Listed(tagIds, compared, assigned, edits, expired, basis, isWrite, time);
    }

    /** Tells which edits one of the table's rollups would show. Others may be lost to expiry. */
    public Predicate<Edit> showsInRollupsOf(TableSchema table) {
      if (table.allRollups().isEmpty()) {
        return _ -> false;
      }
      Set<Integer> read = RollupQuery.columnsReadIn(table);
      int[] shown =
          IntStream.range(0, assigned.size())
              .filter(i -> read.contains(assigned.get(i).id()))
              .toArray();
      boolean hasOldValues = compared.equals(assigned);
      return edit -> {
        List<Expression.Constant> before = edit.before();
        List<Expression.Constant> after = edit.after();
        return (before == null || after == null)
            ? !Objects.equals(before, after)
            : IntStream.of(shown)
                .anyMatch(i -> !hasOldValues || !before.get(i).equals(after.get(i)));
      };
    }

    public Listed asWrite() {
      return new Listed(tagIds, compared, assigned, edits, expired, basis, true, unreadFrom);
    }

    @Override
    public Listed basedOn(Basis snapshot) {
      return new Listed(tagIds, compared, assigned, edits, expired, snapshot, isWrite, unreadFrom);
    }

    @Override
    public Where where() {
      List<ScanPlan.TagFilter> filters = new ArrayList<>();
      for (int tag = 0; tag < tagIds.size(); tag++) {
        Set<Expression.Constant> values = new LinkedHashSet<>();
        for (Edit edit : edits) {
          values.add(edit.tags().get(tag));
        }
        if (values.stream().allMatch(Expression.Constant::hasValue)) {
          filters.add(
              new ScanPlan.TagFilter(
                  tagIds.get(tag), values.stream().map(Expression.Constant::asText).toList()));
        }
      }
      LongSummaryStatistics times = edits.stream().mapToLong(Edit::time).summaryStatistics();
      return new Where(times.getMin(), times.getMax(), filters, null, null);
    }
  }

  /**
   * One row of a {@link Listed} correction. No two have the same tags and time.
   *
   * @param before its compared fields, or null if it must not exist
   * @param after its assigned fields, or null to delete it
   */
  record Edit(
      List<Expression.Constant> tags,
      long time,
      @Nullable List<Expression.Constant> before,
      @Nullable List<Expression.Constant> after) {

    /** Makes a builder hold this row's tags, and no fields. */
    public void start(RowBuilder row, List<Integer> tagIds) {
      row.clear();
      for (int i = 0; i < tags.size(); i++) {
        if (tags.get(i).hasValue()) {
          row.tag(tagIds.get(i), tags.get(i).asText());
        }
      }
    }
  }
}
