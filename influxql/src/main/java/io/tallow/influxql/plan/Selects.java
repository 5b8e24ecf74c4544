package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement;
import io.tallow.influxql.syntax.Statement.Select;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.rewrite.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans a SELECT as the rows of one measurement's name after another. */
final class Selects {
  private final Selection selection;
  private final Scope scope;

  /** The steps of the latest plan that was made whole. */
  private @Nullable Projection latest;

  private Selects(Selection selection, Scope scope) {
    this.selection = selection;
    this.scope = scope;
  }

  static Translation translate(Select select, FoundMeasurements measurements, KeptSelects kept) {
    long now = measurements.scope().now();
    Measurement only = onlyTableOf(select, measurements);
    var key =
        only == null ? null : new KeptSelects.Key(only.schema().id(), select.withoutCondition());
    KeptSelect earlier = key == null ? null : kept.find(key);
    Translation known =
        earlier == null || only == null ? null : earlier.with(select.condition(), only, now);
    if (known != null) {
      return known;
    }
    Resolver resolver = new Resolver(measurements);
    Selection selection = resolver.resolve(select);
    Selects selects = new Selects(selection, measurements.scope());
    Translation translation = new Translation(selects.plan(), resolver.use(), selects.shape());
    if (key != null && selects.latest != null) {
      KeptSelect plan = KeptSelect.of(selection, selects.latest, translation, now);
      if (plan != null) {
        kept.keep(key, plan);
      }
    }
    return translation;
  }

  private static @Nullable Measurement onlyTableOf(Select select, FoundMeasurements measurements) {
    if (select.sources().size() > 1
        || !(select.sources().getFirst() instanceof Statement.Measurements named)
        || named.name() instanceof Expr.Regex) {
      return null;
    }
    List<Measurement> found = measurements.of(named);
    return found.isEmpty() ? null : found.getFirst();
  }

  private boolean isNameInRows() {
    return selection.names().size() != 1;
  }

  private Shape shape() {
    List<String> columns = new ArrayList<>(List.of("time"));
    for (Statement.Field field : selection.written().fields()) {
      if (SelectList.isTime(field) && field.alias() != null) {
        columns.set(0, field.alias());
      }
    }
    selection.outputs().forEach(output -> columns.add(output.name()));
    return new Shape(
        isNameInRows() ? null : selection.names().getFirst(),
        isNameInRows(),
        List.copyOf(selection.tags()),
        columns,
        selection.written().zone());
  }

  private Plan plan() {
    if (!isNameInRows()) {
      return plan(selection.names().getFirst(), List.of());
    }
    Costs.parts(selection.names().size());
    List<Supplier<Plan>> parts = new ArrayList<>();
    selection.names().forEach(name -> parts.add(() -> plan(name, List.of())));
    return new Plan.Concatenate(types(), selection.descending() ? parts.reversed() : parts);
  }

  private List<ValueType> types() {
    List<ValueType> types = new ArrayList<>();
    while (types.size() < (isNameInRows() ? 1 : 0) + selection.tags().size()) {
      types.add(ValueType.TEXT);
    }
    types.add(ValueType.TIMESTAMP);
    selection.outputs().forEach(output -> types.add(Build.typeOf(output.type())));
    return types;
  }

  private Plan plan(String name, List<Long> starts) {
    Translator translator = new Translator(name, scope.now(), starts);
    Rows rows = translator.translate(selection);
    Staging staging = new Staging(scope.limits(), true, translator.ids);
    Projection start = translator.unknownStart();
    if (start != null) {
      Plan first = planned(staging, start);
      return new Plan.Staged(
          first,
          types(),
          found -> plan(name, Expressions.concat(starts, List.of(timeIn(found)))),
          () -> first);
    }
    List<Expression> outputs = new ArrayList<>();
    if (isNameInRows()) {
      outputs.add(Constant.of(name));
    }
    outputs.addAll(rows.tags().values());
    outputs.add(rows.time());
    selection.outputs().forEach(output -> outputs.add(rows.value(output.value())));
    latest = new Projection(rows.node(), outputs);
    return planned(staging, latest);
  }

  /** Without subqueries the steps are already as the rewrites would leave them. */
  private Plan planned(Staging staging, Projection query) {
    return selection.inputs().stream().anyMatch(Selection.class::isInstance)
        ? staging.start(query)
        : staging.planRewritten(query);
  }

  private static long timeIn(Page oneValue) {
    Constant time = Constant.at(ValueType.TIMESTAMP, oneValue.column(0), 0);
    return time.hasValue() ? time.asLong() : Long.MAX_VALUE;
  }
}
