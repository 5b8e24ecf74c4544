package io.tallow.gateway.postgres;

import io.tallow.model.expression.ValueType;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The PostgreSQL types that clients may send. Results use only one for each {@link ValueType}. */
enum WireType {
  BOOL(16, 1000, 1, ValueType.BOOLEAN),
  INT2(21, 1005, 2, ValueType.BIGINT),
  INT4(23, 1007, 4, ValueType.BIGINT),
  INT8(20, 1016, 8, ValueType.BIGINT),
  FLOAT4(700, 1021, 4, ValueType.DOUBLE),
  FLOAT8(701, 1022, 8, ValueType.DOUBLE),
  NUMERIC(1700, 1231, -1, ValueType.DOUBLE),
  TEXT(25, 1009, -1, ValueType.TEXT),
  VARCHAR(1043, 1015, -1, ValueType.TEXT),
  DATE(1082, 1182, 4, ValueType.TIMESTAMP),
  TIMESTAMP(1114, 1115, 8, ValueType.TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, ValueType.TIMESTAMP),
  INTERVAL(1186, 1187, 16, ValueType.INTERVAL);

  /** Binary times count microseconds from here. */
  static final Instant EPOCH = Instant.parse("2000-01-01T00:00:00Z");

  /** A binary NUMERIC is a list of digits in this base. */
  static final int NUMERIC_BASE = 10_000;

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

  /** Times are always TIMESTAMPTZ: clients read a zoneless one in their own zone, and shift it. */
  static WireType of(ValueType type) {
    return switch (type) {
      case BOOLEAN -> BOOL;
      case BIGINT -> INT8;
      case UNSIGNED -> NUMERIC;
      case DOUBLE -> FLOAT8;
      case TEXT -> TEXT;
      case TIMESTAMP -> TIMESTAMPTZ;
      case INTERVAL -> INTERVAL;
    };
  }

  /** Intervals go out as text, since pgjdbc can read their own type only by way of pg_catalog. */
  static WireType ofResult(ValueType type) {
    return type == ValueType.INTERVAL ? TEXT : of(type);
  }

  /** The type with this id or whose array has it. Null for any other, which counts as untyped. */
  static @Nullable WireType withOid(int oid) {
    for (WireType type : values()) {
      if (type.oid == oid || type.arrayOid == oid) {
        return type;
      }
    }
    return null;
  }
}
