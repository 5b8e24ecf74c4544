package io.tallow.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import io.tallow.model.Database;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys under which clients have removed or replaced something (S18). They outlast
 * their procedures' results and expire by number, so a repeat is refused however long it was held.
 */
public final class SpentKeys {
  public static final int MOST_OF_A_DATABASE = 10_000;
  static final int MOST = 100_000;
  private static final String APART = "\0";
  private static final Pattern IDS = Pattern.compile("^(\\d{1,18})" + APART + "(\\d{1,18})$");

  /** Stands for the id of a database in keys that count for all of its clients. */
  private static final long ANY_CLIENT = 0;

  /** Only a hash is kept. Two keys share one too seldom to matter, and that would only refuse. */
  public record Key(String database, long hash) {
    public static Key of(String database, String text) {
      return new Key(
          database, UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits());
    }

    /** {@code databaseId} is the only database that the client may reach, or 0. */
    public static Key of(String database, long databaseId, String text) {
      return of(database, databaseId + " " + text);
    }
  }

  /**
   * Keys that were spent while a database had this id. The id is part of each hash, and a restore
   * changes it. So a restored database files its keys under its name and both ids.
   */
  @Since(value = 7, hint = true)
  public record Scoped(String database, long databaseId, List<Long> hashes) {
    /** Takes the keys of procedures' results, which are not scoped by an id. */
    public static Scoped ofResults(String database, List<String> texts) {
      return new Scoped(
          database,
          ANY_CLIENT,
          texts.stream().map(text -> Key.of(database, ANY_CLIENT, text).hash()).toList());
    }

    /** No database has this id, so they count only for clients of all databases. */
    public List<Key> withoutHeir() {
      return inheritedBy(ANY_CLIENT);
    }

    public List<Key> inheritedBy(long heirId) {
      String name = database + APART + heirId + APART + databaseId;
      return hashes.stream().map(hash -> new Key(name, hash)).toList();
    }
  }

  private record Inherited(long heirId, long formerId, Set<Long> hashes) {}

  /** The keys of one database in a snapshot, the oldest first. */
  public record Image(String database, List<Long> hashes) {}

  private record Holding(int count, String database) {}

  private final NavigableMap<String, SequencedSet<Long>> byDatabase = new TreeMap<>();
  private final TreeSet<Holding> holdings =
      new TreeSet<>(Comparator.comparingInt(Holding::count).thenComparing(Holding::database));
  private int count;

  SpentKeys(@Nullable List<Image> images) {
    for (Image image : requireNonNullElse(images, List.<Image>of())) {
      image.hashes().forEach(hash -> add(new Key(image.database(), hash)));
    }
  }

  /** Null until the first key, so that a snapshot stays within an earlier version. */
  @Nullable List<Image> image() {
    return count == 0
        ? null
        : byDatabase.entrySet().stream()
            .map(each -> new Image(each.getKey(), List.copyOf(each.getValue())))
            .toList();
  }

  /** How a schema change's key is spelt here and in the ledger. */
  public static String textOf(String database, String clientsKey) {
    return database.length() + ":" + database + clientsKey;
  }

  /** How many more fit before one has to go. */
  public int room() {
    return MOST - count;
  }

  public void requireUnused(Key key) {
    Set<Long> hashes = byDatabase.get(key.database());
    if (hashes != null && hashes.contains(key.hash())) {
      throw repeated();
    }
  }

  /** Refuses a key that was spent in a database from which this one was restored. */
  public void requireNotInherited(String database, long databaseId, String text) {
    for (Inherited keys : inherited(database)) {
      if ((databaseId == 0 || databaseId == keys.heirId)
          && keys.hashes.contains(
              Key.of(database, databaseId == 0 ? 0 : keys.formerId, text).hash())) {
        throw repeated();
      }
    }
  }

  private static TallowException repeated() {
    return new TallowException(
        ErrorCode.OUTCOME_UNKNOWN,
        "this statement was not run again, since an earlier try under its Idempotency-Key may have taken effect; use a new key to run it anew");
  }

  /** All that count in a database. */
  public List<Scoped> of(Database database) {
    List<Scoped> all = new ArrayList<>();
    inherited(database.name()).stream()
        .filter(keys -> keys.heirId == database.id())
        .forEach(
            keys -> all.add(new Scoped(database.name(), keys.formerId, List.copyOf(keys.hashes))));
    Set<Long> own = byDatabase.get(database.name());
    if (own != null) {
      all.add(new Scoped(database.name(), database.id(), List.copyOf(own)));
    }
    return all;
  }

  /** All that {@link #of} gives for none of these, since their database has been dropped. */
  public List<Scoped> outside(List<Database> databases) {
    Map<String, Long> ids = databases.stream().collect(toMap(Database::name, Database::id));
    List<Scoped> all = new ArrayList<>();
    for (String name :
        byDatabase.keySet().stream().map(each -> each.split(APART, -1)[0]).distinct().toList()) {
      Long present = ids.get(name);
      inherited(name).stream()
          .filter(keys -> present == null || keys.heirId != present)
          .forEach(keys -> all.add(new Scoped(name, ANY_CLIENT, List.copyOf(keys.hashes))));
      Set<Long> own = byDatabase.get(name);
      if (present == null && own != null) {
        all.add(new Scoped(name, ANY_CLIENT, List.copyOf(own)));
      }
    }
    return all;
  }

  private List<Inherited> inherited(String database) {
    String prefix = database + APART;
    return byDatabase.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .flatMap(each ->
            IDS.matcher(each.getKey().substring(prefix.length()))
                .results()
                .map(ids ->
                    new Inherited(
                        Long.parseLong(ids.group(1)),
                        Long.parseLong(ids.group(2)),
                        each.getValue())))
        .toList();
  }

  /** The database with the most keys makes room, so that a busy one displaces no other's. */
  public void add(Key key) {
    edit(key.database(), hashes -> hashes.add(key.hash()));
    Holding largest = holdings.last();
    if (largest.count() > MOST_OF_A_DATABASE || count > MOST) {
      edit(largest.database(), SequencedSet::removeFirst);
    }
  }

  private void edit(String database, Consumer<SequencedSet<Long>> change) {
    SequencedSet<Long> hashes = byDatabase.computeIfAbsent(database, _ -> new LinkedHashSet<>());
    holdings.remove(new Holding(hashes.size(), database));
    count -= hashes.size();
    change.accept(hashes);
    count += hashes.size();
    if (hashes.isEmpty()) {
      byDatabase.remove(database);
    } else {
      holdings.add(new Holding(hashes.size(), database));
    }
  }
}
