package io.tallow.gateway.alerts;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.catalog.TableView;
import io.tallow.gateway.routing.Router;
import io.tallow.model.Alert;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.WindowEnds;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out which of the alarms that a whole result lacks are <em>refuted</em> (S31). A turbine
 * that has cooled and a hot one whose rows wait in a collector both leave the result. So the query
 * runs again with the {@code now()} of the last run that found the alarm. If the row is missing
 * there too, the data has changed. Otherwise only time has passed.
 */
final class Review {
  /** Alarms that aged out at different runs need a query each, so they take turns. */
  private static final int MOST_QUERIES = 3;

  private static final long RUN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_STRETCH_NANOS = Duration.ofSeconds(15).toNanos();

  private final AlertSql sql;
  private final Router router;
  private final Alert.Rule rule;
  private final Alarms alarms;
  private CompletableFuture<?> query = completedFuture(null);
  private boolean isStopped;

  Review(AlertSql sql, Alert.Rule rule, Alarms alarms) {
    this.sql = sql;
    this.rule = rule;
    this.alarms = alarms;
    router = sql.router();
  }

  /** Tells the alarms which of them are refuted. A query that fails refutes none. */
  CompletableFuture<?> run(Reading present) {
    if (!present.hasReadClock && !present.mayLackExpiredRows) {
      alarms.refuteUnsighted();
    }
    CompletableFuture<?> done = query;
    int queries = 0;
    for (Map.Entry<Sighting, List<String>> held : alarms.held().entrySet()) {
      Sighting earlier = held.getKey();
      List<String> keys = held.getValue();
      if (present.mayLackExpiredRows || hasSwappedTable(earlier)) {
        alarms.noteReview(keys);
      } else if (!present.hasReadClock) {
        alarms.refute(earlier, keys);
      } else if (queries++ < MOST_QUERIES) {
        alarms.noteReview(keys);
        done =
            done.thenCompose(_ ->
                isStopped
                    ? completedFuture(null)
                    : ask(earlier, keys, new WindowEnds(earlier.now())));
      }
    }
    return done;
  }

  void stop() {
    isStopped = true;
    query.cancel(false);
  }

  boolean isStopped() {
    return isStopped;
  }

  /** The table that has its name now may get the old rows only later, as in a migration. */
  private boolean hasSwappedTable(Sighting earlier) {
    return earlier.tables().entrySet().stream()
        .anyMatch(read -> {
          TableView table = router.mirror().table(read.getKey());
          return table != null && table.schema().name().hashCode() != read.getValue();
        });
  }

  private CompletableFuture<Void> ask(Sighting earlier, List<String> keys, WindowEnds ends) {
    var reading = new Reading(router, earlier, ends);
    var search = new Search(new HashSet<>(keys));
    query = sql.query(rule.query(), rule.zone(), reading, search);
    return query
        .handle((_, failure) -> failure == null && !reading.mayLackExpiredRows && !isStopped)
        .thenCompose(isSound -> {
          if (isSound && ends.endSurvey()) {
            return ask(earlier, keys, ends);
          }
          if (isSound && !(ends.hasTotal() && isStretched(earlier))) {
            alarms.refute(earlier, keys.stream().filter(search.missing::contains).toList());
          }
          return completedFuture(null);
        });
  }

  /** Whether the second look's windows are so much longer than the alert's that totals differ. */
  private boolean isStretched(Sighting earlier) {
    long slack = Math.min(rule.everyNanos() + RUN_NANOS, LONGEST_STRETCH_NANOS);
    return router.checkedWallNanos() - earlier.now() > slack;
  }

  /** Strikes out the keys that a result has. */
  private final class Search implements AlertSql.Reader {
    final Set<String> missing;
    private @Nullable Columns columns;

    Search(Set<String> missing) {
      this.missing = missing;
    }

    @Override
    public void begin(List<ResultColumn> result) {
      columns = new Columns(rule, result);
    }

    @Override
    public long read(Page page, int row) {
      missing.remove(requireNonNull(columns).key(page, row));
      return columns.takeWork();
    }

    @Override
    public long kept() {
      return (long) Findings.SIZE_OF_AN_ENTRY * missing.size();
    }
  }
}
