package io.tallow.influxql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement;
import io.tallow.model.ColumnUse;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.Refiltering;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.template.Planned;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The finished plan of a SELECT with one scan. Another WHERE changes only its scan and its range.
 */
final class KeptSelect {
  private static final int MOST_PARTS = 1000;

  private final Selection selection;
  private final Translation first;
  private final Plan.Scan scan;
  private final Stream stream;
  private final Node.Table table;

  /** What the scan tests besides WHERE, such as that a row has a value. */
  private final List<Expression> otherTests;

  private final boolean isTimeConstant;
  private final TimeRange firstTimes;
  private final @Nullable Buckets firstBuckets;

  private KeptSelect(
      Selection selection, Projection query, Translation first, Plan.Scan scan, long now) {
    this.selection = selection;
    this.first = first;
    this.scan = scan;
    stream = Stream.allOf(selection).keySet().stream().findFirst().orElse(Stream.RAW);
    Node rows = query.input();
    while (Nodes.tableOf(rows) == null) {
      rows = Nodes.inputs(rows).getFirst();
    }
    table = requireNonNull(Nodes.tableOf(rows));
    TimeRange range = selection.within(selection.range(), now);
    firstTimes = stream.times(range, selection.buckets());
    firstBuckets = bucketsWithin(firstTimes);
    List<Expression> all = Nodes.conditionsOf(rows);
    otherTests = all.subList(tests(range, selection.condition()).size(), all.size());
    isTimeConstant = query.outputs().get(selection.tags().size()) instanceof Constant;
  }

  /** Returns null if the plan cannot be kept. It must be of one measurement. */
  static @Nullable KeptSelect of(
      Selection selection, Projection query, Translation translation, long now) {
    Plan.Scan scan = Refiltering.scanOf(translation.planned().plan());
    boolean readsClock =
        selection.calls().stream().anyMatch(KeptSelect::samples)
            || selection.written().dimensions().stream().anyMatch(KeptSelect::hasInnerCall);
    int parts = query.outputs().stream().mapToInt(each -> Expressions.parts(each).size()).sum();
    return scan == null || readsClock || parts > MOST_PARTS
        ? null
        : new KeptSelect(selection, query, translation, scan, now);
  }

  private static boolean samples(Expr.Call call) {
    return Calls.baseOf(call) instanceof Expr.Call base && Calls.kindOf(base) == Calls.Kind.SAMPLE;
  }

  private static boolean hasInnerCall(Expr expr) {
    return expr.operands().stream()
        .anyMatch(each -> each instanceof Expr.Call || hasInnerCall(each));
  }

  /** About how much memory it takes. It may be the last to hold its version of the table. */
  long bytes() {
    return 4096
        + selection.outputs().stream()
            .mapToLong(output -> 2L * output.name().length() + bytesOf(output.value()))
            .sum()
        + 2 * bytesOf(selection.written())
        + 128L * selection.tags().size()
        + 512L * selection.outputs().size()
        + 96L * scan.table().columns().size();
  }

  private static long bytesOf(Statement.Select select) {
    List<Expr> all = new ArrayList<>(select.dimensions());
    select.fields().forEach(field -> all.add(field.value()));
    if (select.condition() != null) {
      all.add(select.condition());
    }
    return all.stream().mapToLong(KeptSelect::bytesOf).sum();
  }

  /** With what it is translated into. */
  private static long bytesOf(Expr expr) {
    long own =
        switch (expr) {
          case Expr.Ref ref -> 2L * ref.name().length();
          case Expr.Regex regex -> 32L * regex.source().length();
          case Expr.Literal(Constant value) when value.type() == ValueType.TEXT ->
              2L * value.asText().length();
          default -> 0;
        };
    return 128 + own + expr.operands().stream().mapToLong(KeptSelect::bytesOf).sum();
  }

  /** Returns null if this condition, or this version of the table, needs another plan. */
  @SuppressWarnings("ReferenceEquality") // A gateway holds each version once.
  @Nullable Translation with(@Nullable Expr condition, Measurement measurement, long now) {
    if (measurement.schema() != scan.table() || measurement.regions() != table.regions()) {
      return null;
    }
    Times.Split where = new Times(now, selection.written().zone()).split(condition);
    TimeRange range = selection.within(where.range(), now);
    TimeRange times = stream.times(range, selection.buckets());
    if ((times.first() == Long.MIN_VALUE) != (firstTimes.first() == Long.MIN_VALUE)
        || !Objects.equals(bucketsWithin(times), firstBuckets)) {
      return null;
    }
    Set<String> names = new HashSet<>();
    Expr rest = where.rest() == null ? null : measurement.typed(where.rest(), names::add);
    Plan.Scan own =
        Refiltering.apply(scan, table, Expressions.concat(tests(range, rest), otherTests));
    if (own == null) {
      return null;
    }
    Planned planned = first.planned();
    Plan plan = Refiltering.withScan(planned.plan(), _ -> own, _ -> times);
    if (isTimeConstant) {
      List<Expression> outputs = new ArrayList<>(Expressions.positions(plan.types()));
      outputs.set(selection.tags().size(), Build.instant(stream.start(times)));
      plan = new Plan.Project(plan, outputs);
    }
    ColumnUse use =
        planned.use() == null ? null : planned.use().plusNames(ColumnUse.ofNames(names));
    return new Translation(new Planned(plan, planned.columns(), use), first.shape());
  }

  private @Nullable Buckets bucketsWithin(TimeRange times) {
    return selection.buckets() == null ? null : selection.buckets().within(times);
  }

  private List<Expression> tests(TimeRange range, @Nullable Expr condition) {
    TimeRange read =
        stream.times(range, selection.buckets()).intersect(Stream.readable(selection, range));
    return Nodes.conditionsOf(
        new Measurement.Reading(table, new ColumnsByName(table.schema())).where(read, condition));
  }
}
