package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnUse;
import io.tallow.model.ErrorCode;
import io.tallow.model.Expiry;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Block;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.RowKey;
import io.tallow.sql.bind.TimeMatching;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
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
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the effect of an UPDATE or a DELETE. If its query needs only one row of the table at a
 * time, the regions get it as a rule. Otherwise the gateway runs the query, and lists the changes.
 *
 * <p>It also changes the rows that a shorter TTL hides, though its subqueries do not see those.
 * Such a row could be chosen just because its partners are hidden too. So the statement is then
 * bound a second time, and a hidden row is changed only if both bindings choose it.
 *
 * @param ofHiddenRows that second binding, whose subqueries see hidden rows, or null
 * @param exact the binding that {@link AmbiguousTimes} compares it with, or null if it needs none
 * @param exactButForConstants the same for {@link JoinedNanoseconds}
 * @param sparesHiddenRows whether it changes only the visible rows
 */
record Updates(
    Context context,
    SqlLimits limits,
    Tables tables,
    ColumnIds ids,
    Modification.Update update,
    BoundUpdate bound,
    @Nullable BoundUpdate ofHiddenRows,
    @Nullable BoundUpdate exact,
    @Nullable BoundUpdate exactButForConstants,
    boolean sparesHiddenRows)
    implements Reading {

  static Updates bind(
      Context context, SqlLimits limits, Tables tables, Modification.Update update) {
    ColumnIds ids = new ColumnIds();
    BoundUpdate bound = BoundUpdate.bind(context, tables, ids, update);
    Session session = context.session();
    boolean differs =
        bound.mayMissPartners()
            && bound.mayHideRows()
            && hidesRows(session, bound.table())
            && bound.otherReads().stream().anyMatch(other -> hidesRows(session, other));
    return new Updates(
        context,
        limits,
        tables,
        ids,
        update,
        bound,
        differs ? BoundUpdate.bind(context, tables, ids, update, true) : null,
        ids.matchesMicroseconds()
            ? BoundUpdate.bindStricter(context, tables, ids, update, TimeMatching.EXACT)
            : null,
        ids.joinsMicroseconds()
            ? BoundUpdate.bindStricter(context, tables, ids, update, TimeMatching.CONSTANTS)
            : null,
        false);
  }

  boolean reachesHiddenRows() {
    return !sparesHiddenRows && bound.mayHideRows() && hidesRows(context.session(), table());
  }

  /** Meets a rule's errors before its procedure would spend an idempotency key on them. */
  CompletableFuture<Effect> tryOnHiddenRows(Effect effect) {
    if (!reachesHiddenRows()
        || !(effect.correction() instanceof Correction.ByRule rule)
        || (rule.deletesRows()
            && rule.where().rowFilter() == null
            && rule.where().seriesFilter() == null)) {
      return completedFuture(effect);
    }
    TableSchema all = table().withHiddenRows();
    return Edits.rowsOf(
            context.session(),
            new Plan.Scan(all, Rules.trialBefore(visibleFrom(), rule, all)),
            List.of(table()))
        .thenApply(_ -> effect);
  }

  Updates sparingHiddenRows() {
    return new Updates(
        context, limits, tables, ids, update, bound, null, exact, exactButForConstants, true);
  }

  private static boolean hidesRows(Session session, TableSchema table) {
    Expiry expiry = session.backend().expiryOf(table);
    return expiry.settled(expiry.withLeapAsCut(table)).ttlCut() != null;
  }

  private long visibleFrom() {
    return bound.mayHideRows()
        ? table().oldestLiveTime(context.session().backend().expiryNanos())
        : Long.MIN_VALUE;
  }

  CompletableFuture<Effect> effect() {
    if (exact == null) {
      return unambiguousEffect();
    }
    var probes = new TimeProbes(this);
    return new AmbiguousTimes(probes, exact, new JoinedNanoseconds(probes, exactButForConstants))
        .refuse()
        .thenCompose(_ -> unambiguousEffect());
  }

  private CompletableFuture<Effect> unambiguousEffect() {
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
    return cheapestEffect();
  }

  @Override
  public TableSchema table() {
    return bound.table();
  }

  @Override
  public boolean mayMissPartners() {
    return bound.mayMissPartners();
  }

  @Override
  public boolean readsHiddenRows() {
    return ofHiddenRows != null;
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

  /** A table that the block has made or emptied has no expired buckets. */
  @Override
  public @Nullable String notice() {
    Session session = context.session();
    return session.defers(table()) && !session.carries(table())
        ? null
        : new SparedBuckets(this).notice();
  }

  boolean reachesExpiredBuckets() {
    return !ofExpiredBuckets().isEmpty();
  }

  private boolean changesKey() {
    return bound.assigned().stream().anyMatch(column -> column.role() != ColumnRole.FIELD);
  }

  private CompletableFuture<Effect> cheapestEffect() {
    Session session = context.session();
    boolean isPlain = update.returning().isEmpty() && update.others() == null && !changesKey();
    boolean deletesAll = isPlain && update.assignments().isEmpty() && update.where() == null;
    // A copy of a table with a time would lack its views' buckets of expired rows.
    if (deletesAll && session.carries(table()) && !table().hasTime()) {
      return listed()
          .thenApply(effect ->
              effect.followedBy(() -> {
                session.transaction().block().noteEmptied(table());
                return completedFuture(effect);
              }));
    }
    if (isPlain && !session.defers(table())) {
      if (deletesAll) {
        return lockRows().thenCompose(_ -> emptying());
      }
      Correction rule = asRule();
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
    return planOfTimes() instanceof Plan.Scan rows
            && rows.scan().fieldsOfRowFilter().isEmpty()
            && rows.scan().minTime() < rows.scan().maxTime()
        ? List.of(Correction.Where.of(rows.scan()))
        : List.of();
  }

  private Plan planOfTimes() {
    Plan plan = planOf(List.of(bound.valueOf(table().timeColumn())));
    while (plan instanceof Plan.Project project) {
      plan = project.input();
    }
    return plan;
  }

  /** No row before this time meets the statement's condition. */
  private long earliestTime() {
    return table().ttlNanos() != 0 && planOfTimes() instanceof Plan.Scan rows
        ? rows.scan().minTime()
        : Long.MIN_VALUE;
  }

  /** Keeps a DELETE from expired buckets that its subqueries cannot judge. */
  private Correction sparingBuckets(Correction rule) {
    if (!bound.choosesByAbsence() || !rule.deletesRows()) {
      return rule;
    }
    TableSchema table = bound.table();
    // Rows that a shorter TTL or a leap only hides can come back, so they are deleted too.
    Expiry expiry = context.session().backend().expiryOf(table);
    long goneBefore = expiry.goneBefore(ofHiddenRows == null ? table : expiry.withLeapAsCut(table));
    return new Correction.ByRule(
        Correction.Where.of(rule.where().scanOf(table).notBefore(goneBefore)), List.of());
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

    return Edits.rowsOf(
            context.session(), new Plan.Scan(table, ScanPlan.counting(table)), List.of(table))
        .thenApply(rows ->
            Effect.withoutReturning(table, null, rows.getFirst().getFirst().asLong())
                .followedBy(this::tellBlockOfEmptying));
  }

  /** Emptying gives the table a new version, which an open block would take for a conflict. */
  private CompletableFuture<?> tellBlockOfEmptying() {
    Block block = context.session().transaction().block();
    return block.isEmpty()
        ? completedFuture(block)
        : context.session().backend().refreshCatalog().thenRun(() -> block.followEmptying(table()));
  }

  private Plan planOf(List<Expression> outputs) {
    return planOf(new Projection(bound.rows(), outputs));
  }

  Plan planOf(Projection query) {
    return new Staging(limits, context.sendsNewSteps(), ids).start(query);
  }

  Projection filtered(Projection query) {
    return new Staging(limits, context.sendsNewSteps(), ids).filtered(query);
  }

  @Nullable Correction asRule() {
    Correction.ByRule visible = ruleOf(bound);
    if (visible != null && sparesHiddenRows) {
      return Rules.from(visibleFrom(), visible);
    }
    if (visible == null || ofHiddenRows == null) {
      return visible;
    }
    TallowException unread = ofHiddenRows.unreadSubquery();
    if (unread != null && isAboutValues(unread)) {
      return Rules.from(visibleFrom(), visible);
    }
    Correction.ByRule hidden = ruleOf(ofHiddenRows);
    return hidden == null ? null : Rules.joinedAt(visibleFrom(), hidden, visible, table());
  }

  /** Rows that the client cannot see must not fail its statement, so such an error spares them. */
  static boolean isAboutValues(Throwable failure) {
    return Stream.of("21", "22", "23")
        .anyMatch(TallowException.of(failure).code().sqlState()::startsWith);
  }

  private Correction.@Nullable ByRule ruleOf(BoundUpdate query) {
    // A scan must give some column.
    Expression key = query.valueOf(query.table().rowKey().getLast());
    Plan plan =
        planOf(new Projection(query.rows(), Expressions.concat(query.values(), List.of(key))));
    List<Expression> values = new ArrayList<>();
    query.values().forEach(value -> values.add(new Expression.Column(values.size(), value.type())));
    while (plan instanceof Plan.Project project) {
      values.replaceAll(value -> over(project.outputs(), value));
      plan = project.input();
    }
    if (!(plan instanceof Plan.Scan scan
        && scan.scan().output() instanceof ScanPlan.RawRows rows)) {
      return null;
    }
    List<Correction.Assignment> assignments = new ArrayList<>();
    for (Column field : query.assigned()) {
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
    int firstValue = key.size() + compared.size();
    int firstReturned = firstValue + bound.values().size();
    return readRows(Expressions.concat(key, compared))
        .thenCompose(read -> {
          Map<RowKey, Correction.Edit> edits = new LinkedHashMap<>();
          List<List<Constant>> returned = new ArrayList<>();
          for (List<Constant> row : read.rows()) {
            RowKey found = RowKey.of(key, row::get);
            List<Constant> after =
                update.assignments().isEmpty() ? null : row.subList(firstValue, firstReturned);
            // As in PostgreSQL, a row with several partners in a join is changed by one of them.
            if (edits.putIfAbsent(
                        found, Edits.edit(table, found, row.subList(key.size(), firstValue), after))
                    == null
                && found.time() >= read.visibleFrom()) {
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
              new Effect(
                  table,
                  all.withUnreadFrom(read.hasOwedRows() ? null : earliestTime()),
                  (long) returned.size() - all.edits().size(),
                  columns,
                  page));
        });
  }

  private record Read(List<List<Constant>> rows, long visibleFrom, boolean hasOwedRows) {}

  /** Each row has some stored columns, then its new values, and then those of RETURNING. */
  private CompletableFuture<Read> readRows(List<Column> stored) {
    Session session = context.session();
    if (table().owed() == null
        || !table().allRollups().isEmpty()
        || !bound.onlyNamesRows()
        || ofHiddenRows != null
        || sparesHiddenRows
        || session.defers(table())) {
      return readRestorableRows(stored);
    }
    long from = table().oldestLiveTime(session.backend().expiryNanos());
    // Rows that only a backup keeps must not fail the statement, by their values or their number.
    return rowsOf(bound.owedRows(), outputsOf(bound, stored))
        .thenApply(rows -> new Read(rows, from, true))
        .exceptionallyCompose(failure ->
            isAboutValues(failure) || TallowException.of(failure).code() == ErrorCode.LIMIT_EXCEEDED
                ? readRestorableRows(stored)
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Read> readRestorableRows(List<Column> stored) {
    BoundUpdate other = ofHiddenRows;
    if (other == null) {
      long from = visibleFrom();
      return rowsOf(
              sparesHiddenRows ? bound.rows() : bound.restorableRows(), outputsOf(bound, stored))
          .thenApply(rows -> new Read(rows, from, false));
    }
    return rowsOf(bound.rows(), outputsOf(bound, stored))
        .thenCompose(late ->
            chosenByBoth(other, stored)
                .thenApply(early -> {
                  // Taken last, since a row that expired meanwhile may have been missed by a
                  // subquery.
                  long from = visibleFrom();
                  Predicate<List<Constant>> isVisible = row -> keyOf(row).time() >= from;
                  return new Read(
                      Stream.concat(
                              early.stream().filter(isVisible.negate()),
                              late.stream().filter(isVisible))
                          .toList(),
                      from,
                      false);
                }));
  }

  private CompletableFuture<List<List<Constant>>> chosenByBoth(
      BoundUpdate other, List<Column> stored) {
    return rowsOf(bound.restorableRows(), table().rowKey().stream().map(bound::valueOf).toList())
        .thenApply(rows -> rows.stream().map(this::keyOf).collect(Collectors.toSet()))
        .thenCompose(chosen ->
            rowsOf(other.restorableRows(), outputsOf(other, stored))
                .thenApply(
                    rows -> rows.stream().filter(row -> chosen.contains(keyOf(row))).toList()))
        .exceptionallyCompose(failure ->
            isAboutValues(failure)
                ? completedFuture(List.of())
                : CompletableFuture.failedFuture(failure));
  }

  private RowKey keyOf(List<Constant> row) {
    return RowKey.of(table().rowKey(), row::get);
  }

  private static List<Expression> outputsOf(BoundUpdate query, List<Column> stored) {
    List<Expression> outputs = new ArrayList<>(stored.stream().map(query::valueOf).toList());
    outputs.addAll(query.values());
    outputs.addAll(query.returning().values());
    return outputs;
  }

  private CompletableFuture<List<List<Constant>>> rowsOf(Node rows, List<Expression> outputs) {
    return Edits.rowsOf(context.session(), planOf(new Projection(rows, outputs)), tables.named());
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
