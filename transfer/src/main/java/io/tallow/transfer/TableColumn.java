package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.client.Sql;
import io.tallow.model.Column;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.NullMark;
import io.tallow.model.expression.StoredValues;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.catalog.NewColumns;
import io.tallow.sql.pgcatalog.ColumnText;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.TypeName;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A tag or a field. The server's own code judges its values, so a value that passes here is not
 * refused when half of its file has been stored.
 *
 * @param stored the name and the type, as the server has them for a field
 */
record TableColumn(Column stored, boolean refusesNull, boolean hasDefault) {
  private static final String DAY = "\\d{4,}-\\d\\d-\\d\\d";
  private static final Pattern FINE_CLOCK =
      Pattern.compile("([01]\\d|2[0-3])(:[0-5]\\d){2}\\.\\d{7,9}");

  private record Spelling(Pattern pattern, String advice) {
    Spelling(String pattern, String advice) {
      this(Pattern.compile(pattern, Pattern.CASE_INSENSITIVE), advice);
    }
  }

  /** The server takes other spellings too, but guesses their zone or unit, or drops a part. */
  private static final Map<ValueType, Spelling> SPELLINGS =
      Map.of(
          ValueType.DATE,
          new Spelling(DAY + "( BC)?|-?infinity", "write a date as 2027-01-31"),
          ValueType.TIMESTAMP,
          new Spelling(
              DAY + "[T ][\\d:.]+ ?(Z|[+-][\\d:]+)|-?infinity",
              "write a time with its offset, as 2027-01-31T08:00:00Z"),
          ValueType.TIME,
          new Spelling("\\d\\d?:\\d\\d(:[\\d.]+)?( ?[AP]M)?", "write a time of day as 08:00:00"),
          ValueType.INTERVAL,
          new Spelling(
              "0|(?!.*\\d,\\d)(?![-+.\\de]*$).*",
              "write an interval with its unit, as 1.5 minutes or 00:01:30"));

  static TableColumn of(String name, TypeName type) {
    return new TableColumn(NewColumns.ofType(name, type).withId(0), false, false);
  }

  static TableColumn of(String name, ValueType type) {
    return of(name, TypeName.of(type));
  }

  /** A serial column takes NULL for its next value. */
  static TableColumn of(Definition.NewColumn column) {
    return new TableColumn(
        of(column.name().text(), column.type()).stored,
        column.notNull() && !column.isSerial(),
        column.byDefault() != null || column.isSerial());
  }

  String name() {
    return stored.name();
  }

  ValueType type() {
    return ValueType.shownFor(stored);
  }

  String sqlType() {
    return ColumnText.type(stored);
  }

  String definition() {
    return Sql.name(name()) + " " + sqlType();
  }

  /** A new tag is text if a key cannot have its type. */
  TableColumn asNewTag() {
    return switch (type()) {
      case TEXT, SMALLINT, INTEGER, BIGINT, UUID, DATE -> this;
      default -> of(name(), ValueType.TEXT);
    };
  }

  /**
   * A value as the column gives it back, so that 7 and 07 are seen to be one key.
   *
   * @throws TallowException if the column cannot hold it, or might misread it
   */
  String fit(String text) {
    ValueType type = type();
    // Most values are these. Only an exponent can put one out of range.
    if (type == ValueType.DOUBLE && text.indexOf('e') < 0 && text.indexOf('E') < 0) {
      return text;
    }
    Spelling spelling = SPELLINGS.get(type);
    if (spelling != null && !spelling.pattern.matcher(text).matches()) {
      throw new TallowException(ErrorCode.INVALID_VALUE, spelling.advice);
    }
    Constant value = StoredValues.parse(stored, text, ZoneOffset.UTC);
    if (hasDefault && value.equals(NullMark.of(value.type()))) {
      throw NullMark.refusalIn(name());
    }
    return type == ValueType.DOUBLE || isFineClock(text)
        ? text
        : StoredValues.format(StoredValues.shown(stored, value));
  }

  /** {@code place} is such as "line 7". */
  TransferException misfit(String place, String cell) {
    Spelling spelling = SPELLINGS.get(type());
    return new TransferException(
        "%s: %s does not fit column %s, which is %s%s"
            .formatted(
                place,
                quote(cell),
                quote(name()),
                sqlType(),
                spelling == null ? "" : "; " + spelling.advice));
  }

  /** The days or the nanoseconds that stand for a date or a time in line protocol. */
  long count(String value) {
    return isFineClock(value)
        ? LocalTime.parse(value).toNanoOfDay()
        : StoredValues.parse(stored, value, ZoneOffset.UTC).asLong();
  }

  String literal(@Nullable String value) {
    if (value == null) {
      return "NULL";
    }
    return isFineClock(value)
        ? Sql.literal("1970-01-01 " + value) + "::timestamp::time"
        : Sql.literal(value);
  }

  /** A collector can store a time of day with nanoseconds, which its literal would round. */
  private boolean isFineClock(String text) {
    return type() == ValueType.TIME && FINE_CLOCK.matcher(text).matches();
  }
}
