package io.tallow.coordinator.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys under which clients have removed or replaced something (S18). They outlast
 * their procedures' results and expire by number, so a repeat is refused however long it was held.
 */
public final class SpentKeys {
  static final int MOST_OF_A_DATABASE = 10_000;
  static final int MOST = 100_000;

  /** Only a hash is kept. Two keys share one too seldom to matter, and that would only refuse. */
  public record Key(String database, long hash) {
    public static Key of(String database, String text) {
      return new Key(
          database, UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits());
    }
  }

  /** The keys of one database in a snapshot, the oldest first. */
  public record Image(String database, List<Long> hashes) {}

  private record Holding(int count, String database) {}

  private final Map<String, SequencedSet<Long>> byDatabase = new TreeMap<>();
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

  public void requireUnused(Key key) {
    Set<Long> hashes = byDatabase.get(key.database());
    if (hashes != null && hashes.contains(key.hash())) {
      throw new TallowException(
          ErrorCode.OUTCOME_UNKNOWN,
          "this statement was not run again, since an earlier try under its Idempotency-Key may have taken effect; use a new key to run it anew");
    }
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
