package io.tallow.storage.heir;

import static io.tallow.storage.config.StorageConfig.BYTES_PER_REGION;
import static java.util.Objects.requireNonNull;

import io.tallow.model.ObjectPart;
import io.tallow.model.TableSchema;
import io.tallow.wire.Briefing;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.LogSpan;
import io.tallow.wire.TableRevision;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies of what a region's next owner would read first: parts of its objects, and of its log. Once
 * they are all here the region is opened, and the log goes into its {@link Follower}.
 */
final class Inheritance {
  /** So few are applied between two looks at the clock. */
  private static final int BATCHES_AT_ONCE = 4;

  /** About how much larger totals are in memory than in their primer. */
  private static final int GROWTH_ON_OPENING = 4;

  final long regionId;
  final LogExcerpts log;
  private final Allowance memory;

  /** The region's scans read it on their own threads. */
  private final Map<ObjectPart, byte[]> held = new ConcurrentHashMap<>();

  private final Set<ObjectPart> missing = new LinkedHashSet<>();
  private Briefing.@Nullable Hot hot;
  private final Deque<LogSpan> wantedLog = new ArrayDeque<>();
  long briefedAt;

  /** Whether an opening of the present origin has begun. It may have failed. */
  private boolean hasTriedOpening;

  /** Tells an opening that ends late that it is no longer wanted. */
  private long followersGivenUp;

  private @Nullable Follower follower;
  private @Nullable TableSchema schema;
  private long schemaBytes;
  private long chargedBytes;

  Inheritance(long regionId, Allowance memory) {
    this.regionId = regionId;
    this.memory = memory;
    log = new LogExcerpts(regionId, memory);
  }

  Briefing.@Nullable Hot hot() {
    return hot;
  }

  @Nullable TableSchema schema() {
    return schema;
  }

  /** Gives false if the briefing builds on a version that is not here. */
  boolean learnSchema(Briefing briefing) {
    TableRevision revision = briefing.revision();
    if (briefing.schema() != null) {
      keep(briefing.schema());
    } else if (revision != null) {
      if (schema == null || !revision.appliesTo(schema)) {
        return false;
      }
      keep(revision.applyTo(schema));
    }
    return true;
  }

  private void keep(@Nullable TableSchema version) {
    schema = version;
    schemaBytes = version == null ? 0 : CatalogBytes.of(version);
    charge();
  }

  void want(Briefing.Hot newer) {
    if (hot == null || !Objects.equals(hot.origin(), newer.origin())) {
      closeFollower();
    }
    hot = newer;
    wantedLog.clear();
    wantedLog.addAll(newer.log());
    missing.clear();
    missing.addAll(newer.parts());
    if (follower != null) {
      skipWhatIsOpen(follower.next());
    }
    for (ObjectPart part : List.copyOf(held.keySet())) {
      if (!missing.remove(part)) {
        drop(part);
      }
    }
  }

  private void skipWhatIsOpen(LogSpan next) {
    missing.removeIf(Inheritance::isReadByOpening);
    List<LogSpan> spans = List.copyOf(wantedLog);
    wantedLog.clear();
    for (LogSpan span : spans) {
      long first = span.epoch() == next.epoch() ? next.firstEntry() : span.firstEntry();
      if (span.epoch() >= next.epoch() && first < span.endEntry()) {
        wantedLog.add(span.between(Math.max(first, span.firstEntry()), span.endEntry()));
      }
    }
  }

  /** Only a manifest and a primer are read whole. */
  static boolean isReadByOpening(ObjectPart part) {
    return part.length() < 0;
  }

  boolean lacksData() {
    return !missing.isEmpty() || nextGap() != null;
  }

  boolean isIncomplete() {
    return lacksData() || mayOpen() || canApply();
  }

  boolean isOpen() {
    return follower != null;
  }

