package io.tallow.influxql.plan;

import io.tallow.influxql.plan.Calls.Kind;
import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement.Fill;
import io.tallow.influxql.syntax.Statement.Slice;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.TimeRange;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Translates a SELECT for the measurements of one name. */
final class Translator {
  /** Each stream reads its subqueries anew, so their readings could grow exponentially. */
  private static final int MOST_READINGS = 256;

  /** Each is a window of its own, through which all other columns pass. SQL allows as many. */
  private static final int MOST_MOVING_AVERAGES = 400;

  /** Marks the column that numbers a stream's rows of one time. */
  private static final Expr.Ref PLACE = new Expr.Ref("time", Type.INTEGER);

  final ColumnIds ids = new ColumnIds();
  private final String name;
  private final long now;
  private final Iterator<Long> knownStarts;
  private @Nullable Projection firstUnknownStart;
  private int readings;
  private int movingAverages;

  private TimeRange readable = TimeRange.ALL;

  /** The starts are the answers to {@link #unknownStart} in earlier translations. */
  Translator(String name, long now, List<Long> starts) {
    this.name = name;
    this.now = now;
    this.knownStarts = starts.iterator();
  }

  /**
   * Buckets without a start are filled from the first that has a value. If this gives a query for
   * that time, the statement must be translated again with its answer.
   */
  @Nullable Projection unknownStart() {
    return firstUnknownStart;
  }

  /** The statement's rows, sorted by their series and their times. */
  Rows translate(Selection selection) {
    Level outermost = new Level(selection, TimeRange.ALL, selection.tags(), true);
    readable = Stream.readable(selection, outermost.range);
    return outermost.rows();
  }

  /** One SELECT, within the range and with the tags of the query around it. */
  private final class Level {
    private final Selection selection;
    private final TimeRange range;
    private final SortedSet<String> tags = new TreeSet<>(Resolver.BY_NAME);
    private final boolean isOutermost;

    Level(Selection selection, TimeRange outer, Set<String> outerTags, boolean isOutermost) {
      this.selection = selection;
      this.isOutermost = isOutermost;
      range = selection.within(selection.range().intersect(outer), now);
      tags.addAll(selection.tags());
      tags.addAll(outerTags);
    }

    Rows rows() {
      Costs.columns((long) selection.outputs().size() + tags.size());
      Map<Stream, List<Expr.Call>> streams = Stream.allOf(selection);
      List<Rows> parts = new ArrayList<>();
      streams.forEach((stream, calls) -> parts.add(stream(stream, calls)));
      Rows rows =
          switch (parts.size()) {
            case 0 -> read(range, tags, selection.refs(), List.of());
            case 1 -> parts.getFirst();
            default -> joined(parts, List.copyOf(streams.values()));
          };
      List<Expr> open = new ArrayList<>(selection.refs());
      for (Expr.Call call : selection.calls()) {
        boolean isFilled = parts.size() == 1 && Calls.kindOf(call).isFilled();
        if (!isFilled || selection.fill().kind() == Fill.Kind.NUMBER) {
          open.add(call);
        }
      }
      rows = new Filling(ids, selection.fill(), selection.descending()).nulls(rows, open);
      return limited(outputs(someSeries(rows)));
    }

    private Rows stream(Stream stream, List<Expr.Call> calls) {
      TimeRange times = stream.times(range, selection.buckets());
      Buckets buckets = selection.buckets() == null ? null : selection.buckets().within(times);
      Set<Expr.Ref> fields = new LinkedHashSet<>();
      calls.forEach(call -> fields.add(Calls.fieldOf(call)));
      Set<Expr.Ref> shown = new LinkedHashSet<>(selection.refs());
      SortedSet<String> apart = new TreeSet<>(tags);
      for (Expr tag : stream.alone() == null ? List.<Expr>of() : Calls.tagsOf(stream.alone())) {
        shown.add(new Expr.Ref(Calls.fieldOf(tag).name(), Type.TAG));
        apart.add(Calls.fieldOf(tag).name());
      }
      Rows rows = read(times, apart, shown, fields);
      Set<Expr.Call> bases = new LinkedHashSet<>();
      boolean isTransformed = calls.stream().anyMatch(call -> Calls.kindOf(call).transforms());
      if (!stream.isRaw()) {
        calls.forEach(call -> bases.add((Expr.Call) Calls.baseOf(call)));
        rows = reduced(rows, stream, bases, buckets, times);
        if (buckets != null
            && selection.fill().kind() != Fill.Kind.NONE
            && Calls.kindOf(bases.iterator().next()).isFilled()) {
          rows = filled(rows, stream, bases, buckets, times, isTransformed);
        }
      }
      if (!isTransformed) {
        return rows;
      }
      movingAverages += calls.stream().mapToInt(Transformations::movingAveragesIn).sum();
      if (movingAverages > MOST_MOVING_AVERAGES) {
        throw Errors.pastLimit("a statement can have " + MOST_MOVING_AVERAGES + " moving averages");
      }
      long unit = buckets == null ? Timestamps.SECOND : buckets.width();
      rows = new Transformations(ids, stream.descending(), unit).add(rows, calls);
      boolean showsGaps =
          buckets != null
              && selection.fill().kind() != Fill.Kind.NONE
              && calls.stream().anyMatch(call -> Calls.kindOf(call).isFilled());
      return showsGaps ? withValuesOrGaps(rows, calls) : withValues(rows, calls);
    }

