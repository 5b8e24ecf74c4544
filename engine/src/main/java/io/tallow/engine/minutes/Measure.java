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
 * @param id the same for equal aggregates, and much quicker to compare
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

  /** Returns the measure from which an aggregate can be read, if there is one. */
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
    Aggregate kept = keptFor(aggregate);
    return new Measure(
        kept, columnId == timeId ? TIME : kind.field(columnId), idOf(columnId, kept));
  }

  /** Returns the aggregate whose cells begin with another's, so that several share their totals. */
  private static Aggregate keptFor(Aggregate asked) {
    boolean isNumber =
        asked.input() != null
            && (asked.inputType() == ValueType.DOUBLE || asked.inputType().isInteger());
    return switch (asked.function()) {
      case SUM, COUNT ->
          isNumber ? new Aggregate(Aggregate.Function.AVG, asked.input(), null) : asked;
      case VAR_SAMP -> new Aggregate(Aggregate.Function.VAR_POP, asked.input(), null);
      default -> asked;
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Measure measure && id == measure.id;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  private static int columnIdOf(Expression expression) {
    return expression instanceof Expression.Column column ? column.id() : -1;
  }

  @SuppressWarnings("EnumOrdinal") // It never leaves this process.
  private static long idOf(int columnId, Aggregate aggregate) {
    return (long) columnId << Integer.SIZE
        | (long) aggregate.inputType().ordinal() << Short.SIZE
        | aggregate.function().ordinal();
  }
}
