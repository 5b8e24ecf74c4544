package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import io.tallow.model.expression.NanText;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** A column of a Parquet file, and the type that a new column gets for it. */
record ParquetColumn(ColumnSchema schema, ValueType type) {
  static ParquetColumn of(ColumnSchema schema) throws TransferException {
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
    return new ParquetColumn(schema, type);
  }

  String name() {
    return schema.name();
  }

  /** Whether it holds dates or times that need a zone. */
  boolean isLocal() {
    return schema.logicalType() instanceof LogicalType.DateType
        || (schema.logicalType() instanceof LogicalType.TimestampType time
            && !time.isAdjustedToUTC());
  }

  @Nullable Object read(RowReader row) {
    int index = schema.columnIndex();
    if (row.isNull(index)) {
      return null;
    }
    if (schema.logicalType() instanceof LogicalType.IntType whole && !whole.isSigned()) {
      return type == ValueType.UNSIGNED
          ? new BigInteger(Long.toUnsignedString(row.getLong(index)))
          : Integer.toUnsignedLong(row.getInt(index));
    }
    return type == ValueType.TIMESTAMP && !isLocal()
        ? row.getTimestamp(index)
        : row.getValue(index);
  }

  /** Spells a value for a column of some type, or gives null if that would change it. */
  @Nullable String spell(Object value, ValueType target, boolean mayRound) {
    boolean isFloat = value instanceof Double || value instanceof Float;
    if (isFloat && target == ValueType.DOUBLE) {
      double number = ((Number) value).doubleValue();
      return Double.isNaN(number) ? NanText.exactly(number) : Double.toString(number);
    }
    if (target == ValueType.TEXT || (target == type && !(value instanceof BigDecimal))) {
      return value instanceof BigDecimal decimal ? decimal.toPlainString() : value.toString();
    }
    if (!target.isNumeric()
        || !(value instanceof Number number)
        || !Double.isFinite(number.doubleValue())) {
      return null;
    }
    BigDecimal exact =
        isFloat ? new BigDecimal(number.doubleValue()) : new BigDecimal(value.toString());
    boolean isWhole = exact.stripTrailingZeros().scale() <= 0;
    if (target == ValueType.DOUBLE) {
      boolean losesDigits = isWhole && new BigDecimal(exact.doubleValue()).compareTo(exact) != 0;
      return losesDigits && !mayRound ? null : Double.toString(exact.doubleValue());
    }
    return isWhole && target.holds(exact.toBigInteger()) ? exact.toBigInteger().toString() : null;
  }
}
