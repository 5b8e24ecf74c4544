package io.tallow.sql.plan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** Hands out the ids of one statement's columns. */
public final class ColumnIds {
  /** Lets a template serve a table that has gained columns. */
  private static final int SPARE_IDS = 4096;

  /** What takes a whole microsecond to its end. */
  public static final Constant WIDENING = Constant.of(ValueType.BIGINT, Timestamps.MICROSECOND - 1);

  private final Set<Long> exactEnds = new HashSet<>();
  private final Set<Column> sent = new HashSet<>();
  private final Map<Column, Expression> storedMarkers = new LinkedHashMap<>();
  private boolean matchesMicroseconds;
  private boolean joinsMicroseconds;
  private boolean keepsKeysExact;
  private boolean widensTimes;
  private int next;

  /** For a part of a statement that is bound by itself. Its ids are above those of the rest. */
  public static ColumnIds apart() {
    ColumnIds ids = new ColumnIds();
    ids.next = Integer.MAX_VALUE / 2;
    return ids;
  }

  public Column next(ValueType type) {
    return new Column(next++, type);
  }

  public List<Column> like(List<? extends Expression> values) {
    return values.stream().map(value -> next(value.type())).toList();
  }

  /** The column that has a value among these. It is added if there is none. */
  public <T> Column columnFor(T value, ValueType type, Map<Column, T> columns) {
    for (var each : columns.entrySet()) {
      if (each.getValue().equals(value)) {
        return each.getKey();
      }
    }
    Column added = next(type);
    columns.put(added, value);
    return added;
  }

  /** A number for a {@link Node.Let}. */
  public int slot() {
    return next++;
  }

  public Node.Table table(TableSchema schema, int regions) {
    Node.Table table = new Node.Table(schema, regions, next);
    next = Math.addExact(next, roomFor(schema));
    return table;
  }

  /** Notes that a column is of a shared WITH query that reads no table. */
  public void markSent(Column column) {
    sent.add(column);
  }

  public boolean isSent(Column column) {
    return sent.contains(column);
  }

  /** Notes that a rollup's column is a stale marker in the buckets that pass a test. */
  public void noteMarkers(Column column, Expression test) {
    storedMarkers.put(column, test);
  }

  /** The condition that one of {@link #markersOf} holds a marker. */
  public Expression markerTest(Column column) {
    return storedMarkers.getOrDefault(column, Expressions.test(Operation.IS_NULL, column));
  }

  /** The columns of a table or a rollup whose nulls can be stale markers. */
  public List<Column> markersOf(Node.Table table) {
    var fields = table.schema().fields();
    Column only = fields.size() == 1 ? table.column(fields.getFirst()) : null;
    if (only != null
        && only.type() == ValueType.DOUBLE
        && fields.getFirst().name().equals("value")) {
      return List.of(only);
    }
    return storedMarkers.isEmpty()
        ? List.of()
        : storedMarkers.keySet().stream().filter(Nodes.of(table)).toList();
  }

  /** How many ids a table is given. */
  public static int roomFor(TableSchema schema) {
    return schema.nextColumnId() + SPARE_IDS;
  }

  /** Hands out the same ids from here on, for another plan of the same tree. */
  public ColumnIds copy() {
    ColumnIds copy = new ColumnIds();
    copy.sent.addAll(sent);
    copy.storedMarkers.putAll(storedMarkers);
    copy.widensTimes = widensTimes;
    copy.exactEnds.addAll(exactEnds);
    copy.next = next;
    return copy;
  }

  /** Notes that the statement compares times by the microsecond. */
  public void noteWidenedTimes() {
    widensTimes = true;
  }

  public boolean widensTimes() {
    return widensTimes;
  }

  /** Notes the bounds that end in 999 ns because they were written so. */
  public void noteExactEnds(Set<Long> exact) {
    exactEnds.addAll(exact);
  }

  public static boolean endsMicrosecond(Constant time) {
    return time.type().isTimestamp()
        && time.hasValue()
        && Math.floorMod(time.asLong(), Timestamps.MICROSECOND) == WIDENING.asLong();
  }

  /** Whether a bound may turn out to be a whole microsecond that was moved to its end. */
  public boolean mayBeWidened(Operation comparison, Expression bound) {
    return widensTimes
        && Microseconds.reachesEnd(comparison)
        && Expressions.parts(bound).stream()
            .anyMatch(part ->
                part.equals(WIDENING)
                    || (part instanceof Constant time
                        && endsMicrosecond(time)
                        && !exactEnds.contains(time.asLong())));
  }

  /** Notes that the statement cuts times to microseconds, other than for a constant bound. */
  public void noteMatchedMicroseconds(boolean againstConstant) {
    matchesMicroseconds = true;
    joinsMicroseconds |= !againstConstant;
  }

  /** Binds a query whose rows are stored, since groups by the microsecond would merge events. */
  public <T> T withExactKeys(Supplier<T> binding) {
    keepsKeysExact = true;
    T bound = binding.get();
    keepsKeysExact = false;
    return bound;
  }

  public boolean keepsKeysExact() {
    return keepsKeysExact;
  }

  /** Whether it so matches two times of which neither is a constant. */
  public boolean joinsMicroseconds() {
    return joinsMicroseconds;
  }

  public boolean matchesMicroseconds() {
    return matchesMicroseconds;
  }
}
