package io.tallow.sql.pgcatalog;

import io.tallow.model.TableDeclaration;
import java.util.Map;

/** The ids that PostgreSQL fixes, and those that Tallow derives from its own. */
public final class Oids {
  public static final long OWNER = 10;
  static final long DEFAULT_COLLATION = 100;
  static final long HEAP = 2;
  static final long PG_CLASS = 1259;
  static final long BTREE = 403;
  static final long FIRST_OF_VIEWS = 12_000;
  private static final long FIRST_OF_USERS = 16_384;
  private static final long FIRST_OF_INDEXES = 1_000_000_000;

  /** The schemas, by name. */
  public static final Map<String, Long> NAMESPACES =
      Map.of("pg_catalog", 11L, "public", 2200L, "information_schema", 13_000L);

  private Oids() {}

  /**
   * For a database, a table or a view. The two after a table's are its key's index and constraint.
   */
  public static long of(long id) {
    // A table that an open block has made has a negative id.
    return (id < 0 ? Integer.MAX_VALUE : FIRST_OF_USERS) + 3 * id;
  }

  /** For an index other than the key's. The one after it is its constraint's. */
  static long ofIndex(long tableId, int position) {
    return FIRST_OF_INDEXES
        + Math.floorMod(2 * (tableId * TableDeclaration.MOST_INDEXES + position), FIRST_OF_INDEXES);
  }
}
