package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnUse;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.NamesUsed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the effect of an UPDATE or a DELETE. If its query needs only one row of the table at a
 * time, the regions get it as a rule. Otherwise the gateway runs the query, and lists the changes.
 */
record Updates(
    Context context,
    SqlLimits limits,
    Tables tables,
    ColumnIds ids,
    Modification.Update update,
    BoundUpdate bound)
    implements Reading {

  static Updates bind(
      Context context, SqlLimits limits, Tables tables, Modification.Update update) {
    ColumnIds ids = new ColumnIds();
    return new Updates(
        context, limits, tables, ids, update, BoundUpdate.bind(context, tables, ids, update));
  }

  CompletableFuture<Effect> effect() {
    Session session = context.session();
    TableSchema table = bound.table();
    // A row on its way to another key is in neither region for a moment, so a check could miss it.
    if (table.uniqueIndexes().stream()
        .flatMap(index -> table.columnsOf(index).stream())
        .anyMatch(column -> changesKey() || bound.assigned().contains(column))) {
      return WriteTurns.await(session, table)
          .thenCompose(_ -> listed())
          .thenApply(effect -> effect.followedBy(() -> Constraints.requireUnique(session, table)));
    }
    return new AmbiguousTimes(this).refuse().thenCompose(_ -> cheapestEffect());
  }

  @Override
  public TableSchema table() {
    return bound.table();
  }

  @Override
  public boolean readsOwnTable() {
    return bound.otherReads().stream().anyMatch(other -> other.id() == table().id());
  }

  @Override
  public CompletableFuture<Boolean> confirms(Correction staged) {
    return switch (staged) {
      case Correction.ByRule rule -> new StagedRule(rule, this).isConfirmed();
      case Correction.Listed rows ->
          listed().thenApply(later -> SecondReading.repeats(context.session(), rows, later));
    };
  }

  private boolean changesKey() {
    return bound.assigned().stream().anyMatch(column -> column.role() != ColumnRole.FIELD);
  }

  private CompletableFuture<Effect> cheapestEffect() {
    if (update.returning().isEmpty()
        && update.others() == null
        && !changesKey()
        && !context.session().defers(bound.table())) {
      // Emptying gives the table a new version, which an open block would take for a conflict.
      if (update.assignments().isEmpty()
          && update.where() == null
          && context.session().transaction().block().isEmpty()) {
        return lockRows().thenCompose(_ -> emptying());
      }
      Correction rule = sparesHiddenRows() ? null : asRule();
      if (rule != null) {
        return lockRows()
            .thenApply(_ -> Effect.withoutReturning(bound.table(), sparingBuckets(rule), 0));
      }
    }
    return listed();
  }

  /**
   * Returns the condition of a DELETE by tags and time, if it may reach expired buckets of a
   * rollup. Only the regions know which those are.
   */
  private List<Correction.Where> ofExpiredBuckets() {
    TableSchema table = bound.table();
    Session session = context.session();
    if (table.allRollups().isEmpty()
        || (table.ttlNanos() == 0 && table.expiredBefore() == Long.MIN_VALUE)
        || !update.assignments().isEmpty()
        || update.others() != null
        || bound.choosesByAbsence()
        || (session.defers(table) && !session.carries(table))) {
      return List.of();
    }
    TallowException cause = bound.unreadSubquery();
    if (cause != null
        && table.fields().stream()
            .map(bound::valueOf)
            .noneMatch(Nodes.referenced(bound.rows())::contains)) {
      throw new TallowException(
          cause.code(),
          "a DELETE needs its subqueries' values to reach the expired buckets of a materialized view: "
              + cause.getMessage());
    }
    Plan plan = planOf(List.of(bound.valueOf(table.timeColumn())));
    while (plan instanceof Plan.Project project) {
      plan = project.input();
    }
    return plan instanceof Plan.Scan rows
            && rows.scan().fieldsOfRowFilter().isEmpty()
            && rows.scan().minTime() < rows.scan().maxTime()
        ? List.of(Correction.Where.of(rows.scan()))
        : List.of();
  }

  /** Keeps a DELETE from expired buckets that its subqueries cannot judge. */
  private Correction sparingBuckets(Correction rule) {
    if (!bound.choosesByAbsence() || !rule.deletesRows()) {
      return rule;
    }
    TableSchema table = bound.table();
    long oldestLive = table.oldestLiveTime(context.session().backend().expiryNanos());
    return new Correction.ByRule(
        Correction.Where.of(rule.where().scanOf(table).notBefore(oldestLive)), List.of());
  }

  /** Locks the rows of a statement that will not list them. */
  private CompletableFuture<?> lockRows() {
    var locks = new RowLocks(context.session(), bound.table());
    if (!locks.apply()) {
      return completedFuture(this);
    }
    List<Column> key = bound.table().rowKey();
    Plan someKeys =
        planOf(
            new Projection(
                Node.Top.limit(bound.rows(), RowLocks.MOST_ROWS + 1),
                key.stream().map(bound::valueOf).toList()));
    return Edits.rowsOf(context.session(), someKeys, tables.named())
        .thenCompose(rows ->
            locks.requireForChange(rows.stream().map(row -> RowKey.of(key, row::get)).toList()));
  }

  /** Only a leader of 0.5.0 reports this count. A later one counts again as it commits. */
  private CompletableFuture<Effect> emptying() {
    TableSchema table = bound.table();
    var count =
        new ScanPlan.Groups(
            List.of(), List.of(new Aggregate(Aggregate.Function.COUNT, null, null)), 1);
    ScanPlan all = ScanPlan.of(table, Long.MIN_VALUE, Long.MAX_VALUE, List.of(), null, null, count);
    return Edits.rowsOf(context.session(), new Plan.Scan(table, all), List.of(table))
        .thenApply(
            rows -> Effect.withoutReturning(table, null, rows.getFirst().getFirst().asLong()));
  }

  private Plan planOf(List<Expression> outputs) {
    return planOf(new Projection(bound.rows(), outputs));
  }

  Plan planOf(Projection query) {
    return new Staging(limits, context.sendsNewSteps(), ids).start(query);
  }

  @Nullable Correction asRule() {
    // A scan must give some column.
    Expression key = bound.valueOf(bound.table().rowKey().getLast());
    Plan plan = planOf(Stream.concat(bound.values().stream(), Stream.of(key)).toList());
    List<Expression> values = new ArrayList<>();
    bound.values().forEach(value -> values.add(new Expression.Column(values.size(), value.type())));
    while (plan instanceof Plan.Project project) {
      values.replaceAll(value -> over(project.outputs(), value));
      plan = project.input();
    }
    if (!(plan instanceof Plan.Scan scan && scan.scan().output() instanceof ScanPlan.RawRows rows)
        || !context.session().transaction().block().isEmpty()) {
      return null;
    }
    List<Correction.Assignment> assignments = new ArrayList<>();
    for (Column field : bound.assigned()) {
      assignments.add(
          new Correction.Assignment(
              field.id(), over(rows.columns(), values.get(assignments.size()))));
    }
    return new Correction.ByRule(Correction.Where.of(scan.scan()), assignments);
  }

  private static Expression over(List<? extends Expression> inputs, Expression value) {
    return value instanceof Expression.Column column
        ? inputs.get(column.id())
        : value.mapChildren(child -> over(inputs, child));
  }

  private CompletableFuture<Effect> listed() {
    TableSchema table = bound.table();
    List<Column> key = table.rowKey();
    List<Column> compared = fieldsNamed();
    List<Expression> outputs = new ArrayList<>();
    Stream.concat(key.stream(), compared.stream()).map(bound::valueOf).forEach(outputs::add);
    int firstValue = outputs.size();
    outputs.addAll(bound.values());
    int firstReturned = outputs.size();
    outputs.addAll(bound.returning().values());
    long visibleFrom = table.hiddenBefore(context.session().backend().expiryNanos());
    return Edits.rowsOf(
            context.session(), planOf(new Projection(withHiddenRows(), outputs)), tables.named())
        .thenCompose(rows -> {
          Map<RowKey, Correction.Edit> edits = new LinkedHashMap<>();
          List<List<Constant>> returned = new ArrayList<>();
          for (List<Constant> row : rows) {
            RowKey found = RowKey.of(key, row::get);
            List<Constant> after =
                update.assignments().isEmpty() ? null : row.subList(firstValue, firstReturned);
            // As in PostgreSQL, a row with several partners in a join is changed by one of them.
            if (edits.putIfAbsent(
                        found, Edits.edit(table, found, row.subList(key.size(), firstValue), after))
                    == null
                && found.time() >= visibleFrom) {
              returned.add(row.subList(firstReturned, row.size()));
            }
          }
          List<ResultColumn> columns = bound.returning().resultColumns();
          Page page = Edits.pageOf(columns.stream().map(ResultColumn::type).toList(), returned);
          CompletableFuture<Correction.Listed> listed =
              changesKey()
                  ? new KeyChanges(context.session(), table, bound.assigned()).of(edits)
                  : completedFuture(
                      Edits.of(table, compared, bound.assigned(), List.copyOf(edits.values()))
                          .withExpired(ofExpiredBuckets()));
          // A row that gets another key takes two edits, but counts once.
          return listed.thenApply(all ->
              new Effect(table, all, (long) returned.size() - all.edits().size(), columns, page));
        });
  }

  /** They would be judged by a subquery that cannot see their like. A rule cannot spare them. */
  private boolean sparesHiddenRows() {
    if (bound.otherReads().stream().allMatch(other -> other.ttlCut() == null)) {
      return false;
    }
    Session session = context.session();
    var database = session.backend().database(bound.table().databaseId());
    return database == null
        || bound
                .table()
                .settledAt(session.backend().expiryNanos(), database.options().undropWindow())
                .ttlCut()
            != null;
  }

  /** Rows that a shorter TTL hides are changed too, since they can come back. */
  private Node withHiddenRows() {
    Node.Table source = bound.source();
    if (source.schema().ttlCut() == null || sparesHiddenRows()) {
      return bound.rows();
    }
    Node whole =
        new Node.Table(source.schema().withHiddenRows(), source.regions(), source.firstId());
    return Nodes.upwards(bound.rows(), node -> node.equals(source) ? whole : node);
  }

  private List<Column> fieldsNamed() {
    ColumnUse use = changesKey() ? null : NamesUsed.in(update);
    return bound.table().columns().stream()
        .filter(column ->
            column.role() == ColumnRole.FIELD
                && (use == null || column.isHidden() || use.mayName(column.name())))
        .toList();
  }
}
