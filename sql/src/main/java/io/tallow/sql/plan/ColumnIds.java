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

/** Hands out the ids of one statement's columns. */
public final class ColumnIds {
  /** Lets a template serve a table that has gained columns. */
  private static final int SPARE_IDS = 4096;

  private final Set<Column> sent = new HashSet<>();
  private final Map<Column, Set<Constant>> sentAmongStored = new HashMap<>();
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
  public void markSentAmongStored(Column column, Set<Constant> times) {
    if (!times.isEmpty()) {
      sentAmongStored.computeIfAbsent(column, _ -> new LinkedHashSet<>()).addAll(times);
    }
  }

  public Set<Constant> sentAmongStored(Column column) {
    return sentAmongStored.getOrDefault(column, Set.of());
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
    copy.next = next;
    return copy;
  }

  /** Notes that a bound of the statement may have been moved to the end of its microsecond. */
  public void noteWidenedBounds() {
    widensTimes = true;
  }

  /** A bound as the client wrote it. A range lasts up to there, whichever rows it takes in. */
  long asWritten(Operation comparison, long bound) {
    boolean isWidened =
        widensTimes && (comparison == Operation.LESS_OR_EQUAL || comparison == Operation.GREATER);
    long rest = Math.floorMod(bound, Timestamps.MICROSECOND);
    return isWidened && rest == Timestamps.MICROSECOND - 1 ? bound - rest : bound;
  }

  /** Notes that the statement lets a sent time equal all stored times within its microsecond. */
  public void noteWidenedEquality() {
    hasWidenedEquality = true;
  }

  public boolean hasWidenedEquality() {
    return hasWidenedEquality;
  }
}
