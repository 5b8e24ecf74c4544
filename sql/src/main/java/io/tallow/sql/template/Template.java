package io.tallow.sql.template;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ColumnUse;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.SqlLimits;
import io.tallow.sql.bind.Conditions;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.QueryBinder;
import io.tallow.sql.bind.Relation;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.rewrite.Staging;
import io.tallow.sql.syntax.NamesUsed;
import io.tallow.sql.syntax.Query;
import io.tallow.sql.syntax.QueryText;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A bound query whose {@link Conditions} are open. Any thread may plan from it. */
final class Template {
  private final SqlLimits limits;
  private final Context.Traits traits;
  private final List<Argument> arguments;
  private final List<String> pieces;
  private final boolean[] free;
  private final List<Source> sources = new ArrayList<>();
  private final Conditions conditions;
  private final Projection query;
  private final ColumnIds ids;
  private final List<ResultColumn> columns;
  private final @Nullable ColumnUse use;
  private final @Nullable KeptPlan kept;
  private final boolean isReusable;
  private final long bytes;

  /** Binds a query that has been parsed. */
  Template(SqlLimits limits, Context context, Tables tables, Query parsed) {
    Query.Written written = requireNonNull(parsed.written());
    this.limits = limits;
    traits = context.traits();
    arguments = context.arguments();
    pieces = written.text().pieces();
    conditions = context.keepConditionsOpen();
    ids = new ColumnIds();
    Relation result = QueryBinder.bind(context, tables, ids, parsed);
    query = result.projection();
    columns = result.resultColumns();
    Set<String> names = tables.areAllStored() ? NamesUsed.namesIn(parsed) : null;
    use = names == null ? null : ColumnUse.ofNames(names);
    isReusable =
        conditions.allowReuse(query.input(), arguments)
            && context.exactEnds().isEmpty()
            && context.lookups().stream().noneMatch(each -> each.found() instanceof Tables.Listed);
    free =
        isReusable ? conditions.free(parsed, requireNonNull(written.literals())) : new boolean[0];
    Set<String> inAnyCase = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    inAnyCase.addAll(names == null ? Set.of() : names);
    context
        .lookups()
        .forEach(each -> sources.add(new Source(each, names == null ? null : inAnyCase)));
    kept = isReusable ? KeptPlan.of(query, conditions, staging()) : null;
    bytes = bytesOf(context, written.text());
  }

  private long bytesOf(Context context, QueryText text) {
    long total = context.bytesBound() + 8L * text.sql().length() + 256L * (8 + columns.size());
    for (Argument argument : arguments) {
      total += 64 + 2L * Objects.requireNonNullElse(argument.text(), "").length();
    }
    for (Source source : sources) {
      // It may be the last to hold a version, though not the columns that later versions share.
      total +=
          8L * Source.REMEMBERED
              + switch (source.first()) {
                case Tables.Stored table -> 8L * table.schema().columns().size();
                case Tables.Viewed view -> 32L * view.view().query().length();
                default -> 0L;
              };
    }
    return total;
  }

  boolean isReusable() {
    return isReusable;
  }

  /** About how much memory it takes. */
  long bytes() {
    return bytes;
  }

  /** The plan of the statement from which it was made. */
  Planned first(Context context) {
    return new Planned(
        kept == null
            ? staging().start(filled(Conditions::unmarked, table -> table, context))
            : kept.plan(),
        columns,
        use);
  }

  /** Plans another text of the same shape, or returns null if that needs another template. */
  @Nullable Planned plan(Context context, Tables tables, QueryText text) {
    if (!traits.equals(context.traits()) || !reads(text) || !takes(context.arguments())) {
      return null;
    }
    List<Tables.Found> found = new ArrayList<>(sources.size());
    for (Source source : sources) {
      Tables.Found now = source.find(tables);
      if (now == null) {
        return null;
      }
      found.add(now);
      // Two names of one table, such as t and north.t, may name two tables for another tenant.
      if (source.first() instanceof Tables.Stored old
          && successor(old.schema(), found).schema().id() != ((Tables.Stored) now).schema().id()) {
        return null;
      }
    }
    List<List<Expression>> values = conditions.bindAgain(context, tables, text.pieces());
    if (!context.exactEnds().isEmpty()) {
      return null;
    }
    Plan plan = kept == null ? null : kept.over(successor(kept.scan().table(), found), values);
    if (plan == null) {
      UnaryOperator<Node.Table> present =
          old -> {
            Tables.Stored now = successor(old.schema(), found);
            return new Node.Table(now.schema(), now.regions(), old.firstId());
          };
      plan =
          staging()
              .start(
                  filled(
                      marked ->
                          Conditions.filled(
                              marked, marker -> values.get(Conditions.indexOf(marker))),
                      present,
                      context));
    }
    return new Planned(plan, columns, use);
  }

  /** Whether a text of its shape differs only in the literals of conditions. */
  boolean reads(QueryText text) {
    List<String> otherPieces = text.pieces();
    if (otherPieces.size() != free.length) {
      return false;
    }
    for (int piece = 0; piece < free.length; piece++) {
      if (!free[piece] && !pieces.get(piece).equals(otherPieces.get(piece))) {
        return false;
      }
    }
    return true;
  }

  private boolean takes(List<Argument> otherArguments) {
    if (otherArguments.size() != arguments.size()) {
      return false;
    }
    for (int index = 0; index < arguments.size(); index++) {
      Argument own = arguments.get(index);
      Argument other = otherArguments.get(index);
      if (own.type() != other.type()
          || (conditions.argumentsOutside().contains(index) && !own.equals(other))) {
        return false;
      }
    }
    return true;
  }

  private Tables.Stored successor(TableSchema old, List<Tables.Found> found) {
    int source = 0;
    while (!(sources.get(source).first() instanceof Tables.Stored table)
        || table.schema().id() != old.id()) {
      source++;
    }
    return (Tables.Stored) found.get(source);
  }

  private Projection filled(
      UnaryOperator<List<Expression>> filling, UnaryOperator<Node.Table> tables, Context context) {
    return query.over(
        Nodes.upwards(
            query.input(),
            step ->
                step instanceof Node.Table table
                    ? tables.apply(table)
                    : conditions.fill(step, filling, context.startTime())));
  }

  private Staging staging() {
    return new Staging(limits, traits.sendsNewSteps(), ids.copy());
  }
}
