package io.tallow.sql.bind;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.sql.api.Backend;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.From;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE or a DELETE, as the query that finds its rows.
 *
 * @param source the step of that query that reads the table
 * @param assigned the columns that it sets, to the {@code values}
 * @param returning over the rows as they will be
 * @param unreadSubquery why a subquery that is not correlated could not be replaced by its values
 * @param otherReads the tables that its subqueries and joins read
 * @param choosesByAbsence see {@link ExpiringSubqueries}
 * @param mayMissPartners whether what it does to a row can depend on rows that have expired
 * @param onlyNamesRows whether an expired partner can at most make it leave a row out
 * @param mayHideRows whether its table may have restorable rows. All its readings go by this
 *     answer.
 */
public record BoundUpdate(
    TableSchema table,
    Node rows,
    Node.Table source,
    List<Column> assigned,
    List<Expression> values,
    Relation returning,
    @Nullable TallowException unreadSubquery,
    List<TableSchema> otherReads,
    boolean choosesByAbsence,
    boolean mayMissPartners,
    boolean onlyNamesRows,
    boolean mayHideRows) {

  public static BoundUpdate bind(
      Context context, Tables tables, ColumnIds ids, Modification.Update update) {
    return bind(context, tables, ids, update, false);
  }

  /**
   * The statement as it would be if more times were matched to the nanosecond. Its subqueries are
   * left to run with its rows, which few statements need.
   */
  public static BoundUpdate bindStricter(
      Context context,
      Tables tables,
      ColumnIds ids,
      Modification.Update update,
      TimeMatching matching) {
    return bind(context.matching(matching), tables, ids, update, false);
  }

  /** With {@code readsHiddenRows}, its subqueries and joins also read the restorable rows. */
  public static BoundUpdate bind(
      Context context,
      Tables tables,
      ColumnIds ids,
      Modification.Update update,
      boolean readsHiddenRows) {
    TableSchema table = tables.stored(update.table(), Backend.Access.ADMIN);
    List<Column> assigned = assignedBy(table, update.assignments(), !table.hasTime());
    Relation found = QueryBinder.bind(context, tables, ids, queryOf(update));
    if (context.draws() > 0) {
      throw Errors.unsupported("random() in " + update.command());
    }
    if (found.node() instanceof Node.Window) {
      throw Errors.windowing("window functions are not allowed in " + update.command());
    }
    int width = table.visibleColumns().size();
    Node.Table source = sourceOf(found.node(), found.values().getFirst());
    Binder binder = new Binder(context, Relation.oneRow(), "UPDATE");
    List<Expression> values = new ArrayList<>();
    Map<Expression, Expression> changed = new HashMap<>();
    for (Column field : assigned) {
      Syntax written = update.assignments().get(values.size()).value();
      // These take their type from the column.
      boolean isOpen = isBoundApart(written) || written instanceof Syntax.Numeral;
      values.add(
          DeclaredValues.replacing(
              table,
              field,
              Targets.assign(
                  binder,
                  isOpen ? written : found.columns().get(width + values.size()).syntax(),
                  field)));
      changed.put(source.column(field), values.getLast());
    }
    int first = width + values.size();
    List<Expression> returned =
        found.values().stream().skip(first).map(each -> replace(each, changed)).toList();
    List<String> names = found.names().subList(first, found.names().size());
    var subqueries =
        new EarlySubqueries(new Scope(context, tables, ids, null, Relation.oneRow(), null));
    Node rows =
        readsHiddenRows
            ? Nodes.upwards(
                found.node(),
                node ->
                    node instanceof Node.Table other && !other.equals(source)
                        ? withHiddenRows(other)
                        : node)
            : found.node();
    Projection whole =
        OrderedLimits.added(new Projection(rows, Expressions.concat(values, returned)), ids);
    Projection plain =
        context.matching() == TimeMatching.MICROSECONDS ? subqueries.putInto(whole) : whole;
    List<Expression> all = plain.outputs();
    var expiring = new ExpiringSubqueries(found.node(), source);
    boolean byAbsence = expiring.mayChooseByAbsence();
    return new BoundUpdate(
        table,
        plain.input(),
        source,
        assigned,
        all.subList(0, values.size()),
        Relation.of(plain.input(), names, all.subList(values.size(), all.size())),
        subqueries.failure(),
        otherReadsIn(found.node(), source),
        !table.allRollups().isEmpty() && byAbsence,
        byAbsence || expiring.usesResult(values) || !otherReadsIn(plain.input(), source).isEmpty(),
        !byAbsence && !expiring.usesResult(values),
        context.session().backend().mayHideRows(table));
  }

  private static Node withHiddenRows(Node.Table table) {
    return table.schema().ttlNanos() == 0
        ? table
        : new Node.Table(table.schema().withHiddenRows(), table.regions(), table.firstId());
  }

  /** Rows that a shorter TTL or a leap hides are changed too, since they can come back. */
  public Node restorableRows() {
    return mayHideRows
        ? Nodes.upwards(rows, node -> node.equals(source) ? withHiddenRows(source) : node)
        : rows;
  }

  /** Also has the rows that a running backup keeps, since a restore can show them. */
  public Node owedRows() {
    var owed = new Node.Table(source.schema().withOwedRows(), source.regions(), source.firstId());
    return Nodes.upwards(rows, node -> node.equals(source) ? owed : node);
  }

  private static List<TableSchema> otherReadsIn(Node rows, Node.Table source) {
    List<TableSchema> found = new ArrayList<>();
    var _ =
        Nodes.any(
            rows,
            node -> {
              if (node instanceof Node.Table other && !other.equals(source)) {
                found.add(other.schema());
              }
              return false;
            });
    return found;
  }

  static List<Column> assignedBy(
      TableSchema table, List<Modification.Assignment> assignments, boolean mayChangeKey) {
    Set<Column> fields = new LinkedHashSet<>();
    for (Modification.Assignment each : assignments) {
      Column column = Targets.named(table, each.column());
      if (column.equals(table.serialColumn())) {
        throw Errors.unsupported("updating a serial column");
      }
      if (column.role() != ColumnRole.FIELD && !mayChangeKey) {
        throw new TallowException(
            ErrorCode.NOT_SUPPORTED,
            "column "
                + each.column()
                + " is part of the key and cannot be updated; insert the rows under the new key, and delete the old ones");
      }
      if (!fields.add(column)) {
        throw Errors.syntax("multiple assignments to same column " + each.column());
      }
    }
    return List.copyOf(fields);
  }

  private static boolean isBoundApart(Syntax value) {
    return value instanceof Syntax.Parameter || value.equals(Syntax.useDefault());
  }

  private static Query queryOf(Modification.Update update) {
    Name alias = update.alias();
    From from = new From.Table(update.table(), true);
    from = alias == null ? from : new From.Aliased(from, alias, List.of());
    from = update.others() == null ? from : From.Join.cross(from, update.others());
    List<Body.Item> items = new ArrayList<>();
    items.add(
        new Body.Item(
            new Syntax.Star(new TableName(null, alias == null ? update.table().name() : alias)),
            null));
    for (Modification.Assignment each : update.assignments()) {
      items.add(
          new Body.Item(isBoundApart(each.value()) ? Syntax.Untyped.NULL : each.value(), null));
    }
    items.addAll(update.returning());
    var select =
        new Body.Select(false, List.of(), items, from, update.where(), List.of(), null, Map.of());
    return new Query(update.with(), select, List.of(), null, false, null);
  }

  private static Expression replace(Expression expression, Map<Expression, Expression> columns) {
    return expression instanceof Expression.Column
        ? columns.getOrDefault(expression, expression)
        : expression.mapChildren(child -> replace(child, columns));
  }

  /** Finds the step that reads the table of which a value is a column. */
  static Node.Table sourceOf(Node rows, Expression value) {
    Expression.Column column = Expressions.columns(List.of(value)).iterator().next();
    List<Node.Table> found = new ArrayList<>();
    if (!Nodes.any(
        rows,
        node ->
            node instanceof Node.Table table
                && table.columns().contains(column)
                && found.add(table))) {
      throw Errors.unsupported("locking or changing the rows of anything but a table");
    }
    return found.getFirst();
  }

  /** The columns of the table's key, with the types that they were declared with. */
  public List<Expression> shownKey() {
    return table.key().stream().map(this::shown).toList();
  }

  public Expression shown(Column column) {
    return DeclaredValues.shown(table, column, source::column);
  }

  /** The values that tell the table's rows apart, also if it has no key. */
  public List<Expression> identity() {
    return table.rowKey().stream().map(this::shown).toList();
  }

  /** The identity of each row that it changes, with the new values. */
  public Projection changes() {
    return new Projection(rows, Expressions.concat(identity(), values));
  }

  /** A column as it is stored, which may be one that users do not see. */
  public Expression valueOf(Column column) {
    return source.column(column);
  }
}
