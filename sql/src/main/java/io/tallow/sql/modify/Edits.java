package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.run.Draining;
import io.tallow.sql.run.Execution;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the statements that list their changes on the gateway have in common. */
final class Edits {
  /** They pass through the coordinators' log. */
  static final int MOST_VALUES = 300_000;

  /** A listed value is an object of its own, in a list, and is then encoded. */
  private static final int WEIGHT_OF_A_VALUE = 4;

  private Edits() {}

  static Correction.Listed of(
      TableSchema table,
      List<Column> compared,
      List<Column> assigned,
      List<Correction.Edit> edits) {
    return new Correction.Listed(tagIdsOf(table), inScan(compared), inScan(assigned), edits);
  }

  static Correction.Edit edit(
      TableSchema table,
      RowKey key,
      @Nullable List<Constant> before,
      @Nullable List<Constant> after) {
    List<Constant> tags =
        tagIdsOf(table).stream()
            .map(id -> new Constant(ValueType.TEXT, null, key.tags().get(id)))
            .toList();
    return new Correction.Edit(tags, key.time(), before, after);
  }

  static List<RowKey> keysOf(Correction.Listed listed, Predicate<Correction.Edit> wanted) {
    List<RowKey> keys = new ArrayList<>();
    for (Correction.Edit edit : listed.edits()) {
      if (!wanted.test(edit)) {
        continue;
      }
      Map<Integer, String> tags = new HashMap<>();
      for (int i = 0; i < edit.tags().size(); i++) {
        if (edit.tags().get(i).hasValue()) {
          tags.put(listed.tagIds().get(i), edit.tags().get(i).asText());
        }
      }
      keys.add(new RowKey(tags, edit.time()));
    }
    return keys;
  }

  private static List<Integer> tagIdsOf(TableSchema table) {
    return table.columns().stream()
        .filter(column -> column.role() == ColumnRole.TAG)
        .map(Column::id)
        .toList();
  }

  private static List<Expression.Column> inScan(List<Column> columns) {
    return columns.stream()
        .map(column -> new Expression.Column(column.id(), ValueType.of(column)))
        .toList();
  }

  /** Reads all rows of a plan, unless they are too many to list. */
  static CompletableFuture<List<List<Constant>>> rowsOf(
      Session session, Plan plan, List<TableSchema> tables) {
    return rowsOf(session, plan, tables, _ -> true);
  }

  private static CompletableFuture<List<List<Constant>>> rowsOf(
      Session session, Plan plan, List<TableSchema> tables, Predicate<List<Constant>> wanted) {
    List<ValueType> types = plan.types();
    List<List<Constant>> rows = new ArrayList<>();
    long[] weight = {0};
    return Draining.forEach(
            pagesOf(session, plan, tables),
            page -> {
              for (int index = 0; index < page.size(); index++) {
                List<Constant> row = rowOf(types, page, index);
                if (wanted.test(row)) {
                  rows.add(row);
                  weight[0] += weightOf(row);
                  requireListable(weight[0]);
                }
              }
              hold(session, weight[0]);
              return completedFuture(page);
            })
        .thenApply(_ -> rows);
  }

  static List<Constant> rowOf(List<ValueType> types, Page page, int index) {
    List<Constant> row = new ArrayList<>(types.size());
    for (ValueType type : types) {
      row.add(Constant.at(type, page.column(row.size()), index));
    }
    return row;
  }

  static Pages pagesOf(Session session, Plan plan, List<TableSchema> tables) {
    var execution = new Execution(session, SqlLimits.DEFAULT, plan, tables, null);
    execution.keepOffLoop();
    return execution::next;
  }

  /** A text counts once more for each 32 characters. */
  static long weightOf(List<Constant> row) {
    return row.stream()
        .mapToLong(value -> 1 + (value.text() == null ? 0 : value.asText().length() / 32))
        .sum();
  }

  static void hold(Session session, long values) {
    session.backend().hold(WEIGHT_OF_A_VALUE * values);
  }

  static void requireListable(long values) {
    if (values > MOST_VALUES) {
      throw Errors.pastLimit(
          "a statement with RETURNING, ON CONFLICT, a join or a correlated subquery can read and change at most "
              + MOST_VALUES
              + " values; change fewer rows at a time");
    }
  }

  /** Reads some fields of those rows that exist. */
  static CompletableFuture<Map<RowKey, List<Constant>>> stored(
      Session session, TableSchema table, Set<RowKey> keys, List<Column> fields) {
    List<Column> columns = Stream.concat(fields.stream(), table.rowKey().stream()).toList();
    Supplier<ScanPlan> planning = () -> scanFor(table, keys, columns);
    CompletableFuture<ScanPlan> planned =
        keys.size() > Backend.FEW_ROWS
            ? session.backend().compute(planning)
            : completedFuture(planning.get());
    Function<List<Constant>, RowKey> keyOf = row -> RowKey.of(columns, row::get);
    return planned
        .thenCompose(scan ->
            rowsOf(
                session,
                new Plan.Scan(table, scan),
                List.of(table),
                row -> keys.contains(keyOf.apply(row))))
        .thenApply(rows ->
            rows.stream().collect(Collectors.toMap(keyOf, row -> row.subList(0, fields.size()))));
  }

  private static ScanPlan scanFor(TableSchema table, Set<RowKey> keys, List<Column> columns) {
    List<Correction.Edit> lookups = keys.stream().map(key -> edit(table, key, null, null)).toList();
    return of(table, List.of(), List.of(), lookups)
        .where()
        .scanOf(table)
        .giving(
            new ScanPlan.RawRows(
                inScan(columns),
                List.of(),
                ScanPlan.RawRows.NO_LIMIT,
                Math.ceilDiv(MOST_VALUES / 10, columns.size())));
  }

  /** Those of any number of keys that have rows, as a set that the caller may change. */
  static CompletableFuture<Set<RowKey>> existing(
      Session session, TableSchema table, Set<RowKey> keys) {
    Set<RowKey> found = new HashSet<>();
    CompletableFuture<?> done = completedFuture(found);
    for (List<RowKey> some :
        keys.stream()
            .gather(Gatherers.windowFixed(Math.ceilDiv(MOST_VALUES / 4, table.rowKey().size())))
            .toList()) {
      done =
          done.thenCompose(_ -> stored(session, table, new LinkedHashSet<>(some), List.of()))
              .thenAccept(rows -> found.addAll(rows.keySet()));
    }
    return done.thenApply(_ -> found);
  }

  static Page pageOf(List<ValueType> types, List<List<Constant>> rows) {
    List<Vector> columns = new ArrayList<>();
    for (ValueType type : types) {
      var column = new VectorBuilder(type, rows.size());
      rows.forEach(row -> column.add(row.get(columns.size()).repeat(1), 0));
      columns.add(column.build());
    }
    return new Page(columns, rows.size(), true);
  }

  /**
   * Tries again for as long as others change the rows first. The statement's time limit ends it.
   */
  static <T> CompletableFuture<T> untilSerialized(
      Session session, Supplier<CompletableFuture<T>> attempt) {
    return completedFuture(attempt)
        .thenCompose(Supplier::get)
        .exceptionallyCompose(failure ->
            !Replanning.isStale(failure)
                    && TallowException.of(failure).code() == ErrorCode.SERIALIZATION_FAILURE
                ? session
                    .backend()
                    .refreshCatalog()
                    .thenCompose(_ -> untilSerialized(session, attempt))
                : failedFuture(failure));
  }
}
