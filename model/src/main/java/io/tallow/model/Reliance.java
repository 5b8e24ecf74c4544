package io.tallow.model;

import io.tallow.model.TableChange.Kind;
import java.util.List;

/** What planned work relies on in its table, and so which kinds of change it survives. */
public enum Reliance {
  /** A scan at a region, whose answer also confirms the database's limits to the gateway. */
  SCAN,
  /** A query's plan at a gateway, which applies the limits that it knows when it runs the plan. */
  PLAN,
  /** Encoded rows, which name their columns by id and were judged by the database's limits. */
  WRITE,
  /** A read whose names are already resolved, such as a result that is being fetched. */
  BEGUN_READ,
  /**
   * Rows that are stored late, and must end up as if they had been stored in time. They would
   * escape a truncation, and also the expiry that came before a longer TTL.
   */
  ROWS;

  boolean survives(List<Kind> kinds) {
    return kinds.stream().allMatch(this::survives);
  }

  private boolean survives(Kind kind) {
    return switch (kind) {
      case FIELDS_ADDED, TAGS_ADDED, VIEWS, DESCRIPTION -> this != SCAN && this != PLAN;
      // A read that went on would see the rows of a block whose other changes it has missed.
      case ROWS_ADDED -> this == WRITE || this == ROWS;
      case LIMITS -> this != SCAN && this != WRITE;
      case FIELDS_ALTERED, KEY_ALTERED, NAME, EXPIRY, ROLLUPS, CONSTRAINTS -> this == ROWS;
      case TTL_RAISED, ROWS_REPLACED -> false;
    };
  }
}
