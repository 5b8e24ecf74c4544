package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Session;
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

/**
 * An INSERT ... SELECT of any size, whose ON CONFLICT keeps every stored value. Storing a row twice
 * changes nothing, so one that has too many rows to list is stored in pieces, as any large load is.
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
  private boolean isLarge;
  private long stored;

  Backfill(Session session, Function<List<List<Constant>>, CompletableFuture<Effect>> effects) {
    this.session = session;
    this.effects = effects;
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

  /** Stores all but the last piece, and gives the effect of that one. */
  CompletableFuture<Effect> run(Plan source, List<TableSchema> tables) {
    List<ValueType> types = source.types();
    return Draining.forEach(Edits.pagesOf(session, source, tables), page -> take(types, page, 0))
        .thenCompose(_ -> effects.apply(List.copyOf(held)))
        .thenApply(last ->
            new Effect(last.table(), last.correction(), stored, last.columns(), last.returned()))
        .exceptionallyCompose(failure -> {
          TallowException error =
              Replanning.isStale(failure) ? Replanning.tableChanged() : TallowException.of(failure);
          return failedFuture(
              stored == 0
                  ? failure
                  : new TallowException(
                      error.code(),
                      error.getMessage() + "; at least " + stored + " rows were stored"));
        });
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

  private CompletableFuture<?> storePiece() {
    isLarge = true;
    List<List<Constant>> piece = new ArrayList<>();
    for (long left = heldValues - VALUES_IN_A_PIECE; heldValues > left; ) {
      piece.add(held.remove());
      heldValues -= Edits.weightOf(piece.getLast());
    }
    return Edits.untilSerialized(
            session,
            () ->
                effects
                    .apply(piece)
                    .thenCompose(effect -> Modifications.carryOut(session, effect, null)))
        .thenAccept(count -> stored += count.rows());
  }
}
