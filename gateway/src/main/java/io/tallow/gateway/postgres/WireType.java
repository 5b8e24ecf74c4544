package io.tallow.gateway.postgres;

import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL types that clients may send. Results use only one for each {@link ValueType}. */
enum WireType {
  BOOL(16, 1000, 1, ValueType.BOOLEAN),
  INT2(21, 1005, 2, ValueType.SMALLINT),
  INT4(23, 1007, 4, ValueType.INTEGER),
  INT8(20, 1016, 8, ValueType.BIGINT),
  FLOAT4(700, 1021, 4, ValueType.REAL),
  FLOAT8(701, 1022, 8, ValueType.DOUBLE),
  NUMERIC(1700, 1231, -1, ValueType.NUMERIC),
  TEXT(25, 1009, -1, ValueType.TEXT),
  VARCHAR(1043, 1015, -1, ValueType.TEXT),
  DATE(1082, 1182, 4, ValueType.DATE),
  TIME(1083, 1183, 8, ValueType.TIME),
  TIMESTAMP(1114, 1115, 8, ValueType.LOCAL_TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, ValueType.TIMESTAMP),
  INTERVAL(1186, 1187, 16, ValueType.INTERVAL);

  /** Binary dates and times count days and microseconds from the year 2000. */
  static final long EPOCH_DAY = 10_957;

  static final long EPOCH_MICROS = EPOCH_DAY * (Timestamps.DAY / Timestamps.MICROSECOND);

  /** What a binary NUMERIC can have for a sign, apart from zero. */
  static final int NEGATIVE = 0x4000;

  static final int NAN = 0xC000;
  static final int INFINITY = 0xD000;
  static final int MINUS_INFINITY = 0xF000;

  private static final List<WireType> ALL = List.of(values());

  final int oid;
  final int arrayOid;
  final int length;
  final ValueType valueType;

  WireType(int oid, int arrayOid, int length, ValueType valueType) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    this.valueType = valueType;
  }

  /** For an array, its elements' type. */
  static WireType of(ValueType type) {
    for (WireType wire : ALL) {
      if (wire.valueType == type.element()) {
        return wire;
      }
    }
    // Unsigned integers, which PostgreSQL lacks.
    return NUMERIC;
  }

  /** Intervals go out as text, since pgjdbc can read their own type only by way of pg_catalog. */
  static WireType ofResult(ValueType type) {
    return type == ValueType.INTERVAL ? TEXT : of(type);
  }

  /** The type with this id or whose array has it. Null for any other, which counts as untyped. */
  static @Nullable WireType withOid(int oid) {
    for (WireType type : ALL) {
      if (type.oid == oid || type.arrayOid == oid) {
        return type;
      }
    }
    return null;
  }
}
