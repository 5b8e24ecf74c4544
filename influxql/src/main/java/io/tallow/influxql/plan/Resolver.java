package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement;
import io.tallow.influxql.syntax.Statement.Fill;
import io.tallow.influxql.syntax.Statement.Select;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.ColumnUse;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueOrder;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks a SELECT and its subqueries against one version of each table. */
final class Resolver {
  /** Names are listed in the order of their bytes. */
  static final Comparator<String> BY_NAME = ValueOrder::compare;

  private final FoundMeasurements measurements;
  private final Set<String> namesUsed = new HashSet<>();
  private boolean usesAllColumns;

  Resolver(FoundMeasurements measurements) {
    this.measurements = measurements;
  }

  Selection resolve(Select select) {
    return resolve(select, null, Boolean.TRUE.equals(select.descending()), false);
  }

  /** The columns on which the answer rests. Those that no table has yet count too (S6). */
  @Nullable ColumnUse use() {
    return usesAllColumns ? null : ColumnUse.ofNames(namesUsed);
  }

  private Selection resolve(
      Select select, @Nullable Buckets outer, boolean descending, boolean isInner) {
    if (select.descending() != null && select.descending() != descending) {
      throw Errors.invalid("subqueries must be ordered in the same direction as the query itself");
    }
    Times times = new Times(measurements.scope().now(), select.zone());
    Buckets own = bucketsOf(select, times);
    Buckets buckets =
        own != null || outer == null
            ? own
            : new Buckets(outer.width(), outer.offset(), times.zone());
    List<Input> inputs = new ArrayList<>();
    for (Statement.Source source : select.sources()) {
      switch (source) {
        case Select inner -> inputs.add(resolve(inner, buckets, descending, true));
        case Statement.Measurements named -> inputs.addAll(measurements.of(named));
      }
    }
    Costs.parts(inputs.size());
    Columns columns = new Columns(inputs);
    SortedSet<String> tags = columns.groupedBy(select.dimensions());
    SelectList list = new SelectList(columns::ungrouped, buckets != null, own != null);
    if (select.fields().stream().allMatch(SelectList::isTime)) {
      throw Errors.invalid("at least 1 non-time field must be queried");
    }
    for (Statement.Field field : select.fields()) {
      if (!SelectList.isTime(field)) {
        list.add(field, columns::resolve);
      }
    }
    if (columns.hasMissed(Conditions.NAME)) {
      throw Errors.unsupported("_name outside WHERE");
    }
    List<Selection.Output> outputs = list.outputs();
    if (list.calls.isEmpty() && !outputs.isEmpty()) {
      checkRaw(select.fill(), own);
    }
    Times.Split where = times.split(select.condition());
    Expr condition = where.rest() == null ? null : columns.resolve(where.rest());
    SortedSet<String> names = new TreeSet<>(BY_NAME);
    inputs.forEach(input -> names.addAll(input.names()));
    if (condition != null && names.isEmpty()) {
      // No table will check it.
      var _ = new Conditions(ref -> Constant.nullOf(Build.typeOf(ref.type())), null).of(condition);
    }
    return new Selection(
        select,
        outputs,
        Selection.byName(outputs),
        List.copyOf(list.calls),
        List.copyOf(list.refs),
        inputs,
        names,
        where.range(),
        condition,
        buckets,
        tags,
        isInner && select.fill().equals(Fill.NULL) ? Fill.NONE : select.fill(),
        descending);
  }

  private static void checkRaw(Fill fill, @Nullable Buckets buckets) {
    if (buckets != null) {
      throw Errors.invalid("GROUP BY requires at least one aggregate function");
    }
    if (fill.kind() == Fill.Kind.NONE || fill.kind() == Fill.Kind.LINEAR) {
      throw Errors.invalid("fill(none) and fill(linear) must be used with a function");
    }
  }

