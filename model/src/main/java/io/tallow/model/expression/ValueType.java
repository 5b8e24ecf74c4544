package io.tallow.model.expression;

import io.tallow.model.Column;
import io.tallow.model.ColumnType;
import io.tallow.model.Declaration;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/** The type of an expression. Columns store only those that {@link #of} gives. */
public enum ValueType {
  /** Zero or one. */
  BOOLEAN("boolean", Storage.LONGS),
  BIGINT("bigint", Storage.LONGS),
  UNSIGNED("bigint unsigned", Storage.LONGS),
  DOUBLE("double precision", Storage.DOUBLES),
  TEXT("text", Storage.TEXTS),
  /** Nanoseconds since 1970 in UTC. */
  TIMESTAMP("timestamp with time zone", Storage.LONGS),
  INTERVAL("interval", Storage.TEXTS),
  SMALLINT("smallint", Storage.LONGS),
  INTEGER("integer", Storage.LONGS),
  /** A double that a float holds exactly. */
  REAL("real", Storage.DOUBLES),
  /** An exact decimal, held as the text that it prints as. */
  NUMERIC("numeric", Storage.TEXTS),
  /** Days since 1970. The least and the greatest long are the infinities. */
  DATE("date", Storage.LONGS),
  /** Nanoseconds since midnight, up to and including 24:00. */
  TIME("time without time zone", Storage.LONGS),
  /** A wall-clock reading, held as if it were a time in UTC. */
  LOCAL_TIMESTAMP("timestamp without time zone", Storage.LONGS),

  BOOLEAN_ARRAY(BOOLEAN),
  BIGINT_ARRAY(BIGINT),
  UNSIGNED_ARRAY(UNSIGNED),
  DOUBLE_ARRAY(DOUBLE),
  TEXT_ARRAY(TEXT),
  TIMESTAMP_ARRAY(TIMESTAMP),
  INTERVAL_ARRAY(INTERVAL),
  SMALLINT_ARRAY(SMALLINT),
  INTEGER_ARRAY(INTEGER),
  REAL_ARRAY(REAL),
  NUMERIC_ARRAY(NUMERIC),
  DATE_ARRAY(DATE),
  TIME_ARRAY(TIME),
  LOCAL_TIMESTAMP_ARRAY(LOCAL_TIMESTAMP),

  /** The id of an object in pg_catalog. It is a bigint to all but drivers. */
  OID("oid", Storage.LONGS),
  OID_ARRAY(OID),
  /** Held as its usual text, in lower case. */
  @Since(5)
  UUID("uuid", Storage.TEXTS),
  @Since(5)
  UUID_ARRAY(UUID);

  /** Which kind of {@link Vector} holds the values. */
  public enum Storage {
    LONGS,
    DOUBLES,
    TEXTS
  }

  private final String sqlName;
  private final Storage storage;
  private final @Nullable ValueType element;

  ValueType(String sqlName, Storage storage) {
    this.sqlName = sqlName;
    this.storage = storage;
    this.element = null;
  }

  ValueType(ValueType element) {
    this.sqlName = element.sqlName + "[]";
    this.storage = Storage.TEXTS;
    this.element = element;
  }

  public static ValueType of(ColumnType type) {
    return switch (type) {
      case TIMESTAMP -> TIMESTAMP;
      case DOUBLE -> DOUBLE;
      case BIGINT -> BIGINT;
      case UNSIGNED -> UNSIGNED;
      case BOOLEAN -> BOOLEAN;
      case TEXT -> TEXT;
    };
  }

  /** The type of a column's values in scans and writes, where every tag is a text. */
  public static ValueType of(Column column) {
    return column.type() == ColumnType.BIGINT ? shownFor(column) : of(column.type());
  }

  /** The type that a column has for its users. */
  public static ValueType shownFor(Column column) {
    Declaration.Type declared = column.declaration().type();
    return declared == null ? of(column.type()) : valueOf(declared.name());
  }

  public String sqlName() {
    return sqlName;
  }

  public Storage storage() {
    return storage;
  }

  /** Whether {@link Values} packs it into text. Two such texts can differ and still be equal. */
  public boolean isPacked() {
    return storage == Storage.TEXTS && this != TEXT;
  }

  public boolean isInteger() {
    return this == BIGINT || this == INTEGER || this == UNSIGNED || this == SMALLINT || this == OID;
  }

  public boolean isNumber() {
    return isInteger() || storage == Storage.DOUBLES || this == NUMERIC;
  }

  public boolean isTimestamp() {
    return this == TIMESTAMP || this == LOCAL_TIMESTAMP;
  }

  public boolean isArray() {
    return element != null;
  }

  /** The type of an array's elements, or this type if it is no array. */
  public ValueType element() {
    return element == null ? this : element;
  }

  /** The type of an array of these. */
  public ValueType array() {
    for (ValueType type : values()) {
      if (type.element == this) {
        return type;
      }
    }
    throw new TallowException(
        ErrorCode.NOT_SUPPORTED, "an array of several dimensions is not supported");
  }
}
