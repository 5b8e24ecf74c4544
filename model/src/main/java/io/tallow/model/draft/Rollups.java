package io.tallow.model.draft;

import static java.util.Objects.requireNonNull;

import io.tallow.model.AlterAction;
import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.Rollup;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.RollupQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Keeps each table's rollups in step with the materialized views of a draft. */
record Rollups(CatalogDraft draft) {
  private static final int MOST_IN_TABLE = 8;

  /** Adds the rollup of a view that has just been made. */
  void create(SchemaChange.CreateView request) {
    Checks.checkNotNegative("ttl", request.ttlNanos());
    TableSchema table = sourceOf(request.view());
    Checks.checkCount(
        "materialized views of a table", table.allRollups().size() + 1L, MOST_IN_TABLE);
    List<Column> read = request.rollupColumns();
    if (read != null && !read.stream().allMatch(each -> readAlike(each, table.column(each.id())))) {
      throw ViewEditor.changedMeanwhile(table);
    }
    String query = requireNonNull(request.rollupQuery());
    int aggregates = RollupQuery.decode(query).aggregates().size();
    Checks.checkCount(
        "aggregates that a materialized view stores", aggregates, TableSchema.MOST_COLUMNS);
    List<Rollup> all = new ArrayList<>(table.allRollups());
    var contents = new Rollup.Contents(table.nextColumnId(), query, Long.MIN_VALUE);
    all.add(
        new Rollup(
            request.name(), request.view(), contents, request.ttlNanos(), Long.MIN_VALUE, null));
    draft.redefine(
        table,
        table
            .redefined(table.name(), table.columns(), table.nextColumnId() + aggregates)
            .withRollups(all));
  }

  /** Whether an expression that was bound to read one of two columns is right for the other. */
  static boolean readAlike(Column one, Column other) {
    ValueType shown = ValueType.shownFor(one);
    return shown == ValueType.shownFor(other)
        && Objects.equals(one.declaration().fallback(), other.declaration().fallback())
        && (shown != ValueType.NUMERIC
            || (one.declaration().length() == other.declaration().length()
                && one.declaration().scale() == other.declaration().scale()));
  }

  /** Changes the rollup that a view reads, if it reads one. */
  void change(TableSchema view, UnaryOperator<Rollup> change) {
    replace(view, rollup -> Stream.of(change.apply(rollup)));
  }

  void drop(TableSchema view) {
    replace(view, _ -> Stream.empty());
  }

  private void replace(TableSchema view, Function<Rollup, Stream<Rollup>> replacement) {
    if (view.isMaterialized()) {
      TableSchema table = sourceOf(requireNonNull(view.view()));
      List<Rollup> all =
          table.allRollups().stream()
              .flatMap(each ->
                  each.name().equals(view.name()) ? replacement.apply(each) : Stream.of(each))
              .toList();
      draft.redefine(table, table.withRollups(all));
    }
  }

  /** Without actions, it asks for all expired periods back. The commit grants what it can. */
  void alter(TableSchema view, List<AlterAction> actions) {
    if (actions.isEmpty()) {
      change(view, rollup -> rollup.goneBefore(Long.MIN_VALUE));
    }
    for (AlterAction action : actions) {
      if (!(action instanceof AlterAction.SetTtl(long ttlNanos, _))) {
        throw new TallowException(
            ErrorCode.WRONG_OBJECT_TYPE,
            "\""
                + view.name()
                + "\" is a materialized view, so only its name or its ttl can be changed");
      }
      Checks.checkNotNegative("ttl", ttlNanos);
      change(view, rollup -> rollup.withTtl(ttlNanos));
    }
  }

  /** Returns a table without the rollups whose views were dropped along with a column. */
  TableSchema withoutDropped(TableSchema table) {
    return table.withRollups(
        table.allRollups().stream().filter(each -> draft.find(each.name()) != null).toList());
  }

  private TableSchema sourceOf(View view) {
    return requireNonNull(draft.rely(view.sources().getFirst().table())).requireTable();
  }

  /**
   * Settles what only the commit's time can tell: where a new rollup starts, and what has expired.
   * To a staged table all rollups are new.
   */
  static List<Rollup> committed(TableSchema old, TableSchema edited, SchemaEditor.TtlRule rule) {
    List<Rollup> all = new ArrayList<>();
    for (Rollup next : edited.allRollups()) {
      Rollup before =
          old.allRollups().stream()
              .filter(each -> each.contents().equals(next.contents()))
              .findAny()
              .orElse(null);
      if (before == null) {
        all.add(next.restartedAt(rule.completeFrom(old)));
      } else if (before.ttlNanos() != next.ttlNanos()
          || before.isTtlInDoubt() != next.isTtlInDoubt()) {
        Rollup changed =
            before
                .renamed(next.name())
                .withExpiry(old, table -> rule.withTtl(table, next.ttlNanos()));
        all.add(rule.regaining(old, changed));
      } else if (old.ttlNanos() != edited.ttlNanos()
          || next.expiredBefore() < before.expiredBefore()) {
        all.add(rule.regaining(old, next.goneBefore(before.expiredBefore())));
      } else {
        all.add(next);
      }
    }
    return all;
  }
}