    /**
     * A transformation has no empty buckets, and another call only in a series where it has values.
     */
    private Rows withValuesOrGaps(Rows rows, List<Expr.Call> calls) {
      if (calls.stream().map(Calls::fieldOf).distinct().count() == 1) {
        return rows;
      }
      Windowing series = Windowing.along(ids, rows, false);
      List<Expression> shown = new ArrayList<>();
      for (Expr.Call call : calls) {
        Expression value = rows.value(call);
        shown.add(
            Calls.kindOf(call).isFilled() && !Build.isNull(value)
                ? Build.test(
                    Operation.GREATER,
                    series.reduce(Aggregate.Function.COUNT, value, Frame.ALL),
                    Build.integer(0))
                : Build.present(value));
      }
      return series.over(rows).where(Build.any(shown));
    }

    /** The rows of FROM and WHERE. A subquery keeps the series of {@code apart} apart. */
    private Rows read(
        TimeRange times,
        Set<String> apart,
        Collection<Expr.Ref> shown,
        Collection<Expr.Ref> fields) {
      Sources sources = new Sources(ids, selection, tags, shown, fields);
      List<Rows> branches = new ArrayList<>(1);
      Costs.looks(selection.inputs().size());
      for (Input input : selection.inputs()) {
        if (!input.names().contains(name)) {
          continue;
        }
        if (++readings > MOST_READINGS) {
          throw Errors.pastLimit(
              "the statement would read its measurement and subqueries more than "
                  + MOST_READINGS
                  + " times");
        }
        branches.add(
            switch (input) {
              case Measurement measurement -> sources.of(measurement, times.intersect(readable));
              case Selection inner ->
                  sources.of(inner, new Level(inner, times, apart, false).rows());
            });
      }
      return branches.size() == 1
          ? branches.getFirst()
          : Sources.union(ids, branches, new LinkedHashSet<>(Expressions.concat(shown, fields)));
    }

    private Rows reduced(
        Rows rows,
        Stream stream,
        Set<Expr.Call> calls,
        @Nullable Buckets buckets,
        TimeRange times) {
      Expr.Call call = stream.alone();
      Kind kind = call == null ? null : Calls.kindOf(call);
      Expression bucket =
          buckets == null ? Build.instant(stream.start(times)) : buckets.startOf(rows.time());
      Aggregates aggregates = new Aggregates(ids, rows, bucket);
      if (call == null) {
        return withValues(aggregates.plain(calls), calls);
      }
      if (kind == Kind.DISTINCT) {
        return withValues(aggregates.distinct(call, stream.descending()), calls);
      }
      if (kind == Kind.INTEGRAL) {
        return withValues(aggregates.integral(call, buckets), calls);
      }
      if ((kind == Kind.FIRST || kind == Kind.LAST) && selection.refs().isEmpty()) {
        return withValues(aggregates.edge(call), calls);
      }
      Rows picked = new Selectors(ids, rows, bucket).select(call, now);
      boolean keepsTime =
          !Calls.kindOf(call).isFilled() || (buckets == null && selection.keepsRowOf(call));
      return keepsTime ? picked : picked.at(bucket, List.of());
    }

    private Rows withValues(Rows rows, Collection<Expr.Call> calls) {
      List<Expression> values = new ArrayList<>(calls.size());
      calls.forEach(call -> values.add(rows.value(call)));
      // Nearly all groups pass, so the storage nodes would gain nothing by testing them.
      boolean testsHere = isOutermost && rows.node() instanceof Node.Group;
      return (testsHere ? rows.over(new Node.Compute(rows.node(), Map.of())) : rows)
          .where(Build.anyPresent(values));
    }

    private Rows filled(
        Rows groups,
        Stream stream,
        Set<Expr.Call> calls,
        Buckets buckets,
        TimeRange times,
        boolean isTransformed) {
      boolean isOpen = times.first() == Long.MIN_VALUE;
      Rows rows = groups;
      TimeRange span = times;
      if (isOpen) {
        span = new TimeRange(startOf(groups), times.last());
        // An earlier row may arrive between the two readings.
        rows =
            groups.where(
                Build.test(Operation.GREATER_OR_EQUAL, groups.time(), Build.instant(span.first())));
      }
      return new Filling(ids, selection.fill(), stream.descending())
          .buckets(rows, calls, buckets, span, isOpen, isTransformed);
    }

