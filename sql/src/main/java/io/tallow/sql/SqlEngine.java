package io.tallow.sql;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.SqlLimits;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs statements. One engine serves all of a gateway's threads; each session stays on one. */
public final class SqlEngine {
  public SqlEngine(SqlLimits limits) {}

  /**
   * Runs one statement. The future completes once the first page is in hand, or fails with a {@link
   * TallowException}; this method itself never throws.
   *
   * @param idempotencyKey passed on with a schema change
   */
  public CompletableFuture<Result> execute(
      Session session, String sql, @Nullable String idempotencyKey) {
    return CompletableFuture.failedFuture(
        new TallowException(ErrorCode.NOT_SUPPORTED, "statements cannot be run yet"));
  }
}
