package io.tallow.sql.run;

import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.ResultColumn;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Keeps the rest of a result in a spill file, so that it no longer depends on its tables. */
public final class KeptPages {
  private static final int VALUES_IN_A_BLOCK = 100_000;

  private KeptPages() {}

  /** The file lasts as long as the statement whose backend this is. */
  public static CompletableFuture<Pages> ofRest(Backend backend, Result result) {
    var worker =
        new SpilledRows.Worker() {
          @Override
          public <T> CompletableFuture<T> work(long values, Supplier<T> task) {
            return backend.compute(task);
          }
        };
    var kept =
        new SpilledRows(
            worker,
            backend.newSpillFile(),
            result.columns().stream().map(ResultColumn::type).toList(),
            VALUES_IN_A_BLOCK);
    return Draining.forEach(result.rest(), kept::add).thenApply(_ -> kept);
  }
}
