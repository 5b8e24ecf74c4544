package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.tallow.model.expression.NanText;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.TypeName;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A column of a Parquet file.
 *
 * @param type the kind of its values. Dates count as timestamps.
 * @param unit what its integers count, if they are durations
 */
record ParquetColumn(ColumnSchema schema, ValueType type, @Nullable ChronoUnit unit) {
  private static final int DIGITS_OF_A_DOUBLE = 15;
  private static final DateTimeFormatter DAY_OF_ERA =
      new DateTimeFormatterBuilder()
          .appendValue(ChronoField.YEAR_OF_ERA, 4, 10, SignStyle.NEVER)
          .appendPattern("-MM-dd")
          .toFormatter(Locale.ROOT);

  static ParquetColumn of(ColumnSchema schema, @Nullable ChronoUnit unit) throws TransferException {
    ValueType type =
        switch (schema.logicalType()) {
          case null ->
              switch (schema.type()) {
                case BOOLEAN -> ValueType.BOOLEAN;
                case INT32, INT64 -> ValueType.BIGINT;
                case FLOAT, DOUBLE -> ValueType.DOUBLE;
                case INT96 -> ValueType.TIMESTAMP;
                default -> null;
              };
          case LogicalType.IntType whole ->
              whole.isSigned() || whole.bitWidth() < Long.SIZE
                  ? ValueType.BIGINT
                  : ValueType.UNSIGNED;
          case LogicalType.DecimalType decimal ->
              decimal.scale() == 0 ? ValueType.BIGINT : ValueType.DOUBLE;
          case LogicalType.Float16Type _ -> ValueType.DOUBLE;
          case LogicalType.TimestampType _, LogicalType.DateType _ -> ValueType.TIMESTAMP;
          case LogicalType.StringType _,
              LogicalType.NullType _,
              LogicalType.EnumType _,
              LogicalType.JsonType _,
              LogicalType.UuidType _,
              LogicalType.TimeType _ ->
              ValueType.TEXT;
          default -> null;
        };
    if (type == null) {
      throw new TransferException(
          "column %s is of a type that a table cannot hold, such as bytes; make it text or leave it out"
              .formatted(quote(schema.name())));
    }
    return new ParquetColumn(schema, type, unit);
  }

  /** The type that a new field gets. */
  TypeName newType() {
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal
        && decimal.scale() > 0
        && decimal.precision() > DIGITS_OF_A_DOUBLE) {
      return new TypeName("numeric", List.of(decimal.precision(), decimal.scale()), null, false);
    }
    return TypeName.of(
        unit != null ? ValueType.INTERVAL : type == ValueType.TIMESTAMP ? ValueType.TEXT : type);
  }

  /** Whether it has only NULLs, and so no type of its own. */
  boolean isUntyped() {
    return schema.logicalType() instanceof LogicalType.NullType;
  }

  String name() {
    return schema.name();
  }

  /** Whether it holds dates or times that need a zone. */
  boolean isLocal() {
    return schema.logicalType() instanceof LogicalType.DateType
        || schema.type() == PhysicalType.INT96
        || (schema.logicalType() instanceof LogicalType.TimestampType time
            && !time.isAdjustedToUTC());
  }

  @Nullable Object read(RowReader row) {
    int index = schema.columnIndex();
    if (isUntyped() || row.isNull(index)) {
      return null;
    }
    if (schema.logicalType() instanceof LogicalType.IntType whole && !whole.isSigned()) {
      return type == ValueType.UNSIGNED
          ? new BigInteger(Long.toUnsignedString(row.getLong(index)))
          : Integer.toUnsignedLong(row.getInt(index));
    }
    if (schema.type() == PhysicalType.INT96) {
      // It names no zone. Spark writes UTC, and others the time as it reads.
      return LocalDateTime.ofInstant(row.getTimestamp(index), ZoneOffset.UTC);
    }
    return type == ValueType.TIMESTAMP && !isLocal()
        ? row.getTimestamp(index)
        : row.getValue(index);
  }

  /**
   * Spells a value for a column of some type.
   *
   * @throws ArithmeticException if that would change it
   */
  String spell(Object value, ValueType target, boolean mayRound) {
    if (value instanceof LocalDate day && target == ValueType.DATE) {
      return DAY_OF_ERA.format(day) + (day.getYear() < 1 ? " BC" : "");
    }
    if (!(value instanceof Number number)) {
      return value.toString();
    }
    if (unit != null && target == ValueType.INTERVAL) {
      return Duration.of(number.longValue(), unit).toString();
    }
    boolean isFloat = value instanceof Double || value instanceof Float;
    if (target == ValueType.DOUBLE && isFloat) {
      return NanText.exactly(number.doubleValue());
    }
    if (target == ValueType.DOUBLE) {
      var exact = new BigDecimal(value.toString());
      if (!mayRound
          && exact.stripTrailingZeros().scale() <= 0
          && new BigDecimal(exact.doubleValue()).compareTo(exact) != 0) {
        throw new ArithmeticException("a whole number would lose digits");
      }
      return Double.toString(exact.doubleValue());
    }
    if (target.isInteger()
        && (value instanceof BigDecimal || (isFloat && Double.isFinite(number.doubleValue())))) {
      return NumberStyle.whole(isFloat ? new BigDecimal(number.doubleValue()) : (BigDecimal) value);
    }
    return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
  }

  /** Text goes only where Parquet has no type of its own, and a bare number is no time. */
  boolean suits(ValueType target) {
    return switch (target) {
      case TEXT, NUMERIC -> true;
      case BOOLEAN -> type == target;
      case INTERVAL -> unit != null || !type.isNumber();
      default -> type.isNumber() == target.isNumber();
    };
  }
}
