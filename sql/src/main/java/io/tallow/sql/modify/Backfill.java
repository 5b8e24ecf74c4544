package io.tallow.sql.modify;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.StatementTry.Phase;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.KeyedTry;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Result;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.catalog.Catalog;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.run.Draining;
import io.tallow.sql.syntax.Modification;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT ... SELECT of any size, whose ON CONFLICT keeps every stored value. One that has too
 * many rows to list is stored in pieces, as any large load is. No single procedure then has its
 * outcome, so it takes its idempotency key before the first piece, as a plain INSERT does.
 */
final class Backfill {
  /**
   * A piece's keys pass the loops of a gateway, an owner and the leader, and must not hold them up.
   */
  private static final int VALUES_IN_A_PIECE = Edits.MOST_VALUES / 15;

  private final Session session;
  private final Function<List<List<Constant>>, CompletableFuture<Effect>> effects;
  private final Deque<List<Constant>> held = new ArrayDeque<>();
  private long heldValues;
  private final Modification.Upsert upsert;
  private final @Nullable String key;
  private final @Nullable UpsertedKeys keys;
  private @Nullable KeyedTry own;
  private boolean isLarge;
  private long stored;

  Backfill(
      Session session,
      Modification.Upsert upsert,
      Targets targets,
      @Nullable String key,
      Function<List<List<Constant>>, CompletableFuture<Effect>> effects) {
    this.session = session;
    this.upsert = upsert;
    this.key = key;
    this.effects = effects;
    boolean updates = !requireNonNull(upsert.conflict()).assignments().isEmpty();
    this.keys = updates ? new UpsertedKeys(session.backend(), targets) : null;
  }

  /**
   * Whether it does nothing on a conflict, or only sets each {@code f = coalesce(t.f, EXCLUDED.f)}.
   */
  static boolean keepsStoredValues(Modification.Upsert upsert) {
    Modification.Conflict conflict = upsert.conflict();
    return conflict != null
        && conflict.assignments().stream()
            .allMatch(each ->
                each.value() instanceof Syntax.Call call
                    && call.name().equals("coalesce")
                    && call.arguments().size() == 2
                    && names(call.arguments().getFirst(), upsert.alias().text(), each.column())
                    && names(call.arguments().getLast(), "excluded", each.column()));
  }

  private static boolean names(Syntax value, String row, Name field) {
    return value instanceof Syntax.ColumnName(TableName table, Name column)
        && table != null
        && table.name().text().equalsIgnoreCase(row)
        && column.text().equals(field.text());
  }

  /** Stores the rows in pieces, or gives their effect to {@code whole} if they can be listed. */
  CompletableFuture<Result> run(
      Plan source, List<TableSchema> tables, Function<Effect, CompletableFuture<Result>> whole) {
    List<ValueType> types = source.types();
    Reservation memory = session.backend().reserve(session.database());
    return Draining.forEach(
            Edits.pagesOf(session, source, tables),
            page -> noteKeys(page, memory).thenCompose(_ -> take(types, page, 0)))
        .thenCompose(
            _ -> keys == null ? completedFuture(this) : keys.requireDistinct().thenApply(_ -> this))
        .whenComplete((_, _) -> memory.close())
        .thenCompose(_ -> isLarge ? storePiece() : completedFuture(true))
        .exceptionallyCompose(failure -> isLarge ? fail(failure) : failedFuture(failure))
        .thenCompose(
            _ -> isLarge ? succeed() : effects.apply(List.copyOf(held)).thenCompose(whole));
  }

  /** A piece finds only the keys that it repeats itself. */
  private CompletableFuture<?> noteKeys(Page page, Reservation memory) {
    return keys == null ? completedFuture(page) : keys.add(page, memory);
  }

  private CompletableFuture<?> takeKey() {
    if (key == null || own != null) {
      return completedFuture(this);
    }
    own =
        session
            .backend()
            .newTry(new Catalog(session).authorize(upsert.table(), Backend.Access.WRITE), key);
    return own.begin()
        .thenAccept(earlier -> {
          if (earlier.isPresent()) {
            throw earlier.get().refusalOfRepeat();
          }
        });
  }

  private CompletableFuture<Result> succeed() {
    Result result = Result.done(upsert.command() + " " + stored);
    return own == null
        ? completedFuture(result)
        : own.succeed(result.command()).thenApply(_ -> result);
  }

  /** The statement must not start again, since that could store its pieces twice. */
  private <T> CompletableFuture<T> fail(Throwable failure) {
    TallowException cause =
        Replanning.isStale(failure)
                || TallowException.of(failure).code() == ErrorCode.SERIALIZATION_FAILURE
            ? Replanning.tableChanged()
            : TallowException.of(failure);
    TallowException error =
        stored == 0
            ? cause
            : new TallowException(
                cause.code(), cause.getMessage() + "; at least " + stored + " rows were stored");
    Phase phase = session.transaction().hasChanges() ? Phase.FAILED : Phase.HARMLESS;
    return own == null
        ? failedFuture(error)
        : own.fail(phase, error.getMessage()).thenCompose(_ -> failedFuture(error));
  }

  private CompletableFuture<Boolean> take(List<ValueType> types, Page page, int from) {
    int next = from;
    while (next < page.size() && !isFull()) {
      held.add(Edits.rowOf(types, page, next++));
      heldValues += Edits.weightOf(held.getLast());
    }
    Edits.hold(session, heldValues);
    int rest = next;
    return isFull()
        ? storePiece().thenCompose(_ -> take(types, page, rest))
        : completedFuture(true);
  }

  private boolean isFull() {
    return heldValues > (isLarge ? VALUES_IN_A_PIECE : Edits.MOST_VALUES);
  }

  private CompletableFuture<Boolean> storePiece() {
    isLarge = true;
    List<List<Constant>> piece = new ArrayList<>();
    for (long left = Math.max(0, heldValues - VALUES_IN_A_PIECE); heldValues > left; ) {
      piece.add(held.remove());
      heldValues -= Edits.weightOf(piece.getLast());
    }
    var admission = new Admission();
    return takeKey()
        .thenCompose(_ ->
            Edits.untilSerialized(
                session,
                () ->
                    effects
                        .apply(piece)
                        .thenCompose(effect -> admission.of(session, effect))
                        .thenCompose(effect -> effect.carryOut(session, null))))
        .thenApply(count -> {
          stored += count.rows();
          return true;
        });
  }
}
