package io.tallow.sql.modify;

import static io.tallow.sql.modify.TimeProbes.ONE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.WindowFunction;
import io.tallow.sql.bind.BoundUpdate;
import io.tallow.sql.modify.TimeProbes.Changes;
import io.tallow.sql.modify.TimeProbes.Probe;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import io.tallow.sql.plan.WindowCall;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * For a PostgreSQL client, {@code time = '10:00:00.123456'} finds every row within that
 * microsecond. If one series has several, the client may mean only one of them.
 *
 * <p>So a statement is refused if it makes several changes within one microsecond of a series, and
 * would not make them all if it matched times exactly. A change is a row's key with its new values,
 * so this also covers one row with two partners in a join. For a time outside the key, the whole
 * table is one series. {@link JoinedNanoseconds} adds a rule for the times of two tables.
 *
 * @param exact the same statement, bound to match times exactly
 */
record AmbiguousTimes(TimeProbes probes, BoundUpdate exact, JoinedNanoseconds joined) {
  /** With more crowded microseconds than this, all rows are compared. */
  private static final int MOST_LISTED = 10_000;

  CompletableFuture<?> refuse() {
    return inKey()
        .or(inFields())
        .or(joined.changesOtherRows())
        .get()
        .thenAccept(isAmbiguous -> {
          if (isAmbiguous) {
            throw new TallowException(
                ErrorCode.CARDINALITY_VIOLATION,
                "a time in the condition names several rows or times, which differ only in nanoseconds; compare with the time that time::text shows, give a range between constant times, or send the statement over HTTP to compare exactly");
          }
        });
  }

  private BoundUpdate bound() {
    return probes.statement().bound();
  }

  private Probe inKey() {
    BoundUpdate bound = bound();
    boolean takesPartnersValues =
        probes.statement().update().others() != null && !bound.values().isEmpty();
    if (timesOf(bound).isEmpty()) {
      return takesPartnersValues
          ? probes
              .exist(() -> probes.groupsOfSeveral(bound.rows(), bound.identity(), ONE))
              .and(probes.exist(() -> ambiguous(BoundUpdate::rows)))
          : Probe.NO;
    }
    Probe inCrowdedTimes =
        () ->
            crowdedTimes()
                .thenCompose(crowded ->
                    crowded.isEmpty()
                        ? completedFuture(false)
                        : probes.exist(() -> ambiguous(each -> rowsWithin(crowded, each))).get());
    // Most tables hold no nanoseconds, and nearly all others no two rows in a microsecond.
    return takesPartnersValues
        ? inCrowdedTimes
        : timesOf(bound).stream()
            .map(time -> probes.hasNanoseconds(bound.rows(), time))
            .reduce(Probe.NO, Probe::or)
            .and(inCrowdedTimes);
  }

  private static List<Expression> timesOf(BoundUpdate binding) {
    return binding.shownKey().stream().filter(key -> key.type().isTimestamp()).toList();
  }

  private static Expression cutIfTime(Expression key) {
    return key.type().isTimestamp() ? Microseconds.cut(key) : key;
  }

  /**
   * The microseconds in which some series has several changes. Owners can find them in one pass.
   */
  private CompletableFuture<List<Constant>> crowdedTimes() {
    BoundUpdate bound = bound();
    Expression time = timesOf(bound).getLast();
    List<Expression> series =
        bound.shownKey().stream()
            .filter(key -> !key.equals(time))
            .map(AmbiguousTimes::cutIfTime)
            .toList();
    Column before = probes.statement().ids().next(time.type());
    List<Expression> arguments = List.of(time, ONE, Constant.nullOf(time.type()));
    var lag = new WindowCall(WindowFunction.Kind.LAG, arguments, false, null, Frame.ALL);
    Node pairs =
        new Node.Window(
            bound.rows(), series, Expressions.ascending(List.of(time)), Map.of(before, lag));
    Expression start = Microseconds.cut(time);
    Node crowded =
        Nodes.where(
            pairs, List.of(Expressions.test(Operation.EQUAL, start, Microseconds.cut(before))));
    return probes.valuesOf(Node.Top.limit(crowded, MOST_LISTED + 1), start);
  }

  private static Node rowsWithin(List<Constant> crowded, BoundUpdate binding) {
    Expression start = Microseconds.cut(timesOf(binding).getLast());
    return crowded.size() > MOST_LISTED
        ? binding.rows()
        : Nodes.where(binding.rows(), List.of(Expressions.in(start, crowded)));
  }

  /** The keys, cut to microseconds, that get several changes, not all of which are exact ones. */
  private Node ambiguous(Function<BoundUpdate, Node> rows) {
    Changes changes = probes.changes(exact, each -> each.changes().over(rows.apply(each)));
    List<Column> key = changes.columns().subList(0, exact.identity().size());
    return probes.groupsOfSeveral(
        changes.rows(),
        timesOf(exact).isEmpty() ? key : key.stream().map(AmbiguousTimes::cutIfTime).toList(),
        changes.isInexact());
  }

  private Probe inFields() {
    BoundUpdate bound = bound();
    Set<Column> read = Nodes.referenced(bound.rows());
    return bound.table().visibleColumns().stream()
        .filter(column ->
            column.role() == ColumnRole.FIELD
                && bound.shown(column).type().isTimestamp()
                && read.contains(bound.valueOf(column)))
        .map(this::inField)
        .reduce(Probe.NO, Probe::or);
  }

  private Probe inField(io.tallow.model.Column field) {
    Node rows = bound().rows();
    Expression time = bound().shown(field);
    return probes
        .hasNanoseconds(rows, time)
        .and(probes.exist(() -> probes.crowded(rows, List.of(), time, ONE)))
        .and(
            probes.exist(() -> {
              Changes changes =
                  probes.changes(
                      exact,
                      each ->
                          new Projection(
                              each.rows(),
                              Expressions.concat(each.identity(), List.of(each.shown(field)))));
              return probes.crowded(
                  changes.rows(), List.of(), changes.columns().getLast(), changes.isInexact());
            }));
  }
}
