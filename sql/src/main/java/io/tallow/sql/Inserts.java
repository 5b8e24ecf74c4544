package io.tallow.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Column;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.Session;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.InsertValues;
import io.tallow.sql.bind.Targets;
import io.tallow.sql.catalog.Replanning;
import io.tallow.sql.micros.StoredTimes;
import io.tallow.sql.modify.Constraints;
import io.tallow.sql.modify.PreparedRows;
import io.tallow.sql.syntax.Statement;
import io.tallow.sql.syntax.TableName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * INSERTs that are all checked before any is stored, so that a bad one stops them all. Neighbours
 * that name the same table become one write.
 */
public final class Inserts {
  private record Added(Context context, Statement.Insert insert, @Nullable Sources sources) {}

  /** Neighbours with one table, of which the first has this position among all. */
  private record Run(TableName table, int start, List<Added> inserts) {
    Stream<Sources> sources() {
      return inserts.stream().map(Added::sources).filter(Objects::nonNull);
    }
  }

  private interface Step {
    CompletableFuture<?> apply(Run run, TableSchema table, List<InsertValues> values);
  }

  private final Session session;
  private final List<Run> runs = new ArrayList<>();
  private int size;
  private int position;
  private int perhapsStored;

  public Inserts(Session session) {
    this.session = session;
  }

  /** Returns the statement's command tag, which is true only once {@link #store} has succeeded. */
  public String add(ListedRows listed, List<Argument> arguments, long now) {
    Statement.Insert insert = listed.insert();
    session.transaction().admit(insert);
    Context context = Context.running(session, arguments, now);
    if (runs.isEmpty() || !runs.getLast().table().equals(insert.table())) {
      runs.add(new Run(insert.table(), size, new ArrayList<>()));
    }
    runs.getLast().inserts().add(new Added(context, insert, listed.sources()));
    size++;
    return tag(insert.rows().size());
  }

  public static String tag(long rows) {
    return "INSERT 0 " + rows;
  }

  /** Fails as {@link #store} would for a bad value or a refused row, and stores nothing. */
  public CompletableFuture<?> check() {
    return inTurn(
        (run, table, values) -> prepare(run, table, values).thenCompose(PreparedRows::rehearse));
  }

  public CompletableFuture<?> store() {
    CompletableFuture<?> checked = runs.size() > 1 ? check() : completedFuture(this);
    return checked.thenCompose(_ ->
        inTurn((run, table, values) ->
            confirmNames(table, values).thenCompose(_ -> write(run, table, values))));
  }

  /** After a failure, the position of the statement to blame. */
  public int failedAt() {
    return position;
  }

  /** How many statements may be stored. They are the first ones. */
  public int perhapsStored() {
    return perhapsStored;
  }

  private CompletableFuture<?> inTurn(Step step) {
    CompletableFuture<?> done = completedFuture(this);
    for (Run run : runs) {
      done = done.thenCompose(_ -> apply(step, run));
    }
    return done;
  }

  private CompletableFuture<?> apply(Step step, Run run) {
    position = run.start();
    return Replanning.run(
        session,
        run.table(),
        Backend.Access.WRITE,
        table -> {
          List<InsertValues> values = bind(run, table);
          run.sources().forEach(sources -> sources.requireStorable(session.backend()));
          return () -> step.apply(run, table, values);
        });
  }

  /**
   * Regions take a write from before added columns, and one of those may match a name better or
   * extend the key. So a match that ignores case, or a key in ON CONFLICT, is first confirmed by a
   * scan, which needs the very latest version (S5).
   */
  private CompletableFuture<?> confirmNames(TableSchema table, List<InsertValues> values) {
    return values.stream().anyMatch(InsertValues::needsLatestVersion)
        ? Replanning.confirmed(session, table, Targets.useOf(columnsUsedBy(values)), values).get()
        : completedFuture(values);
  }

  private static Set<Column> columnsUsedBy(List<InsertValues> values) {
    Set<Column> used = new HashSet<>();
    Set<Column> last = Set.of();
    for (InsertValues each : values) {
      if (!Objects.equals(last, each.columnsUsed())) {
        last = each.columnsUsed();
        used.addAll(last);
      }
    }
    return used;
  }

  private CompletableFuture<PreparedRows> prepare(
      Run run, TableSchema table, List<InsertValues> values) {
    Joined rows = joined(run, values);
    return PreparedRows.of(
        session,
        new StoredTimes(session),
        table,
        rows,
        row -> rows.rows().get(row).source().targets());
  }

  private CompletableFuture<?> write(Run run, TableSchema table, List<InsertValues> values) {
    return prepare(run, table, values)
        .thenCompose(rows -> write(table, rows, values))
        .thenCompose(_ -> Constraints.requireUnique(session, table));
  }

  private CompletableFuture<?> write(
      TableSchema table, PreparedRows rows, List<InsertValues> values) {
    boolean isDeferred = session.defers(table);
    return rows.write()
        .whenComplete((_, failure) -> {
          if (!isDeferred
              && (failure == null || !Replanning.isStale(failure))
              && session.transaction().noteChanges(values.size(), failure)) {
            perhapsStored += values.size();
          }
        });
  }

  private static Joined joined(Run run, List<InsertValues> values) {
    List<Row> rows = new ArrayList<>();
    for (InsertValues each : values) {
      for (int row = 0; row < each.size(); row++) {
        rows.add(new Row(each, row));
      }
    }
    return new Joined(
        rows, columnsUsedBy(values), run.sources().anyMatch(sources -> !sources.read().isEmpty()));
  }

  private List<InsertValues> bind(Run run, TableSchema table) {
    List<InsertValues> values = new ArrayList<>();
    position = run.start();
    for (Added added : run.inserts()) {
      values.add(
          new InsertValues(
              added.context().again(),
              table,
              added.insert(),
              values.isEmpty() ? null : values.getLast()));
      position++;
    }
    position = run.start();
    return values;
  }

  private record Row(InsertValues source, int index) {}

  private record Joined(List<Row> rows, Set<Column> columnsUsed, boolean areFromTables)
      implements InsertedRows {
    @Override
    public int size() {
      return rows.size();
    }

    @Override
    public List<Column> columnsOf(int row) {
      return rows.get(row).source().columnsOf(rows.get(row).index());
    }

    @Override
    public IntFunction<Expression.Constant> valuesOf(int row) {
      return rows.get(row).source().valuesOf(rows.get(row).index());
    }
  }
}
