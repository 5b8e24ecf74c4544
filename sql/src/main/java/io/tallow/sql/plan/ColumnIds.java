package io.tallow.sql.plan;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Hands out the ids of one statement's columns. */
public final class ColumnIds {
  /** Lets a template serve a table that has gained columns. */
  private static final int SPARE_IDS = 4096;

  /** What takes a whole microsecond to its end. */
  public static final Constant WIDENING = Constant.of(ValueType.BIGINT, Timestamps.MICROSECOND - 1);

  /** A value that the statement has sent, with the rows that give it if they can run alone. */
  public record Sent(Expression value, @Nullable Node rows) {}

  private final Map<Sent, Column> listed = new HashMap<>();
  private final Set<Long> exactEnds = new HashSet<>();
  private final Set<Column> sent = new HashSet<>();
  private final Map<Column, Set<Sent>> sentAmongStored = new HashMap<>();
  private boolean hasWidenedEquality;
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

  /** A number for a {@link Node.Let}. */
  public int slot() {
    return next++;
  }

  public Node.Table table(TableSchema schema, int regions) {
    Node.Table table = new Node.Table(schema, regions, next);
    next = Math.addExact(next, roomFor(schema));
    return table;
  }

  /** Notes that a column's values come from the statement or its arguments, and from no table. */
  public void markSent(Column column) {
    sent.add(column);
  }

  public boolean isSent(Column column) {
    return sent.contains(column);
  }

  /** Notes that a column may hold these times of the statement, beside stored ones. */
  public void markSentAmongStored(Column column, Set<Sent> times) {
    if (!times.isEmpty()) {
      sentAmongStored.computeIfAbsent(column, _ -> new LinkedHashSet<>()).addAll(times);
    }
  }

  public Set<Sent> sentAmongStored(Column column) {
    return sentAmongStored.getOrDefault(column, Set.of());
  }

  /** The same column each time, so that the rows are read only once. */
  public Column columnFor(Sent source) {
    return listed.computeIfAbsent(source, _ -> next(source.value().type()));
  }

  /** How many ids a table is given. */
  public static int roomFor(TableSchema schema) {
    return schema.nextColumnId() + SPARE_IDS;
  }

  /** Hands out the same ids from here on, for another plan of the same tree. */
  public ColumnIds copy() {
    ColumnIds copy = new ColumnIds();
    copy.sent.addAll(sent);
    copy.widensTimes = widensTimes;
    copy.exactEnds.addAll(exactEnds);
    copy.next = next;
    return copy;
  }

  /**
   * Notes that a bound of the statement may have been moved to the end of its microsecond.
   *
   * @param exact the bounds that were written so
   */
  public void noteWidenedBounds(Set<Long> exact) {
    widensTimes = true;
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
        && (comparison == Operation.LESS_OR_EQUAL || comparison == Operation.GREATER)
        && Expressions.parts(bound).stream()
            .anyMatch(part ->
                part.equals(WIDENING)
                    || (part instanceof Constant time
                        && endsMicrosecond(time)
                        && !exactEnds.contains(time.asLong())));
  }

  /** Notes that the statement lets a sent time equal all stored times within its microsecond. */
  public void noteWidenedEquality() {
    hasWidenedEquality = true;
  }

  public boolean hasWidenedEquality() {
    return hasWidenedEquality;
  }
}
