package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.Column;
import io.tallow.model.Database;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.SeenTable;
import io.tallow.model.TableDeclaration.Index;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.draft.Checks;
import io.tallow.model.draft.NewConstraints;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueOrder;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Block;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.DeclaredValues;
import io.tallow.sql.bind.GivenRow;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks a table's rows, as the session sees them, against NOT NULL and UNIQUE. */
public final class Constraints {
  private final Session session;
  private final TableSchema table;
  private final ColumnIds ids = new ColumnIds();
  private final Node.Table source;

  private Constraints(Session session, TableSchema table) {
    this.session = session;
    this.table = table;
    // Rows that a shorter TTL hides must meet a constraint too, since they can come back.
    source =
        ids.table(
            table.hasTime() ? table.withHiddenRows() : table, session.backend().regionCount(table));
  }

  /** Fails if the rows that a statement has just added to its block break a unique index. */
  public static CompletableFuture<?> requireUnique(Session session, TableSchema written) {
    return written.uniqueIndexes().isEmpty()
        ? completedFuture(written)
        : check(session, written, checks -> checks.requireAllUnique(checks.table.uniqueIndexes()));
  }

  /**
   * Fails if the table's rows break a constraint that the block has just added to {@code before}.
   * Otherwise it has the commit fail if anyone writes to the table meanwhile.
   */
  public static CompletableFuture<?> requireMetByStoredRows(Session session, TableSchema before) {
    TableSchema after = session.transaction().block().drafted(before);
    return requireRestartPastRows(session, before, after)
        .thenCompose(_ -> requireAdded(session, NewConstraints.between(before, after), after));
  }

  /** Later rows raise the recorded value, which the commit compares again. */
  private static CompletableFuture<?> requireRestartPastRows(
      Session session, TableSchema before, TableSchema after) {
    Column serial = after.serialColumn();
    if (serial == null
        || !before.declaration().serialInDoubt()
        || after.declaration().serialInDoubt()) {
      return completedFuture(after);
    }
    long next = after.declaration().lastSerial() + 1;
    return check(
        session,
        after,
        checks ->
            checks
                .greatestOf(serial)
                .thenAccept(found -> Checks.checkSerialPast(serial, next, found)));
  }

  private static CompletableFuture<?> requireAdded(
      Session session, NewConstraints added, TableSchema after) {
    Block block = session.transaction().block();
    if (added.isEmpty()) {
      return completedFuture(after);
    }
    Backend backend = session.backend();
    Database database = backend.databaseOf(after);
    CompletableFuture<?> counted =
        !session.carries(after)
            ? completedFuture(after)
            : backend
                .writeCounts(after)
                .thenAccept(counts ->
                    block.add(
                        database,
                        new SchemaChange.RequireUnwritten(database.name(), after.name(), counts)));
    return counted.thenCompose(_ ->
        check(
            session,
            after,
            checks ->
                checks
                    .requireValues(added.required())
                    .thenCompose(_ -> checks.requireAllUnique(added.unique()))));
  }

  /** The greatest value that a table's serial column is known to have had. */
  static CompletableFuture<Long> lastSerial(Session session, TableSchema table) {
    long recorded = table.declaration().lastSerial();
    Column serial = table.serialColumn();
    if (serial == null || !table.declaration().serialInDoubt()) {
      return completedFuture(recorded);
    }
    return new Constraints(session, table)
        .greatestOf(serial)
        .thenApply(found -> Math.max(recorded, found));
  }

  /** Gives 0 for an empty table. */
  private CompletableFuture<Long> greatestOf(Column serial) {
    Expression value = shown(serial);
    Expression.Column greatest = ids.next(value.type());
    var max = new Reduction.Plain(Aggregate.Function.MAX, List.of(value), false);
    return rows(new Node.Group(source, Map.of(), Map.of(greatest, max)), List.of(greatest))
        .thenApply(rows -> rows.getFirst().getFirst())
        .thenApply(found -> found.hasValue() ? found.asLong() : 0);
  }

