package io.tallow.influxql;

import io.tallow.influxql.syntax.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The statements about whole databases that collectors send before they write. */
public interface Databases {
  /** Those that the client may read or write to, in order. */
  CompletableFuture<List<String>> names();

  /** Throws if the client may not make the change. It is asked before any statement runs. */
  void check(Statement.ChangeDatabase change);

  CompletableFuture<?> apply(Statement.ChangeDatabase change);
}
