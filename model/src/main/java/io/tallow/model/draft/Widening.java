package io.tallow.model.draft;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.Declaration;
import io.tallow.model.expression.ValueType;
import java.util.List;

/** Which changes of a column's type keep all of its values. */
final class Widening {
  private static final List<ValueType> INTEGERS =
      List.of(ValueType.SMALLINT, ValueType.INTEGER, ValueType.BIGINT);

  private Widening() {}

  static boolean holdsAll(Column old, Column next) {
    ValueType from = ValueType.shownFor(old);
    ValueType to = ValueType.shownFor(next);
    Declaration before = old.declaration();
    Declaration after = next.declaration();
    return switch (to) {
      // The text of a time would depend on the zone.
      case TEXT ->
          after.length() == 0
              ? !from.isTimestamp()
              : from == to && before.length() != 0 && before.length() <= after.length();
      case DOUBLE -> from.isNumber();
      case NUMERIC ->
          (from == to || from.isInteger())
              && (after.length() == 0
                  || (before.scale() <= after.scale()
                      && wholeDigits(from, before) <= wholeDigits(to, after)));
      default ->
          from == to || (INTEGERS.contains(from) && INTEGERS.indexOf(from) < INTEGERS.indexOf(to));
    };
  }

  /** Whether a wider type would keep the column's id, because it is stored alike. */
  static boolean canHappenInPlace(Column column) {
    Declaration.Type type = column.declaration().type();
    return column.declaration().length() > 0
        || type == Declaration.Type.SMALLINT
        || type == Declaration.Type.INTEGER
        || (type != null && column.role() == ColumnRole.TAG);
  }

  /** Whether two of the old type's values can become one. */
  static boolean rounds(Column old, Column next) {
    return ValueType.shownFor(next) == ValueType.DOUBLE
        && List.of(ValueType.BIGINT, ValueType.UNSIGNED, ValueType.NUMERIC)
            .contains(ValueType.shownFor(old));
  }

  private static int wholeDigits(ValueType type, Declaration declared) {
    return switch (type) {
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT, UNSIGNED -> 20;
      default -> declared.length() == 0 ? Integer.MAX_VALUE : declared.length() - declared.scale();
    };
  }

  /** A numeric is rounded as it is read, so another scale would show other values. */
  static boolean isStoredAlike(Column old, Column next) {
    ValueType from = ValueType.shownFor(old);
    ValueType to = ValueType.shownFor(next);
    Declaration before = old.declaration();
    Declaration after = next.declaration();
    return old.type() == next.type()
        && switch (from) {
          case NUMERIC ->
              from == to
                  && before.scale() == after.scale()
                  && (before.length() == 0) == (after.length() == 0);
          case INTERVAL -> from == to;
          // A field keeps the spelling that its collector sent.
          case UUID -> from == to || old.role() != ColumnRole.FIELD;
          default -> true;
        };
  }
}