  /** Its statement has already changed the block, and so must not be bound again. */
  private static CompletableFuture<?> check(
      Session session, TableSchema table, Function<Constraints, CompletableFuture<?>> checks) {
    return checks
        .apply(new Constraints(session, session.transaction().block().drafted(table)))
        .exceptionallyCompose(failure ->
            failedFuture(
                Replanning.isStale(failure)
                    ? SeenTable.conflict("\"" + table.name() + "\" was changed by another client")
                    : failure));
  }

  private CompletableFuture<?> requireValues(List<Column> columns) {
    CompletableFuture<?> done = completedFuture(this);
    for (Column column : columns) {
      Node lacking =
          new Node.Filter(source, List.of(Expressions.test(Operation.IS_NULL, shown(column))));
      done =
          done.thenCompose(_ -> rows(Node.Top.limit(lacking, 1), List.of(source.time())))
              .thenAccept(found -> {
                if (!found.isEmpty()) {
                  throw column.declaration().byDefault() == null
                          || column.declaration().hasDefault(Declaration.Default.Kind.CONSTANT)
                      ? new TallowException(
                          ErrorCode.NOT_NULL_VIOLATION,
                          "column \"%s\" of relation \"%s\" contains null values"
                              .formatted(column.name(), table.name()))
                      : Errors.unsupported(
                          "giving the rows that exist generated values for \""
                              + column.name()
                              + "\"");
                }
              });
    }
    return done;
  }

  private CompletableFuture<?> requireAllUnique(List<Index> indexes) {
    CompletableFuture<?> done = completedFuture(this);
    for (Index index : indexes) {
      done =
          done.thenCompose(_ -> duplicatesIn(index))
              .thenAccept(found -> {
                if (!found.isEmpty()) {
                  throw duplicateIn(index.name());
                }
              });
    }
    return done;
  }

  static TallowException duplicateIn(String constraint) {
    return new TallowException(
        ErrorCode.UNIQUE_VIOLATION,
        "duplicate key value violates unique constraint \"" + constraint + "\"");
  }

  private CompletableFuture<List<List<Constant>>> duplicatesIn(Index index) {
    Map<Expression.Column, Expression> keys = new LinkedHashMap<>();
    List<Expression> present = new ArrayList<>();
    for (Column column : table.columnsOf(index)) {
      Expression value = shown(column);
      keys.put(ids.next(value.type()), value);
      present.add(Expressions.test(Operation.NOT, Expressions.test(Operation.IS_NULL, value)));
    }
    Expression.Column count = ids.next(ValueType.BIGINT);
    Node groups =
        new Node.Group(
            new Node.Filter(source, present),
            keys,
            Map.of(count, new Reduction.Plain(Aggregate.Function.COUNT, List.of(), false)));
    Node repeated =
        new Node.Filter(
            groups,
            List.of(Expressions.test(Operation.GREATER, count, Constant.of(ValueType.BIGINT, 1))));
    return rows(Node.Top.limit(repeated, 1), List.of(count));
  }

  /**
   * Gives each row the key of the stored or earlier row that has its values for a unique index, if
   * there is one. ON CONFLICT then finds that row as it finds one by the primary key.
   */
  static CompletableFuture<List<GivenRow>> withKeysOfConflicts(
      Session session, TableSchema table, Index index, List<GivenRow> given) {
    List<Column> key = table.rowKey();
    return storedKeys(session, table, index, given)
        .thenApply(keys -> {
          List<GivenRow> rows = new ArrayList<>();
          for (GivenRow row : given) {
            List<Constant> own = valuesOf(table, index, row);
            List<Constant> taken =
                own.stream().allMatch(Constant::hasValue)
                    ? keys.putIfAbsent(identityOf(own), key.stream().map(row::value).toList())
                    : null;
            GivenRow keyed = row;
            for (int i = 0; taken != null && i < key.size(); i++) {
              keyed = keyed.with(key.get(i), taken.get(i));
            }
            rows.add(keyed);
          }
          return rows;
        });
  }

