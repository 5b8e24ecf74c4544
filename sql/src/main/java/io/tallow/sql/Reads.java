package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.sql.api.ReadBackend;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.Context;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.template.Planned;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The way in for a language other than SQL. It runs plans as SQL's are run, and only reads. */
public final class Reads {
  private final Queries queries;
  private final Session session;

  Reads(Queries queries, Session session) {
    this.queries = queries;
    this.session = session;
  }

  public ReadBackend backend() {
    return session.backend();
  }

  /**
   * Plans against one version of each table, and runs the plan. If a version turns out stale before
   * the first rows are in hand, it plans again (S5).
   *
   * @param planning finds the tables, and gives the rest of the work. That must use no more of the
   *     session, since a worker does it if it turns out too slow for the session's thread.
   */
  public CompletableFuture<Result> run(Function<Tables, Supplier<Planned>> planning) {
    return completedFuture(planning)
        .thenCompose(_ ->
            queries.runPlan(
                Context.running(session, List.of()),
                tables -> tables.computed(planning, () -> planning.apply(tables))));
  }
}