  private static @Nullable Buckets bucketsOf(Select select, Times times) {
    Buckets buckets = null;
    for (Expr dimension : select.dimensions()) {
      if (!(dimension instanceof Expr.Call call)) {
        continue;
      }
      if (!call.name().equals("time") || buckets != null) {
        throw Errors.invalid("GROUP BY takes tags and one call of time()");
      }
      Calls.requireArguments(call, 1, 2);
      Expr width = call.arguments().getFirst();
      if (!(width instanceof Expr.Duration || width instanceof Expr.Binary)) {
        throw Errors.invalid("time dimension must have duration argument");
      }
      long nanos = times.nanos(width);
      long offset = call.arguments().size() == 1 ? 0 : times.nanos(call.arguments().getLast());
      buckets = nanos <= 0 ? null : new Buckets(nanos, Math.floorMod(offset, nanos), times.zone());
    }
    return buckets;
  }

  /** The columns of all that one FROM names. */
  private final class Columns {
    private final List<Input> inputs;
    private final Map<String, Type> fields = new HashMap<>();
    private final SortedSet<String> tags = new TreeSet<>(BY_NAME);
    private final SortedSet<String> grouped = new TreeSet<>(BY_NAME);
    private final Map<String, Type> types = new HashMap<>();
    private @Nullable List<Expr.Ref> ungrouped;
    private boolean isListed;
    private boolean groupsByPattern;

    Columns(List<Input> inputs) {
      this.inputs = inputs;
    }

    Expr resolve(Expr expr) {
      Costs.parts(1);
      if (!(expr instanceof Expr.Ref ref)) {
        return expr.mapOperands(this::resolve);
      }
      namesUsed.add(ref.name());
      return ref.resolved(types.computeIfAbsent(ref.name(), this::typeOf));
    }

    private Type typeOf(String name) {
      Type type = Type.ANY;
      for (Input input : inputs) {
        type = type.or(input.typeOf(name));
      }
      if (type == Type.ANY) {
        inputs.forEach(input -> input.checkUnknown(name));
      }
      return type;
    }

    /** Whether this name has been resolved, and no input has it. */
    boolean hasMissed(String name) {
      return types.get(name) == Type.ANY;
    }

    SortedSet<String> groupedBy(List<Expr> dimensions) {
      Costs.parts(dimensions.size());
      for (Expr dimension : new LinkedHashSet<>(dimensions)) {
        switch (dimension) {
          case Expr.Call _ -> {}
          case Expr.Ref ref when ref.isTime() ->
              throw Errors.invalid("time() is a function and expects at least one argument");
          case Expr.Ref ref -> {
            var _ = typeOf(ref.name());
            grouped.add(ref.name());
          }
          case Expr.Wildcard _, Expr.Regex _ -> {
            list();
            Costs.looks(1 + 8L * tags.size());
            groupsByPattern = true;
            grouped.addAll(
                dimension instanceof Expr.Regex regex ? Regexes.among(tags, regex) : tags);
          }
          default -> throw Errors.invalid("only time and tag dimensions allowed");
        }
      }
      Costs.columns(grouped.size());
      namesUsed.addAll(grouped);
      return grouped;
    }

    /** The fields, and the tags that do not name the series. */
    List<Expr.Ref> ungrouped() {
      if (ungrouped == null) {
        list();
        Costs.parts(2L * (fields.size() + tags.size()));
        List<Expr.Ref> all = new ArrayList<>();
        fields.forEach((name, type) -> all.add(new Expr.Ref(name, type)));
        if (!groupsByPattern && !fields.isEmpty()) {
          tags.stream()
              .filter(tag -> !grouped.contains(tag))
              .forEach(tag -> all.add(new Expr.Ref(tag, Type.TAG)));
        }
        all.sort(Comparator.comparing(Expr.Ref::name, BY_NAME).thenComparing(Expr.Ref::type));
        ungrouped = all;
      }
      return ungrouped;
    }

    private void list() {
      if (!isListed) {
        for (Input input : inputs) {
          int before = fields.size() + tags.size();
          input.addColumns(fields, tags);
          Costs.parts((long) fields.size() + tags.size() - before);
        }
        isListed = true;
        usesAllColumns = true;
      }
    }
  }
}
