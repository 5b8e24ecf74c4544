package io.tallow.engine.minutes;

import io.tallow.model.batch.FieldKind;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that can be kept as rows arrive, since it reads only one number of each.
 *
 * @param field the code of the field that it reads, or {@link #TIME}
 * @param id the same for aggregates with the same states, and much quicker to compare
 */
public record Measure(Aggregate aggregate, int field, long id) {
  static final int TIME = -1;

  /**
   * The seconds that have rows, which every farm keeps in order to tell a late row from a repeat.
   */
  public static Aggregate secondsOf(int timeId) {
    return new Aggregate(
        Aggregate.Function.SECONDS_WITH_ROWS,
        new Expression.Column(timeId, ValueType.TIMESTAMP),
        null);
  }

  /** Returns null for any other aggregate. */
  public static @Nullable Measure of(Aggregate aggregate, int timeId) {
    ValueType type = aggregate.inputType();
    int columnId = aggregate.input() == null ? timeId : columnIdOf(aggregate.input());
    if (columnId < 0
        || type.storage() == ValueType.Storage.TEXTS
        || aggregate.resultType() == ValueType.TEXT
        || (aggregate.order() != null && columnIdOf(aggregate.order()) != timeId)) {
      return null;
    }
    FieldKind kind =
        type.storage() == ValueType.Storage.DOUBLES ? FieldKind.DOUBLE : FieldKind.INTEGER;
    return new Measure(
        aggregate, columnId == timeId ? TIME : kind.field(columnId), idOf(columnId, aggregate));
  }

  private static int columnIdOf(Expression expression) {
    return expression instanceof Expression.Column column ? column.id() : -1;
  }

  @SuppressWarnings("EnumOrdinal") // It never leaves this process.
  private static long idOf(int columnId, Aggregate aggregate) {
    Aggregate.Function function =
        switch (aggregate.function()) {
          case AVG -> Aggregate.Function.SUM;
          case VAR_SAMP -> Aggregate.Function.VAR_POP;
          default -> aggregate.function();
        };
    return (long) columnId << Integer.SIZE
        | (long) aggregate.inputType().ordinal() << Short.SIZE
        | function.ordinal();
  }
}