  /**
   * The rows that a DO NOTHING without a target inserts. All indexes judge a row together, since a
   * row that one of them skips must not take its values in another.
   */
  static CompletableFuture<List<GivenRow>> withoutConflicts(
      Session session, TableSchema table, List<Index> indexes, List<GivenRow> given) {
    Set<Claim> taken = new HashSet<>();
    CompletableFuture<?> read = completedFuture(taken);
    for (Index index : indexes) {
      read =
          read.thenCompose(_ -> storedKeys(session, table, index, given))
              .thenAccept(keys -> keys.keySet().forEach(each -> taken.add(new Claim(index, each))));
    }
    Set<RowKey> givenKeys = given.stream().map(GivenRow::key).collect(Collectors.toSet());
    return read.thenCompose(_ -> Edits.existing(session, table, givenKeys))
        .thenApply(stored -> {
          Set<RowKey> keys = new HashSet<>(stored);
          List<GivenRow> rows = new ArrayList<>();
          for (GivenRow row : given) {
            List<Claim> claims = claimsOf(table, indexes, row);
            if (claims.stream().noneMatch(taken::contains) && keys.add(row.key())) {
              taken.addAll(claims);
              rows.add(row);
            }
          }
          return rows;
        });
  }

  private record Claim(Index index, List<Constant> identity) {}

  private static List<Claim> claimsOf(TableSchema table, List<Index> indexes, GivenRow row) {
    List<Claim> claims = new ArrayList<>();
    for (Index index : indexes) {
      List<Constant> values = valuesOf(table, index, row);
      if (values.stream().allMatch(Constant::hasValue)) {
        claims.add(new Claim(index, identityOf(values)));
      }
    }
    return claims;
  }

  private static List<Constant> valuesOf(TableSchema table, Index index, GivenRow row) {
    return table.columnsOf(index).stream()
        .map(column -> Evaluator.fold(DeclaredValues.shown(table, column, row::value)))
        .toList();
  }

  /** The keys of the stored rows that may share their values for an index with a given row. */
  private static CompletableFuture<Map<List<Constant>, List<Constant>>> storedKeys(
      Session session, TableSchema table, Index index, List<GivenRow> given) {
    var checks = new Constraints(session, table);
    List<Column> columns = table.columnsOf(index);
    List<List<Constant>> values = given.stream().map(row -> valuesOf(table, index, row)).toList();
    List<Expression> outputs = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    for (Column column : columns) {
      int position = outputs.size();
      outputs.add(checks.shown(column));
      conditions.add(
          Expressions.in(
              outputs.getLast(),
              values.stream()
                  .map(row -> row.get(position))
                  .filter(Constant::hasValue)
                  .distinct()
                  .toList()));
    }
    List<Column> key = table.rowKey();
    key.forEach(column -> outputs.add(checks.source.column(column)));
    return checks
        .rows(new Node.Filter(checks.source, conditions), outputs)
        .thenApply(stored -> {
          Map<List<Constant>, List<Constant>> keys = new HashMap<>();
          stored.forEach(row ->
              keys.put(
                  identityOf(row.subList(0, columns.size())),
                  row.subList(columns.size(), row.size())));
          return keys;
        });
  }

  /** The same for values that are equal, as 2.5 and 2.50 are. */
  private static List<Constant> identityOf(List<Constant> values) {
    return values.stream()
        .map(value ->
            switch (value.type().storage()) {
              case TEXTS -> Constant.of(ValueOrder.identity(value.type(), value.asText()));
              case DOUBLES -> Constant.of(ValueType.BIGINT, ValueOrder.rank(value.asDouble()));
              case LONGS -> value;
            })
        .toList();
  }

  private Expression shown(Column column) {
    return DeclaredValues.shown(table, column, source::column);
  }

  private CompletableFuture<List<List<Constant>>> rows(Node node, List<Expression> outputs) {
    Plan plan = new Staging(SqlLimits.DEFAULT, false, ids).start(new Projection(node, outputs));
    return Edits.rowsOf(session, plan, List.of(table));
  }
}