  boolean mayOpen() {
    if (hasTriedOpening
        || hot == null
        || hot.origin() == null
        || nextGap() != null
        || missing.stream().anyMatch(Inheritance::isReadByOpening)) {
      return false;
    }
    long bytes = 0;
    for (Map.Entry<ObjectPart, byte[]> part : held.entrySet()) {
      bytes += isReadByOpening(part.getKey()) ? part.getValue().length : 0;
    }
    return memory.hasRoomFor(BYTES_PER_REGION + GROWTH_ON_OPENING * bytes);
  }

  /** After a failure it stays closed until the owner names another manifest. */
  CompletableFuture<Void> open(Follower.Opener opener) {
    Briefing.Hot known = requireNonNull(hot);
    long givenUpBefore = followersGivenUp;
    hasTriedOpening = true;
    return opener
        .open(regionId, known, requireNonNull(known.origin()), memory)
        .thenAccept(opened -> {
          if (followersGivenUp == givenUpBefore) {
            follower = opened;
            held.keySet().stream()
                .filter(Inheritance::isReadByOpening)
                .toList()
                .forEach(this::drop);
            charge();
          } else {
            opened.close();
          }
        });
  }

  boolean canApply() {
    return follower != null && log.hasStartOf(follower.next());
  }

  /** Moves the next records from the excerpts into the open region, if it {@link #canApply}. */
  void applySome() {
    Follower open = requireNonNull(follower);
    try {
      open.apply(log.takeBatches(open.next(), BATCHES_AT_ONCE));
    } catch (RuntimeException | Error halfApplied) {
      closeFollower();
      hasTriedOpening = true;
      throw halfApplied;
    }
    charge();
  }

  /** An open region is charged as an owner's is, which allows for its schema. */
  private void charge() {
    long bytes = follower == null ? schemaBytes : BYTES_PER_REGION + follower.heapBytes();
    memory.charge(bytes - chargedBytes);
    chargedBytes = bytes;
  }

  @Nullable Follower takeFollower() {
    Follower taken = follower;
    follower = null;
    hasTriedOpening = false;
    followersGivenUp++;
    charge();
    return taken;
  }

  private void closeFollower() {
    Follower taken = takeFollower();
    if (taken != null) {
      taken.close();
    }
  }

  @Nullable LogSpan nextGap() {
    for (; !wantedLog.isEmpty(); wantedLog.remove()) {
      LogSpan gap = log.firstGap(wantedLog.element());
      if (gap != null) {
        return gap;
      }
    }
    return null;
  }

  boolean wantsLog() {
    return !wantedLog.isEmpty();
  }

  /** Returns the first missing parts, in groups of which one read can bring each. */
  List<List<ObjectPart>> nextReads(int most) {
    List<List<ObjectPart>> reads = new ArrayList<>();
    for (ObjectPart part : missing) {
      List<ObjectPart> last = reads.isEmpty() ? null : reads.getLast();
      if (last != null && part.joins(last.getFirst(), last.getLast())) {
        last.add(part);
      } else if (reads.size() < most) {
        reads.add(new ArrayList<>(List.of(part)));
      } else {
        break;
      }
    }
    return reads;
  }

  void fetched(ObjectPart part, byte[] bytes) {
    if (missing.remove(part)) {
      held.put(part, bytes);
      memory.chargePart(bytes.length);
    }
  }

  Map<ObjectPart, byte[]> parts() {
    return Collections.unmodifiableMap(held);
  }

  private void drop(ObjectPart part) {
    byte[] bytes = held.remove(part);
    if (bytes != null) {
      memory.chargePart(-bytes.length);
    }
  }

  /** Drops its largest part, and says whether it had any. Manifests and indexes are small. */
  boolean dropAPart() {
    if (held.isEmpty()) {
      return false;
    }
    ObjectPart largest =
        Collections.max(held.keySet(), Comparator.comparingInt(ObjectPart::length));
    drop(largest);
    missing.add(largest);
    return true;
  }

  void stopFetching() {
    wantedLog.clear();
    missing.clear();
    closeFollower();
    hot = null;
    keep(null);
  }

  void clear() {
    log.drop(_ -> true);
    stopFetching();
    List.copyOf(held.keySet()).forEach(this::drop);
  }
}
