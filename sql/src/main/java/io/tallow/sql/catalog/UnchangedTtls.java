package io.tallow.sql.catalog;

import static java.util.stream.Collectors.joining;

import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import io.tallow.model.TtlOrigin;
import io.tallow.model.expression.Interval;
import io.tallow.sql.api.Backend;
import io.tallow.sql.parse.Keywords;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a client that has set a database's TTL which tables and materialized views differ. */
final class UnchangedTtls {
  private static final int MOST_NAMED = 50;

  private record Kept(String name, long ttlNanos) {
    @Override
    public String toString() {
      return Keywords.quote(name)
          + " ("
          + (ttlNanos == 0 ? "none" : Interval.format(ttlNanos))
          + ")";
    }
  }

  private UnchangedTtls() {}

  /** Null if all have the database's TTL. */
  static @Nullable String notice(Backend backend, String databaseName) {
    Database database = backend.database(databaseName);
    if (database == null) {
      return null;
    }
    List<Kept> all = new ArrayList<>();
    for (TableSchema table : backend.tables(database)) {
      if (table.hasTime()) {
        all.add(new Kept(table.name(), table.ttlNanos()));
        table.allRollups().forEach(view -> all.add(new Kept(view.name(), view.ttlNanos())));
      }
    }
    long ttl = database.options().ttlNanos();
    String differing =
        sentence(
                "shorter",
                all.stream().filter(each -> TtlOrigin.isShorter(each.ttlNanos(), ttl)).toList())
            + sentence(
                "longer",
                all.stream().filter(each -> TtlOrigin.isShorter(ttl, each.ttlNanos())).toList());
    return differing.isEmpty()
        ? null
        : differing + "To change one, use ALTER TABLE name SET (ttl = 'default').";
  }

  private static String sentence(String how, List<Kept> kept) {
    return kept.isEmpty()
        ? ""
        : "These keep a %s TTL than the database: %s%s. "
            .formatted(
                how,
                kept.stream().limit(MOST_NAMED).map(Kept::toString).collect(joining(", ")),
                kept.size() > MOST_NAMED ? ", and " + (kept.size() - MOST_NAMED) + " more" : "");
  }
}
