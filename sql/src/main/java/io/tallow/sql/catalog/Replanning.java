package io.tallow.sql.catalog;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ColumnUse;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.syntax.TableName;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs a statement against one version of each table, and wholly again if one was stale (S5). */
public final class Replanning<T> {
  private static final int MOST_ATTEMPTS = 20;
  private static final Set<ErrorCode> REFUSALS_BY_COLUMNS =
      Set.of(ErrorCode.NOT_NULL_VIOLATION, ErrorCode.OUT_OF_RANGE, ErrorCode.TEXT_TOO_LONG);

  /** Binding and then running, kept apart because their errors are treated differently. */
  public interface Work<T> {
    Supplier<CompletableFuture<T>> bind(TableSchema table);
  }

  /** The same for a statement that finds its tables as it is bound, perhaps several times. */
  public interface WorkOnTables<T> {
    Supplier<CompletableFuture<T>> bind(Tables tables);
  }

  private final Session session;
  private final WorkOnTables<T> work;
  private final Supplier<TallowException> givingUp;
  private int attempts;

  private Replanning(Session session, WorkOnTables<T> work, Supplier<TallowException> givingUp) {
    this.givingUp = givingUp;
    this.session = session;
    this.work = work;
  }

  public static <T> CompletableFuture<T> run(
      Session session, TableName name, Backend.Access access, Work<T> work) {
    return run(
        session,
        tables -> confirmingRefusals(session, tables, work.bind(tables.stored(name, access))));
  }

  public static <T> CompletableFuture<T> run(Session session, WorkOnTables<T> work) {
    return run(session, work, Replanning::tableChanged);
  }

  /** The same, with the error for tables that have changed during every one of many attempts. */
  public static <T> CompletableFuture<T> run(
      Session session, WorkOnTables<T> work, Supplier<TallowException> givingUp) {
    return new Replanning<>(session, work, givingUp).attempt();
  }

  /** Gives an answer that needs no rows, once a region has confirmed the table's version. */
  public static <T> Supplier<CompletableFuture<T>> confirmed(
      Session session, TableSchema table, @Nullable ColumnUse use, T answer) {
    return () -> session.backend().scan(table, Planner.probe(table), use).thenApply(_ -> answer);
  }

  public static boolean isStale(Throwable failure) {
    return TallowException.unwrap(failure) instanceof StaleSchemaException;
  }

  public static TallowException tableChanged() {
    return new TallowException(
        ErrorCode.UNAVAILABLE, "the table changed while the statement ran; run it again");
  }

  private CompletableFuture<T> attempt() {
    if (++attempts > MOST_ATTEMPTS) {
      throw givingUp.get();
    }
    return start(new Tables(session))
        .exceptionallyCompose(failure -> isStale(failure) ? attempt() : failedFuture(failure));
  }

  private CompletableFuture<T> start(Tables tables) {
    Supplier<CompletableFuture<T>> bound;
    try {
      tables.startBinding();
      bound = work.bind(tables);
    } catch (Tables.Pending pending) {
      return pending.awaited.thenCompose(_ -> start(tables));
    } catch (StaleSchemaException stale) {
      return failedFuture(stale);
    } catch (TallowException refusal) {
      // The column may exist by now. A region can tell, even while the coordinators are away.
      return tables.confirm(refusal).thenCompose(CompletableFuture::failedFuture);
    }
    return bound.get();
  }

  /**
   * Has a region confirm the tables' versions before work fails for a value that their columns
   * refuse. Work that has had an effect by then fails as it is, since it must not start again.
   */
  public static <T> Supplier<CompletableFuture<T>> confirmingRefusals(
      Session session, Tables tables, Supplier<CompletableFuture<T>> work) {
    long changes = session.transaction().changeCount();
    return () ->
        CompletableFuture.completedFuture(work)
            .thenCompose(Supplier::get)
            .exceptionallyCompose(failure ->
                TallowException.unwrap(failure) instanceof TallowException refusal
                        && REFUSALS_BY_COLUMNS.contains(refusal.code())
                        && session.transaction().changeCount() == changes
                    ? tables.confirm(refusal).thenCompose(CompletableFuture::failedFuture)
                    : failedFuture(failure));
  }
}