    private long startOf(Rows groups) {
      if (knownStarts.hasNext()) {
        return knownStarts.next();
      }
      if (firstUnknownStart == null) {
        Rows all = new Rows(groups.node(), Map.of(), groups.time(), Map.of(), List.of());
        Grouping one = new Grouping(ids, all, Constant.TRUE);
        Expression first = one.reduce(Aggregate.Function.MIN, groups.time());
        firstUnknownStart = new Projection(one.rows(Map.of(), List.of()).node(), List.of(first));
      }
      return Long.MAX_VALUE;
    }

    /** Where a stream has several rows of one time, they pair off with another's in order. */
    private Rows joined(List<Rows> streams, List<List<Expr.Call>> calls) {
      List<Rows> numbered = new ArrayList<>();
      for (Rows stream : streams) {
        List<Expression> moment = Expressions.concat(stream.series(), List.of(stream.time()));
        Windowing window = new Windowing(ids, moment, stream.ties());
        Expression place =
            stream.ties().isEmpty()
                ? Build.integer(1)
                : window.number(WindowFunction.Kind.ROW_NUMBER);
        Map<Expr, Expression> values = new HashMap<>(Map.of(PLACE, place));
        calls.get(numbered.size()).forEach(call -> values.put(call, stream.value(call)));
        Rows rows = window.over(stream);
        numbered.add(new Rows(rows.node(), rows.tags(), rows.time(), values, List.of()));
      }
      Rows all =
          Sources.union(ids, numbered, Expressions.<Expr>concat(selection.calls(), List.of(PLACE)));
      Grouping groups = new Grouping(ids, all, all.time());
      boolean hasTies = streams.stream().anyMatch(stream -> !stream.ties().isEmpty());
      List<RowOrder> ties =
          hasTies ? List.of(Build.by(groups.key(all.value(PLACE)), false)) : List.of();
      Map<Expr, Expression> values = new HashMap<>();
      for (Expr.Call call : selection.calls()) {
        values.put(call, groups.reduce(Aggregate.Function.MAX, all.value(call)));
      }
      return groups.rows(values, ties);
    }

    /** SLIMIT and SOFFSET count the series that have rows, in ascending order. */
    private Rows someSeries(Rows rows) {
      Slice slice = selection.written().series();
      if (slice.equals(Slice.ALL) || rows.series().isEmpty()) {
        return slice.offset() > 0 ? rows.where(Constant.FALSE) : rows;
      }
      Windowing window = new Windowing(ids, List.of(), Build.by(rows.series(), false));
      Expression place = window.number(WindowFunction.Kind.DENSE_RANK);
      long last = slice.limit() == 0 ? Long.MAX_VALUE : Times.later(slice.offset(), slice.limit());
      return window
          .over(rows)
          .where(Build.test(Operation.GREATER, place, Build.integer(slice.offset())))
          .where(Build.test(Operation.LESS_OR_EQUAL, place, Build.integer(last)));
    }

    private Rows outputs(Rows rows) {
      Scalars scalars = new Scalars(leaf -> withoutNan(leaf, rows.value(leaf)));
      Map<Expr, Expression> values = new HashMap<>();
      for (Selection.Output output : selection.outputs()) {
        values.put(output.value(), Build.bounded(scalars.of(output.value())));
      }
      return rows.with(values);
    }

    /** The deviation of one value has been NaN so that it is not filled. */
    private static Expression withoutNan(Expr leaf, Expression value) {
      return Calls.baseOf(leaf) instanceof Expr.Call base
              && Calls.kindOf(base) == Kind.STDDEV
              && value.type() == ValueType.DOUBLE
          ? Build.onlyIf(Build.test(Operation.NOT_EQUAL, value, Constant.of(Double.NaN)), value)
          : value;
    }

    private Rows limited(Rows rows) {
      Slice slice = selection.written().rows();
      boolean descending = selection.descending();
      if (slice.equals(Slice.ALL) && !isOutermost) {
        return rows;
      }
      // Raw rows of one time may come in any order, which spares reading their tags.
      boolean needsTies =
          !slice.equals(Slice.ALL)
              || !selection.calls().isEmpty()
              || selection.refs().stream().anyMatch(ref -> ref.type() == Type.TAG);
      return rows.first(
          Build.by(rows.series(), descending),
          needsTies ? rows.order(descending) : List.of(Build.by(rows.time(), descending)),
          slice.offset(),
          slice.limit() == 0 ? Node.NO_LIMIT : slice.limit());
    }
  }
}
