package io.tallow.coordinator.state;

import io.tallow.model.StatementTry;
import io.tallow.procedure.Ledger;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of statements that write rows. Like procedures' results, they expire by
 * counted generations, so that no jump of a clock can expire one early.
 */
public final class StatementKeys {
  private static final String NO_DATABASE = "";

  /** Scoped by database, so that one tenant can neither see nor pre-empt another's outcome. */
  public record Key(String database, String text) {
    /** What it is kept as once its database is dropped, where no tenant sees it or pays for it. */
    public Key orphaned() {
      return new Key(NO_DATABASE, database + '\0' + text);
    }

    public boolean isOrphaned() {
      return database.equals(NO_DATABASE);
    }

    /** The name of its database, also if that has been dropped. */
    public String usedIn() {
      int end = text.indexOf('\0');
      return isOrphaned() && end >= 0 ? text.substring(0, end) : database;
    }
  }

  public record Noted(Key key, StatementTry attempt, long generation) {}

  /** The oldest first. */
  public record Image(long generation, List<Noted> noted) {}

  private final SequencedMap<Key, Noted> noted = new LinkedHashMap<>();
  private final Map<String, Integer> countByDatabase = new HashMap<>();
  private long generation;

  StatementKeys(@Nullable Image image) {
    if (image != null) {
      generation = image.generation();
      image.noted().forEach(this::put);
    }
  }

  /** Null until the first key, so that a snapshot stays within an earlier version. */
  @Nullable Image image() {
    return noted.isEmpty() && generation == 0
        ? null
        : new Image(generation, List.copyOf(noted.values()));
  }

  public @Nullable StatementTry find(Key key) {
    Noted found = noted.get(key);
    return found == null ? null : found.attempt();
  }

  /** The oldest first. */
  public List<Noted> all() {
    return List.copyOf(noted.values());
  }

  public int count() {
    return noted.size();
  }

  public int countOf(String database) {
    return countByDatabase.getOrDefault(database, 0);
  }

  public int countOfOrphans() {
    return countOf(NO_DATABASE);
  }

  void put(Key key, StatementTry attempt) {
    put(new Noted(key, attempt, generation));
  }

  private void put(Noted latest) {
    if (noted.putLast(latest.key(), latest) == null) {
      countByDatabase.merge(latest.key().database(), 1, Integer::sum);
    }
  }

  /** A later database of that name starts with no keys. The orphans expire when they would have. */
  void orphan(String database) {
    if (countOf(database) == 0) {
      return;
    }
    List<Noted> all = List.copyOf(noted.values());
    noted.clear();
    countByDatabase.clear();
    for (Noted each : all) {
      if (!each.key().database().equals(database)) {
        put(each);
      } else if (each.attempt().phase() != StatementTry.Phase.HARMLESS) {
        put(new Noted(each.key().orphaned(), each.attempt(), each.generation()));
      }
    }
  }

  void age() {
    generation++;
    while (!noted.isEmpty()
        && generation - noted.firstEntry().getValue().generation() > Ledger.GENERATIONS_KEPT) {
      String database = noted.pollFirstEntry().getKey().database();
      countByDatabase.computeIfPresent(database, (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
