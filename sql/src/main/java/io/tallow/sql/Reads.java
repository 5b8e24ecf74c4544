package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.TallowException;
import io.tallow.model.memory.Scratch;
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
import org.jspecify.annotations.Nullable;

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
        .thenCompose(
            _ -> queries.runPlan(Context.running(session, List.of()), new InHalves(planning)));
  }

  private final class InHalves implements Function<Tables, Planned> {
    private final Function<Tables, Supplier<Planned>> firstHalf;
    private @Nullable CompletableFuture<Planned> onWorker;

    InHalves(Function<Tables, Supplier<Planned>> firstHalf) {
      this.firstHalf = firstHalf;
    }

    @Override
    public Planned apply(Tables tables) {
      CompletableFuture<Planned> ended = onWorker;
      if (ended != null) {
        onWorker = null;
        // A refusal is thrown here, so that it too waits for the tables' versions to be confirmed.
        if (ended.isCompletedExceptionally()
            && TallowException.unwrap(ended.exceptionNow()) instanceof TallowException refusal) {
          throw refusal;
        }
        return ended.join();
      }
      Supplier<Planned> secondHalf = Scratch.briefly(() -> firstHalf.apply(tables));
      try {
        return Scratch.briefly(secondHalf);
      } catch (TallowException refusal) {
        if (!Scratch.isTooSlow(refusal)) {
          throw refusal;
        }
      }
      onWorker = session.backend().compute(secondHalf);
      throw tables.pendingOn(onWorker.handle((_, _) -> true));
    }
  }
}
