package io.tallow.sql.pgcatalog;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The functions that pg_type names. Drivers tell a type's wire format by their names. */
public final class PgProc {
  private static final long FIRST_OID = 10_000;

  /** By name. PostgreSQL fixes other numbers, which no driver relies on. */
  public static final Map<String, Long> OIDS = number();

  private PgProc() {}

  /** The function for a job: "in", "out", "recv" or "send". */
  static String nameOf(PgType type, boolean ofArray, String job) {
    boolean hasUnderscore =
        type == PgType.NUMERIC
            || type.category == 'D'
            || type.category == 'T'
            || type == PgType.UUID;
    return (ofArray ? "array_" : type.shortName() + (hasUnderscore ? "_" : "")) + job;
  }

  private static Map<String, Long> number() {
    Map<String, Long> oids = new LinkedHashMap<>();
    for (PgType type : PgType.values()) {
      for (String job : List.of("in", "out", "recv", "send")) {
        oids.putIfAbsent(nameOf(type, true, job), FIRST_OID + oids.size());
        oids.putIfAbsent(nameOf(type, false, job), FIRST_OID + oids.size());
      }
    }
    return Collections.unmodifiableMap(oids);
  }
}
