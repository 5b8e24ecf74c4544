package io.tallow.sql.catalog;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tallow.model.Alert;
import io.tallow.model.Database;
import io.tallow.sql.api.Backend;
import io.tallow.sql.parse.Keywords;
import io.tallow.sql.parse.ViewText;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Tells a client that drops tables or views which alerts read them, and will fail from now on. */
final class AlertReaders {
  /** Each candidate's query is parsed on the gateway's loop. */
  private static final int MOST_CANDIDATES = 50;

  private final Backend backend;
  private final @Nullable Database database;
  private final Set<String> before;

  /** Make it before the change. */
  AlertReaders(Backend backend, String databaseName) {
    this.backend = backend;
    Database found = backend.database(databaseName);
    database = found == null || backend.alerts(found).isEmpty() ? null : found;
    before = names();
  }

  private Set<String> names() {
    Set<String> names = new HashSet<>();
    if (database != null) {
      backend
          .tables(database)
          .forEach(table -> {
            names.add(table.name());
            table.allRollups().forEach(view -> names.add(view.name()));
          });
    }
    return names;
  }

  /** Null if no alert reads what has gone. */
  @Nullable String notice() {
    Set<String> gone = new HashSet<>(before);
    gone.removeAll(names());
    if (database == null || gone.isEmpty()) {
      return null;
    }
    Set<String> spellings =
        gone.stream()
            .map(name -> name.replace("\"", "\"\"").toLowerCase(Locale.ROOT))
            .collect(toSet());
    List<Alert> candidates =
        backend.alerts(database).stream()
            .filter(alert ->
                spellings.stream()
                    .anyMatch(alert.rule().query().toLowerCase(Locale.ROOT)::contains))
            .sorted(Comparator.comparing(Alert::name))
            .toList();
    String readers =
        candidates.stream()
            .limit(MOST_CANDIDATES)
            .filter(alert -> ViewText.tablesIn(alert.rule().query()).anyMatch(gone::contains))
            .map(alert -> Keywords.quote(alert.name()))
            .collect(joining(", "));
    String notice =
        (readers.isEmpty()
                ? ""
                : "These alerts read what was dropped, and now fail: " + readers + ". ")
            + (candidates.size() > MOST_CANDIDATES
                ? "See system.alerts for others that fail."
                : "");
    return notice.isEmpty() ? null : notice.strip();
  }
}
