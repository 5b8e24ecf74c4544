package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ColumnRole;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.Correction;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Decides whether a later reading would do the same to each row that a staged rule changes. Those
 * rows may have been overwritten since, so only their tags and times can still be looked up.
 */
record StagedRule(Correction.ByRule staged, Updates later) {
  CompletableFuture<Boolean> isConfirmed() {
    if (!(later.asRule() instanceof Correction.ByRule now)
        || !now.assignments().equals(staged.assignments())) {
      return completedFuture(false);
    }
    TableSchema table = later.bound().table();
    Expression chosen = Rules.conditionOf(staged.where(), table);
    return later
        .context()
        .session()
        .backend()
        .compute(() ->
            Expressions.conjuncts(Rules.conditionOf(now.where(), table)).stream()
                .filter(part -> !Implication.holds(chosen, part))
                .toList())
        .thenCompose(doubts -> {
          CompletableFuture<Boolean> passed =
              completedFuture(doubts.stream().allMatch(this::readsOnlyKey));
          // One at a time, so that each scan reads only the rows that fail its condition.
          for (Expression doubt : doubts) {
            passed =
                passed.thenCompose(
                    soFar -> soFar ? holdsForStoredKeys(chosen, doubt) : completedFuture(false));
          }
          return passed;
        });
  }

  private boolean readsOnlyKey(Expression condition) {
    return condition.columnIds().stream()
        .noneMatch(id -> later.bound().table().column(id).role() == ColumnRole.FIELD);
  }

  private CompletableFuture<Boolean> holdsForStoredKeys(Expression chosen, Expression condition) {
    Expression fails =
        Expressions.test(Operation.NOT, Expressions.orElse(condition, Constant.FALSE));
    List<Expression> spared =
        Stream.concat(Expressions.conjuncts(chosen).stream(), Stream.of(fails))
            .filter(this::readsOnlyKey)
            .map(this::overRows)
            .toList();
    BoundUpdate bound = later.bound();
    var anyKey =
        new Projection(
            Node.Top.limit(Nodes.where(bound.source(), spared), 1),
            List.of(bound.valueOf(bound.table().rowKey().getLast())));
    return Edits.rowsOf(later.context().session(), later.planOf(anyKey), later.tables().named())
        .thenApply(List::isEmpty);
  }

  private Expression overRows(Expression value) {
    return value instanceof Expression.Column column
        ? later.bound().valueOf(later.bound().table().column(column.id()))
        : value.mapChildren(this::overRows);
  }
}
