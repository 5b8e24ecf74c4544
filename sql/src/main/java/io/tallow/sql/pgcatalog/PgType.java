package io.tallow.sql.pgcatalog;

import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's types, as far as Tallow has them or drivers look for them. */
public enum PgType {
  BOOL(16, 1000, 1, 'B', ValueType.BOOLEAN),
  INT2(21, 1005, 2, 'N', ValueType.SMALLINT),
  INT4(23, 1007, 4, 'N', ValueType.INTEGER),
  INT8(20, 1016, 8, 'N', ValueType.BIGINT),
  OID(26, 1028, 4, 'N', ValueType.OID),
  FLOAT4(700, 1021, 4, 'N', ValueType.REAL),
  FLOAT8(701, 1022, 8, 'N', ValueType.DOUBLE),
  NUMERIC(1700, 1231, -1, 'N', ValueType.NUMERIC),
  TEXT(25, 1009, -1, 'S', ValueType.TEXT),
  VARCHAR(1043, 1015, -1, 'S', ValueType.TEXT),
  BPCHAR(1042, 1014, -1, 'S', ValueType.TEXT),
  NAME(19, 1003, 64, 'S', ValueType.TEXT),
  DATE(1082, 1182, 4, 'D', ValueType.DATE),
  TIME(1083, 1183, 8, 'D', ValueType.TIME),
  TIMESTAMP(1114, 1115, 8, 'D', ValueType.LOCAL_TIMESTAMP),
  TIMESTAMPTZ(1184, 1185, 8, 'D', ValueType.TIMESTAMP),
  INTERVAL(1186, 1187, 16, 'T', ValueType.INTERVAL),
  UUID(2950, 2951, 16, 'U', ValueType.UUID),
  /** The catalog's lists of numbers. A result holds them as text, with spaces between. */
  INT2VECTOR(22, 1006, -1, 'A', ValueType.TEXT),
  OIDVECTOR(30, 1013, -1, 'A', ValueType.TEXT);

  private static final List<PgType> ALL = List.of(values());

  public final int oid;
  public final int arrayOid;

  /** In bytes, or -1 if it varies. */
  public final int length;

  public final ValueType valueType;
  final char category;

  PgType(int oid, int arrayOid, int length, char category, ValueType valueType) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.length = length;
    this.category = category;
    this.valueType = valueType;
  }

  /** For an array, its elements' type. */
  public static PgType of(ValueType type) {
    for (PgType each : ALL) {
      if (each.valueType == type.element()) {
        return each;
      }
    }
    // Unsigned integers, which PostgreSQL lacks.
    return NUMERIC;
  }

  public static int oidOf(ValueType type) {
    return type.isArray() ? of(type).arrayOid : of(type).oid;
  }

  /** The type with this id or whose array has it. */
  public static @Nullable PgType withOid(int oid) {
    for (PgType type : ALL) {
      if (type.oid == oid || type.arrayOid == oid) {
        return type;
      }
    }
    return null;
  }

  /** Its name in pg_type. */
  public String shortName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Its name as format_type gives it. */
  public String sqlName() {
    return switch (this) {
      case VARCHAR -> "character varying";
      case BPCHAR -> "character";
      case NAME, INT2VECTOR, OIDVECTOR -> shortName();
      default -> valueType.sqlName();
    };
  }

  /** The type of a vector's numbers, or 0 for any other type. */
  public int elementOid() {
    return this == INT2VECTOR ? INT2.oid : this == OIDVECTOR ? OID.oid : 0;
  }

  long collation() {
    return category == 'S' ? Oids.DEFAULT_COLLATION : 0;
  }
}
