package io.tallow.coordinator.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallow.wire.RecordedChange;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record of who changed what. Entries are kept for a time, within a limit on all of them
 * together. At that limit, the database with the most loses its oldest, so a busy tenant displaces
 * no other's.
 */
public final class ChangeHistory {
  public static final Duration KEPT_FOR = Duration.ofDays(30);
  static final long MOST_BYTES = 8 << 20;
  private static final int BYTES_PER_ENTRY = 384;
  private static final int BYTES_PER_TEXT = 48;

  private static final class OfDatabase {
    final long id;
    final SequencedSet<Long> numbers = new LinkedHashSet<>();
    long bytes;

    OfDatabase(long id) {
      this.id = id;
    }
  }

  private final SequencedMap<Long, RecordedChange> byNumber = new LinkedHashMap<>();
  private final Map<Long, Long> numberByProcedure = new HashMap<>();
  private final Map<Long, OfDatabase> byDatabase = new HashMap<>();
  private final TreeSet<OfDatabase> bySize =
      new TreeSet<>(
          Comparator.<OfDatabase>comparingLong(each -> each.bytes)
              .thenComparingLong(each -> each.id));
  private long nextNumber;
  private long bytes;

  ChangeHistory(@Nullable List<RecordedChange> image) {
    requireNonNullElse(image, List.<RecordedChange>of()).forEach(this::append);
  }

  /** Null while it is empty, so that a snapshot stays within an earlier version. */
  @Nullable List<RecordedChange> image() {
    return byNumber.isEmpty() ? null : all();
  }

  public List<RecordedChange> all() {
    return List.copyOf(byNumber.values());
  }

  public List<RecordedChange> of(long databaseId) {
    OfDatabase own = byDatabase.get(databaseId);
    return own == null
        ? List.of()
        : own.numbers.stream().map(number -> requireNonNull(byNumber.get(number))).toList();
  }

  void add(RecordedChange change, long lagNanos) {
    append(change);
    long now = change.atNanos() - lagNanos;
    while (now - byNumber.firstEntry().getValue().atNanos() > KEPT_FOR.toNanos()) {
      remove(byNumber.firstEntry().getKey());
    }
    while (bytes > MOST_BYTES) {
      remove(bySize.last().numbers.getFirst());
    }
  }

  void noteFailure(long procedureId, String error) {
    Long number = numberByProcedure.get(procedureId);
    if (number != null) {
      RecordedChange old = requireNonNull(byNumber.get(number));
      RecordedChange failed = old.failedWith(error);
      byNumber.put(number, failed);
      edit(old.databaseId(), bytesOf(failed) - bytesOf(old), _ -> {});
    }
  }

  private void append(RecordedChange change) {
    long number = nextNumber++;
    byNumber.put(number, change);
    numberByProcedure.put(change.procedureId(), number);
    edit(change.databaseId(), bytesOf(change), numbers -> numbers.add(number));
  }

  private void remove(long number) {
    RecordedChange change = requireNonNull(byNumber.remove(number));
    numberByProcedure.remove(change.procedureId());
    edit(change.databaseId(), -bytesOf(change), numbers -> numbers.remove(number));
  }

  private void edit(long databaseId, long growth, Consumer<Set<Long>> change) {
    OfDatabase own = byDatabase.computeIfAbsent(databaseId, OfDatabase::new);
    bySize.remove(own);
    change.accept(own.numbers);
    own.bytes += growth;
    bytes += growth;
    if (own.numbers.isEmpty()) {
      byDatabase.remove(databaseId);
    } else {
      bySize.add(own);
    }
  }

  private static long bytesOf(RecordedChange change) {
    return BYTES_PER_ENTRY
        + Stream.concat(
                change.statements().stream(),
                Stream.of(change.database(), change.token(), change.target(), change.error()))
            .mapToLong(text -> text == null ? 0 : BYTES_PER_TEXT + text.length())
            .sum();
  }
}
