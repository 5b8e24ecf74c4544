package io.tallow.sql.modify;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Correction;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The rows that one reading of an UPDATE or a DELETE would change. */
final class Listing {
  private final Updates reading;
  private final Effect effect;
  private final Correction.Listed listed;
  private final Map<Correction.Edit, Correction.Edit> byKey = new HashMap<>();

  /** Those that read nothing but the row to be changed. */
  private final List<Expression> ownConditions = new ArrayList<>();

  /**
   * The positions of the compared fields that are assigned, or used outside the own conditions. The
   * value of any other field matters only in that the row is chosen.
   */
  private final int[] decisive;

  Listing(Updates reading, Effect effect) {
    this.reading = reading;
    this.effect = effect;
    listed = (Correction.Listed) Objects.requireNonNull(effect.correction());
    listed.edits().forEach(edit -> byKey.put(keyOf(edit), edit));
    BoundUpdate bound = reading.bound();
    List<Expression> otherUses = new ArrayList<>(bound.values());
    bound.assigned().forEach(column -> otherUses.add(bound.valueOf(column)));
    sortUses(bound.rows(), otherUses);
    Set<Expression> used = Set.copyOf(Expressions.columns(otherUses));
    decisive =
        IntStream.range(0, listed.compared().size())
            .filter(i ->
                used.contains(bound.valueOf(bound.table().column(listed.compared().get(i).id()))))
            .toArray();
  }

  private void sortUses(Node node, List<Expression> otherUses) {
    Node.Table source = reading.bound().source();
    if (node instanceof Node.Filter filter && Nodes.provides(node, source.columns().getFirst())) {
      Predicate<Expression.Column> isForeign = Nodes.of(source).negate();
      filter.conditions().stream()
          .flatMap(condition -> Expressions.conjuncts(condition).stream())
          .forEach(
              part -> (Expressions.reads(part, isForeign) ? otherUses : ownConditions).add(part));
    } else {
      otherUses.addAll(Nodes.expressions(node));
    }
    Nodes.inputs(node).forEach(input -> sortUses(input, otherUses));
  }

  private static Correction.Edit keyOf(Correction.Edit edit) {
    return new Correction.Edit(edit.tags(), edit.time(), null, null);
  }

  Updates reading() {
    return reading;
  }

  Effect effect() {
    return effect;
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  boolean updatesWhatItReads() {
    BoundUpdate bound = reading.bound();
    return !bound.assigned().isEmpty()
        && (reading.tables().named().size() == 1
            || Nodes.any(
                bound.rows(),
                node ->
                    node instanceof Node.Table read
                        && read.schema().id() == bound.table().id()
                        && !read.equals(bound.source())));
  }

  /** Tests its rows, except those that have expired by now. */
  boolean all(Predicate<Correction.Edit> test) {
    long oldest = effect.table().oldestLiveTime(reading.context().session().backend().wallNanos());
    return listed.edits().stream().filter(row -> row.time() >= oldest).allMatch(test);
  }

  boolean isPartOf(Listing other) {
    return all(row -> other.has(row, this));
  }

  /** Whether it has a row of another listing, as that one read it. */
  boolean has(Correction.Edit row, Listing of) {
    Correction.Edit own = byKey.get(keyOf(row));
    if (own == null) {
      return false;
    }
    List<Constant> here = own.before();
    List<Constant> there = row.before();
    return Objects.equals(here, there)
        || (here != null
            && there != null
            && listed.compared().equals(of.listed.compared())
            && IntStream.of(decisive).allMatch(i -> here.get(i).equals(there.get(i)))
            && ownConditions.equals(of.ownConditions));
  }

  /** Whether it does just the same to that row. */
  boolean repeats(Correction.Edit edit) {
    return edit.equals(byKey.get(keyOf(edit)));
  }

  /** The oldest rows may be hidden by a shorter TTL. Those are neither counted nor returned. */
  private long earliestReturnedTime() {
    long hidden = (long) listed.edits().size() - effect.returned().size();
    return listed.edits().stream()
        .mapToLong(Correction.Edit::time)
        .sorted()
        .skip(hidden)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Leaves out the rows that an earlier listing lacks. */
  Listing limitedTo(Listing earlier) {
    List<ValueType> types = effect.columns().stream().map(ResultColumn::type).toList();
    List<Correction.Edit> edits = new ArrayList<>();
    List<List<Constant>> returned = new ArrayList<>();
    long visibleFrom = earliestReturnedTime();
    int position = 0;
    for (Correction.Edit edit : listed.edits()) {
      boolean isReturned = edit.time() >= visibleFrom;
      if (earlier.byKey.containsKey(keyOf(edit))) {
        edits.add(edit);
        if (isReturned) {
          returned.add(Edits.rowOf(types, effect.returned(), position));
        }
      }
      position += isReturned ? 1 : 0;
    }
    var some =
        new Correction.Listed(
            listed.tagIds(), listed.compared(), listed.assigned(), edits, earlier.listed.expired());
    return new Listing(
        reading,
        new Effect(
                effect.table(),
                some,
                (long) returned.size() - edits.size(),
                effect.columns(),
                Edits.pageOf(types, returned))
            .followedBy(effect.afterwards()));
  }
}
