package io.tallow.sql.plan;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.HiddenTimes.Effect;
import io.tallow.sql.plan.HiddenTimes.Lookup;
import io.tallow.sql.plan.Node.Edge;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the range of time-weighted aggregates from their input, as it was bound.
 *
 * <p>A condition on the time must never just hide samples, since the values next to them would be
 * held in their place. So the time is followed down to its table, and each condition on that way
 * that reads it either gives a {@link Bound} or is refused. {@link HiddenTimes} judges the tests in
 * joined rows and in the aggregates' values.
 */
final class WeighedRange {
  /** What lies between a condition and the aggregate. Each is further than the one before. */
  enum Depth {
    /** Only steps that the condition could as well stand above. */
    OPEN,
    /** An outer join or a union. */
    INSIDE,
    /** A limit or a window. More rows would change its result, so the condition stays in force. */
    LIMITED,
    /** Groups, which have other times than their rows. The condition only ends the last value. */
    GROUPED;

    Depth atLeast(Depth other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** An edge of the aggregate's own time, and the condition that states it. */
  record Bound(Edge edge, Expression condition, Depth depth) {}

  /** Turns an edge of some value into one of the aggregate's time, or null if there is none. */
  interface Reading {
    @Nullable Edge ofTime(Edge edge);
  }

  private static final Set<Operation> SHIFTS =
      Set.of(
          Operation.ADD, Operation.SHIFT, Operation.CAST, Operation.TO_LOCAL, Operation.FROM_LOCAL);

  private final Node rows;
  private final Set<Column> used;
  private final Map<Expression, Reading> readings = new LinkedHashMap<>();

  /** The columns that the time is made of, or is joined to. */
  private final Set<Column> times = new HashSet<>();

  private final Map<Expression, Expression> aliases = new HashMap<>();

  /** The conditions that make a table's time equal to the samples', each with that time. */
  private final Map<Expression, Column> links = new LinkedHashMap<>();

  private final Map<Expression, Depth> conditions = new LinkedHashMap<>();

  /** What is joined to the rows, each with whether it is a scalar subquery. */
  private final IdentityHashMap<Node, Boolean> partners = new IdentityHashMap<>();

  private final List<Lookup> lookups = new ArrayList<>();
  private final IdentityHashMap<Lookup, Effect> effects = new IdentityHashMap<>();
  private final List<WeighedRange> ofBranches = new ArrayList<>();
  private final List<Node.Top> limits = new ArrayList<>();

  /** The sides of the inner joins that no limit, window or group parts from the aggregate. */
  private final List<Node> innerSides = new ArrayList<>();

  /** Columns that go with the time but give no bounds, such as those inside a union. */
  private final Set<Column> otherTimes = new HashSet<>();

  private final Set<Object> choiceOfUnions = new HashSet<>();
  private final Set<Column> ofUnionsInParts = new HashSet<>();
  private final List<Bound> bounds = new ArrayList<>();

  /** A row at which one of these is null is no sample. */
  private final List<Expression> values;

  /** The conditions that give no bound, and join no time to another. */
  private final Map<Expression, Depth> others = new LinkedHashMap<>();

  /** The conditions that look up partners by a function of the time. */
  private final List<Expression> keys = new ArrayList<>();

  /** The bounds of a joined bucket that give no edge of the time, such as {@code hour <= now()}. */
  private final Map<Expression, Depth> ofBuckets = new LinkedHashMap<>();

  private final Map<Expression, Expression> checked = new HashMap<>();

  /** The tests by which a joined row ends its series, each with the time that it reads. */
  private final Map<Expression, Column> joinedEnds = new LinkedHashMap<>();

  private final List<Expression> lastsToTheEnd = new ArrayList<>();
  private Set<Expression> repeated = Set.of();
  private boolean endsEarly;
  private boolean hasOuterJoin;
  private boolean hidesRows;
  private boolean endsUnevenly;

  private WeighedRange(Node rows, List<Expression> values, Set<Column> used) {
    this.rows = rows;
    this.values = values;
    this.used = used;
  }

  /**
   * Reads the range of aggregates over some rows.
   *
   * @param inputs the aggregates' values and their time
   * @param used the columns that the aggregates and their keys read
   */
  static WeighedRange of(Node rows, Expression time, List<Expression> inputs, Set<Column> used) {
    WeighedRange range = new WeighedRange(rows, inputs, used);
    range.addReading(time, edge -> edge);
    range.read(Depth.OPEN);
    HiddenTimes hidden = range.hiddenTimes(List.of());
    inputs.forEach(each -> range.checked.put(each, hidden.checked(each, each.equals(time))));
    range.repeated = hidden.repeated();
    range.joinedEnds.forEach((test, own) -> range.lastsToTheEnd.add(hidden.atEnd(test, own)));
    range.endsEarly = hidden.endsEarly();
    range.hidesRows |= hidden.mayRunOut();
    return range;
  }

  /** The columns from which a value has its time. */
  static Set<Column> timesIn(Expression value) {
    Set<Column> columns = Expressions.columns(List.of(value));
    if (columns.stream().anyMatch(TimeTests::isMoment)) {
      columns.removeIf(each -> !TimeTests.isMoment(each));
    }
    return columns;
  }

  List<Bound> bounds() {
    return bounds;
  }

  /** An input of an aggregate, without a FILTER that only repeats the range. */
  Expression withoutRepeats(Expression input) {
    return checked.getOrDefault(input, input);
  }

  /** Holds where no joined row ends the series before the range does. Null if none can. */
  @Nullable Expression lastsToTheEnd() {
    return Expressions.all(lastsToTheEnd);
  }

  boolean readsTime(Expression value) {
    return Expressions.reads(value, times::contains);
  }

  /** The value that a join or a cast makes equal to this one, nearer to the aggregate's time. */
  @Nullable Expression aliasOf(Expression value) {
    return aliases.get(value);
  }

  /** Whether a join may add rows without a time. */
  boolean hasOuterJoin() {
    return hasOuterJoin;
  }

  /** Whether rows are hidden from a time on that no bound states. */
  boolean hidesRows() {
    return hidesRows;
  }

  /** Whether a test hides the samples from some time on, though the range goes further. */
  boolean endsEarly() {
    return endsEarly;
  }

  /** The conditions of joined rows that repeat the range, and would hide the samples next to it. */
  Set<Expression> repeated() {
    return repeated;
  }

  /** Whether the branches of a union end at different times. */
  boolean endsUnevenly() {
    return endsUnevenly;
  }

  /** The columns of the unions in which a branch covers only a part of the range. */
  Set<Column> ofUnionsInParts() {
    return ofUnionsInParts;
  }

  /** The joined step that gives a column one value for all rows, if there is one. */
  @Nullable Node scalarWith(Column column) {
    for (var each : partners.entrySet()) {
      Node partner = each.getKey();
      if (Nodes.provides(partner, column)
          && (each.getValue() || isOneRow(partner))
          && Nodes.referenced(partner).stream()
              .noneMatch(read -> isMadeIn(rows, read) && !isMadeIn(partner, read))) {
        return partner;
      }
    }
    return null;
  }

  static boolean isMadeIn(Node tree, Column column) {
    return Nodes.any(tree, step -> Nodes.provides(step, column));
  }

  private static boolean isOneRow(Node node) {
    return (node instanceof Node.Values values && values.rows().size() == 1)
        || (node instanceof Node.Group group && group.keys().isEmpty())
        || (node instanceof Node.Top top && top.partitionKeys() == 0 && top.count() == 1)
        || ((node instanceof Node.Filter || node instanceof Node.Compute)
            && isOneRow(Nodes.inputs(node).getFirst()));
  }

  /** Whether these columns, or their nulls, may turn one of the values to null. */
  private boolean needs(Predicate<Column> wanted) {
    Set<Column> made = new HashSet<>();
    Predicate<Column> follows = wanted.or(made::contains);
    Blanks blanks = new Blanks(follows, value -> Expressions.reads(value, follows));
    Nodes.forEachSource(
        rows,
        (column, value) -> {
          if (Expressions.reads(value, follows)) {
            made.add(column);
          }
        });
    return values.stream().map(blanks::of).anyMatch(KnownRange.ALL::mayHold);
  }

  private void addReading(Expression value, Reading reading) {
    if (readings.putIfAbsent(value, reading) != null) {
      return;
    }
    times.addAll(timesIn(value));
    if (value instanceof Expression.Call(Operation operation, var arguments, ValueType type)
        && SHIFTS.contains(operation)
        && type.isTimestamp()
        && arguments.getFirst().type().isTimestamp()
        && arguments.stream().skip(1).allMatch(Constant.class::isInstance)) {
      Expression operand = arguments.getFirst();
      List<Expression> rest = arguments.subList(1, arguments.size());
      if (operation == Operation.CAST) {
        aliases.put(
            operand,
            new Expression.Call(
                operation, Expressions.concat(List.of(value), rest), operand.type()));
      }
      addRounded(value, reading);
      addReading(
          operand,
          edge ->
              reading.ofTime(
                  new Edge(
                      edge.operation(),
                      new Expression.Call(
                          operation, Expressions.concat(List.of(edge.value()), rest), type))));
    } else {
      addRounded(value, reading);
    }
  }

  /** A time that is rounded down has the range of the time itself. */
  private void addRounded(Expression value, Reading reading) {
    for (Column column : timesIn(value)) {
      if (TimeGrain.isStartOfBucket(value, column)) {
        addReading(column, reading);
      }
    }
  }

  private TimeTests read(Depth depth) {
    // An equality may lie below the step that needs it.
    int known;
    do {
      known = links.size();
      conditions.clear();
      partners.clear();
      bounds.clear();
      lookups.clear();
      innerSides.clear();
      ofBranches.clear();
      walk(rows, depth);
    } while (links.size() > known);
    TimeTests tests = checkLookups();
    hidesRows |= limits.stream().anyMatch(tests::mayEndSeries);
    conditions.forEach((condition, at) -> {
      // Gap filling writes its range so where it must spare the rows without a time.
      if (condition instanceof Expression.Call(Operation operation, var arguments, _)
          && operation == Operation.COALESCE
          && arguments.equals(List.of(arguments.getFirst(), Constant.TRUE))) {
        hasOuterJoin |= readsTime(condition);
        Expressions.conjuncts(arguments.getFirst())
            .forEach(part -> classify(part, condition, at.atLeast(Depth.INSIDE), tests));
      } else {
        classify(condition, condition, at, tests);
      }
    });
    return tests;
  }

  /** This comes last, since a branch of a union may rely on the bounds around it. */
  private HiddenTimes hiddenTimes(List<Bound> around) {
    List<Bound> all = new ArrayList<>(Expressions.concat(around, bounds));
    Set<Column> above = Expressions.columns(Expressions.concat(values, conditions.keySet()));
    for (Bound bound : bounds) {
      for (Column column : Expressions.columns(List.of(bound.edge.value()))) {
        for (Column same : SameSubqueries.of(column, rows, above)) {
          Edge edge = bound.edge.map(value -> Expressions.replace(value, Map.of(column, same)));
          all.add(new Bound(edge, bound.condition, bound.depth));
        }
      }
    }
    HiddenTimes hidden = new HiddenTimes(rows, timeTests(), readings, all);
    links.forEach((link, time) ->
        innerSides.stream()
            .filter(side ->
                Nodes.provides(side, time) && Expressions.reads(link, Nodes.of(side).negate()))
            .forEach(side -> hidden.addLink(side, link)));
    ofBranches.forEach(branch -> hidden.include(branch.hiddenTimes(all)));
    for (Lookup lookup : lookups.reversed()) {
      hidden.checkLookup(lookup, effects.getOrDefault(lookup, Effect.NONE), keys);
    }
    hidden.checkConditions(others);
    aliases.forEach((key, own) -> innerSides.forEach(side -> hidden.checkGroups(side, key, own)));
    ofBuckets.forEach((test, depth) -> hidden.checkBucketBound(test, bucketsIn(test), depth));
    return hidden;
  }

  private boolean hasTime(Node node) {
    return times.stream().anyMatch(Nodes.of(node));
  }

  private void walk(Node node, Depth depth) {
    if (!hasTime(node)) {
      partners.put(node, false);
      return;
    }
    switch (node) {
      case Node.Table _, Node.Values _ -> {}
      case Node.Shared _ -> hidesRows |= depth == Depth.GROUPED;
      case Node.Filter filter -> {
        note(filter.conditions(), depth);
        walk(filter.input(), depth);
      }
      case Node.Compute compute -> {
        follow(compute.values(), this);
        walk(compute.input(), depth);
      }
      case Node.Expand expand -> walk(expand.input(), depth);
      case Node.Let let -> walk(let.body(), depth);
      case Node.Top top when top.keepsAll() -> walk(top.input(), depth);
      case Node.Top top -> {
        limits.add(top);
        walk(top.input(), depth.atLeast(Depth.LIMITED));
      }
      case Node.Window window -> {
        hidesRows |= window.calls().keySet().stream().anyMatch(times::contains);
        walk(window.input(), depth.atLeast(Depth.LIMITED));
      }
      case Node.FillGaps fill -> {
        hidesRows |= fill.filled().keySet().stream().anyMatch(times::contains);
        walk(fill.input(), Depth.GROUPED);
      }
      case Node.Group group -> {
        Map<Column, Expression> sources = new HashMap<>(group.keys());
        group
            .reductions()
            .forEach((column, reduction) ->
                reduction.inputs().stream()
                    .limit(1)
                    .filter(input -> input.type() == column.type())
                    .forEach(input -> sources.put(column, input)));
        follow(sources, this);
        walk(group.input(), Depth.GROUPED);
      }
      case Node.Union union -> walkBranches(union, depth.atLeast(Depth.INSIDE));
      case Node.Join join -> walkSides(join, depth);
      case Node.Weigh _ -> throw new IllegalArgumentException("outer aggregates are read first");
    }
  }

  /** Tells a range what the readings are in terms of a step's input. */
  private void follow(Map<Column, Expression> sources, WeighedRange below) {
    new LinkedHashMap<>(readings)
        .forEach((value, reading) -> {
          if (Expressions.reads(value, sources::containsKey)) {
            below.addReading(Expressions.replace(value, sources), reading);
          }
        });
  }

  private void walkSides(Node.Join join, Depth depth) {
    Node.Kind kind = join.kind();
    boolean isOnRight = kind.showsRight() && hasTime(join.right());
    if (kind == Node.Kind.INNER || kind == Node.Kind.FULL || isOnRight) {
      hasOuterJoin |= kind != Node.Kind.INNER;
      Depth inner =
          kind == Node.Kind.INNER
              ? depth
              : depth.atLeast(kind.keepsLeftAsItIs() ? Depth.GROUPED : Depth.INSIDE);
      note(kind == Node.Kind.FULL ? List.of() : join.conditions(), inner);
      hidesRows |=
          !isOnRight
              && !isOneRow(join.right())
              && !TimeTests.innermost(join.right(), times::contains).isEmpty();
      if (!isOnRight || !hasTime(join.left())) {
        Node.Side side = isOnRight ? Node.Side.RIGHT : Node.Side.LEFT;
        boolean isFull = kind == Node.Kind.FULL;
        Node.Join turned =
            Node.Join.of(
                isFull ? kind : Node.Kind.INNER,
                join.side(side),
                join.side(side.other()),
                isFull ? join.conditions() : List.of());
        lookups.add(new Lookup(turned, inner));
      }
      if (kind == Node.Kind.INNER && depth == Depth.OPEN) {
        innerSides.addAll(Nodes.inputs(join));
      }
      walk(join.left(), inner);
      walk(join.right(), inner);
      return;
    }
    partners.put(join.right(), kind == Node.Kind.SINGLE);
    lookups.add(new Lookup(join, depth));
    walk(join.left(), depth);
  }

  private TimeTests timeTests() {
    return timeTests(this::isOfSample);
  }

  private TimeTests timeTests(Predicate<Column> isOfSample) {
    return new TimeTests(
        rows, Set.copyOf(Expressions.concat(times, otherTimes)), isOfSample, KnownRange.ALL);
  }

  /** An outer join or a subquery hides no row until a condition asks what it has found. */
  private TimeTests checkLookups() {
    TimeTests tests = timeTests();
    Set<Column> tested = Nodes.withSources(Expressions.columns(conditions.keySet()), rows);
    for (Lookup lookup : lookups) {
      Node.Join join = lookup.join();
      Set<Column> asked = new HashSet<>(tested);
      asked.removeIf(column -> !lookup.adds(column));
      boolean alwaysFinds = join.right() instanceof Node.Group group && group.keys().isEmpty();
      boolean drops = !asked.isEmpty() || (join.kind() == Node.Kind.INNER && !alwaysFinds);
      if (!drops && !needs(lookup::adds)) {
        continue;
      }
      Operation absence = join.kind().showsRight() ? Operation.IS_NULL : Operation.NOT;
      boolean excludes =
          asked.stream().anyMatch(each -> conditions.containsKey(Expressions.test(absence, each)));
      effects.put(lookup, excludes ? Effect.EXCLUDES : Effect.NEEDS_PARTNER);
      if (drops || !join.kind().showsRight()) {
        TimeTests.innermost(join.with(Node.Side.LEFT, Node.ONE_ROW), tests::readsTime)
            .forEach(test -> checkLookup(lookup, test, asked));
      }
    }
    return lookups.isEmpty() ? tests : timeTests();
  }

  /** A lookup may match samples one by one, but may not pick stretches of time. */
  private void checkLookup(Lookup lookup, Expression test, Set<Column> asked) {
    Node.Join join = lookup.join();
    Depth depth = lookup.depth();
    boolean excludes = effects.get(lookup) == Effect.EXCLUDES;
    Column other = partnerIn(test);
    Comparison written = Comparison.of(test);
    if (other != null && (excludes || join.kind().showsRight() || isStored(join.right(), other))) {
      otherTimes.add(other);
      effects.replace(lookup, Effect.NEEDS_PARTNER, Effect.PICKS);
    } else if (!join.kind().showsRight()) {
      refuseUnlessGrouped(depth);
    } else if (join.kind() == Node.Kind.LEFT && join.conditions().contains(test)) {
      conditions.putIfAbsent(test, depth);
    } else if (written != null && written.isEquality()) {
      hidesRows = true;
      otherTimes.addAll(asked);
    } else {
      Comparison reach = Comparison.across(test, times::contains);
      hidesRows |= reach == null || reach.isBelow();
    }
  }

  /** The column that a condition makes equal to the time itself. */
  private @Nullable Column partnerIn(Expression condition) {
    Comparison same = Comparison.across(condition, times::contains);
    return same != null
            && same.isEquality()
            && readings.containsKey(same.left())
            && same.right() instanceof Column other
        ? other
        : null;
  }

  private void note(List<Expression> found, Depth depth) {
    for (Expression condition : found) {
      conditions.merge(condition, depth, (outer, _) -> outer);
      Comparison same = Comparison.across(condition, times::contains);
      if (same != null
          && same.isEquality()
          && same.right() instanceof Column other
          && isStored(rows, other)) {
        links.put(condition, other);
        aliases.put(other, same.left());
        Reading reading = readings.get(same.left());
        hidesRows |= reading == null;
        addReading(other, reading == null ? edge -> ofBucket(same.left(), edge) : reading);
      }
    }
  }

  /** A range of whole buckets is a range of the time too. */
  private @Nullable Edge ofBucket(Expression bucket, Edge edge) {
    Column time = timesIn(bucket).iterator().next();
    Reading reading = readings.get(time);
    return reading != null
            && (edge.operation() == Operation.LESS
                || edge.operation() == Operation.GREATER_OR_EQUAL)
            && TimeGrain.isStartOfBucket(bucket, time)
            && Expressions.replace(bucket, Map.of(time, edge.value())).equals(edge.value())
        ? reading.ofTime(edge)
        : null;
  }

  /** Whether a column has the times of a table's rows, perhaps rounded or shifted. */
  private static boolean isStored(Node node, Column column) {
    if (node instanceof Node.Table table) {
      return table.time().equals(column);
    }
    if (node instanceof Node.Union union && union.columns().contains(column)) {
      return union.branches().stream()
          .anyMatch(each -> hasStored(each.input(), each.named(union.columns()).get(column)));
    }
    Expression source =
        node instanceof Node.Group group
            ? group.keys().getOrDefault(column, column)
            : node instanceof Node.Compute compute
                ? compute.values().getOrDefault(column, column)
                : column;
    return (node instanceof Node.Join join && join.kind() == Node.Kind.SINGLE)
        ? isStored(join.left(), column)
        : Nodes.inputs(node).stream().anyMatch(input -> hasStored(input, source));
  }

  private static boolean hasStored(Node node, @Nullable Expression value) {
    return value != null && timesIn(value).stream().anyMatch(column -> isStored(node, column));
  }

  private void classify(Expression test, Expression condition, Depth depth, TimeTests tests) {
    Expression present =
        Expressions.operandOf(Operation.IS_NULL, Expressions.operandOf(Operation.NOT, test));
    if (links.containsKey(test) || readings.containsKey(present)) {
      return;
    }
    Comparison written = Comparison.of(test);
    Comparison turned =
        written != null && !readsTime(written.left()) && tests.readsTime(written.right())
            ? written.flipped()
            : written;
    Edge edge =
        turned == null || readsTime(turned.right())
            ? null
            : readings
                .getOrDefault(turned.left(), _ -> null)
                .ofTime(new Edge(turned.operation(), turned.right()));
    if (edge != null) {
      bounds.add(new Bound(edge, condition, depth));
    } else if (turned != null
        && turned.isEquality()
        && tests.readsTime(test)
        && looksUp(turned.right())) {
      hidesRows = true;
      keys.add(test);
    } else if (depth != Depth.GROUPED
        && turned != null
        && turned.right() instanceof Constant
        && turned.left() instanceof Column
        && !bucketsIn(test).isEmpty()) {
      ofBuckets.put(test, depth);
    } else if (tests.dependsOnTime(test) && isTolerance(test)) {
      hidesRows = true;
      keys.add(test);
    } else if (depth == Depth.OPEN
        && readings.keySet().iterator().next() instanceof Column time
        && isJoinedEdge(test, time, tests)) {
      if (!TimeShapes.isEdge(test, time::equals, false)) {
        joinedEnds.put(test, time);
      }
    } else if (tests.dependsOnTime(test)) {
      refuseUnlessGrouped(depth);
      if (Expressions.reads(test, this::isOfJoinedRow)) {
        keys.add(test);
      } else {
        others.put(test, depth);
      }
    } else {
      others.put(test, depth);
      hidesRows |= tests.mayEndSeries(test, each -> isOfSample(each) || isLookedUpByTime(each));
    }
  }

  /**
   * Whether a joined row starts or ends the series, as in {@code until IS NULL OR time < until}.
   */
  private boolean isJoinedEdge(Expression test, Column time, TimeTests tests) {
    return tests.dependsOnTime(test)
        && Expressions.reads(test, this::isOfJoinedRow)
        && !Expressions.reads(
            test, each -> !each.equals(time) && (tests.readsTime(each) || isLookedUpByTime(each)))
        && (TimeShapes.isEdge(test, time::equals, true)
            || TimeShapes.isEdge(test, time::equals, false));
  }

  /** The columns of a test that a join makes equal to a bucket of the time, with those buckets. */
  private Map<Column, Expression> bucketsIn(Expression test) {
    Map<Column, Expression> buckets = new HashMap<>();
    for (Column column : timesIn(test)) {
      Expression alias = aliases.get(column);
      Column time = alias == null ? null : TimeShapes.risesWith(alias);
      if (alias != null
          && time != null
          && time.type() == column.type()
          && TimeGrain.isStartOfBucket(alias, time)) {
        buckets.put(column, alias);
      }
    }
    return buckets;
  }

  /** Whether a test reads the time only as a distance to that of an as-of join's partner. */
  private boolean isTolerance(Expression test) {
    Set<Column> nearest = new HashSet<>();
    for (Lookup lookup : lookups) {
      if (lookup.join().conditions().stream().anyMatch(this::readsTime)) {
        nearest.addAll(Expressions.columns(Expressions.keys(lookup.join().order())));
      }
    }
    nearest.removeIf(column -> !TimeTests.isMoment(column));
    return !timeTests(nearest::contains).dependsOnTime(test);
  }

  private boolean isOfJoinedRow(Column column) {
    return scalarWith(column) == null && lookups.stream().anyMatch(each -> each.adds(column));
  }

  private boolean isLookedUpByTime(Column column) {
    return lookups.stream()
        .map(each -> each.join().with(Node.Side.LEFT, Node.ONE_ROW))
        .anyMatch(join ->
            Nodes.provides(join, column)
                && Nodes.referenced(join).stream().anyMatch(times::contains));
  }

  /**
   * Whether this is the key of a joined table from which the query takes values, such as prices.
   */
  private boolean looksUp(Expression key) {
    Set<Column> read = Expressions.columns(List.of(key));
    return partners.keySet().stream()
        .map(Nodes::of)
        .anyMatch(isOfPartner ->
            read.stream().anyMatch(isOfPartner)
                && used.stream().anyMatch(isOfPartner.and(each -> !read.contains(each))));
  }

  /** A test such as {@code received - time < INTERVAL '1 minute'} is one of a field. */
  private boolean isOfSample(Column column) {
    return !times.contains(column)
        && isMadeIn(rows, column)
        && partners.keySet().stream().noneMatch(partner -> Nodes.provides(partner, column))
        && !Nodes.any(
            rows, step -> step instanceof Node.Table table && table.tags().contains(column));
  }

  private void refuseUnlessGrouped(Depth depth) {
    if (depth != Depth.GROUPED) {
      throw unclearRange();
    }
    hidesRows = true;
  }

  static TallowException unclearRange() {
    return Errors.unsupported(
        "a time-weighted aggregate whose range is not written as time >= start AND time < end, with the aggregate's own time,");
  }

  private void walkBranches(Node.Union union, Depth depth) {
    List<Column> needed = union.columns().stream().filter(each -> needs(each::equals)).toList();
    List<UnionRange.Branch> branches = new ArrayList<>();
    for (Projection branch : union.branches()) {
      Map<Column, Expression> outputs = branch.named(union.columns());
      WeighedRange inner =
          new WeighedRange(
              branch.input(),
              Expressions.map(needed, column -> Expressions.replace(column, outputs)),
              Expressions.columns(branch.outputs()));
      follow(outputs, inner);
      TimeTests tests = inner.read(depth);
      ofBranches.add(inner);
      partners.putAll(inner.partners);
      otherTimes.addAll(Expressions.concat(inner.times, inner.otherTimes));
      ofUnionsInParts.addAll(inner.ofUnionsInParts);
      hasOuterJoin |= inner.hasOuterJoin;
      hidesRows |= inner.hidesRows;
      endsUnevenly |= inner.endsUnevenly;
      // Rows that the statement lists beside a table's have no range of their own.
      if (!inner.bounds.isEmpty()
          || inner.times.stream().anyMatch(each -> isStored(inner.rows, each))) {
        branches.add(new UnionRange.Branch(inner.bounds, inner.choiceOfSeries(tests)));
      }
    }
    UnionRange range = new UnionRange(branches);
    bounds.addAll(range.bounds());
    choiceOfUnions.addAll(range.choice());
    endsUnevenly |= range.endsUnevenly();
    // EXCEPT is a grouped union, and its rows end where those of its second branch start.
    hidesRows |= depth == Depth.GROUPED && range.startsUnevenly();
    if (range.hasParts()) {
      ofUnionsInParts.addAll(union.columns());
    }
  }

  /** The conditions and joins that are neither of the range nor only of the samples' values. */
  private Set<Object> choiceOfSeries(TimeTests tests) {
    Set<Column> ofRange =
        Expressions.columns(bounds.stream().map(each -> each.edge().value()).toList());
    Set<Object> choice =
        UnionRange.choiceBy(
            rows,
            conditions.keySet().stream()
                .filter(each ->
                    !tests.readsTime(each)
                        && Expressions.reads(each, column -> !isOfSample(column)))
                .toList(),
            partners.keySet().stream()
                .filter(each -> ofRange.stream().noneMatch(Nodes.of(each)))
                .toList());
    choice.addAll(choiceOfUnions);
    return choice;
  }
}
