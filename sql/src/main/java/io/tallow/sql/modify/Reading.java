package io.tallow.sql.modify;

import io.tallow.model.TableSchema;
import io.tallow.model.scan.Correction;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An UPDATE, a DELETE or an upsert, bound to the rows as they are at one time. */
interface Reading {
  TableSchema table();

  /** Whether a subquery, a join or the source of its rows reads the table that it changes. */
  boolean readsOwnTable();

  /** Whether it could misjudge an expired row, because its subqueries see only live ones. */
  default boolean mayMissPartners() {
    return false;
  }

  /** Whether its subqueries run a second time, and then also see the rows that can come back. */
  default boolean readsHiddenRows() {
    return false;
  }

  /** What the client should know about the outcome, if anything. */
  default @Nullable String notice() {
    return null;
  }

  /**
   * Whether it would do the same to each stored row that an earlier reading's correction changes.
   */
  CompletableFuture<Boolean> confirms(Correction staged);
}
