package io.tallow.storage.heir;

import io.tallow.model.ObjectPart;
import io.tallow.wire.Briefing;
import io.tallow.wire.LogSpan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies of what a region's next owner would read first: parts of its objects, and of its log. */
final class Inheritance {
  private static final int MOST_BYTES_A_READ = 256 << 10;

  final long regionId;
  final LogExcerpts log;
  private final Allowance memory;
  private final Map<ObjectPart, byte[]> held = new LinkedHashMap<>();
  private final Set<ObjectPart> missing = new LinkedHashSet<>();
  private Briefing.@Nullable Hot hot;
  private final Deque<LogSpan> wantedLog = new ArrayDeque<>();
  long briefedAt;

  Inheritance(long regionId, Allowance memory) {
    this.regionId = regionId;
    this.memory = memory;
    log = new LogExcerpts(regionId, memory);
  }

  Briefing.@Nullable Hot hot() {
    return hot;
  }

  void want(Briefing.Hot newer) {
    hot = newer;
    wantedLog.clear();
    wantedLog.addAll(newer.log());
    missing.clear();
    missing.addAll(newer.parts());
    for (ObjectPart part : List.copyOf(held.keySet())) {
      if (!missing.remove(part)) {
        take(part);
      }
    }
  }

  boolean isIncomplete() {
    return !missing.isEmpty() || nextGap() != null;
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

  /** Returns the first missing part, and those behind it that the same read can bring. */
  List<ObjectPart> nextRead() {
    List<ObjectPart> parts = new ArrayList<>();
    long bytes = 0;
    for (ObjectPart part : missing) {
      if (!parts.isEmpty() && (!part.follows(parts.getLast()) || bytes >= MOST_BYTES_A_READ)) {
        break;
      }
      parts.add(part);
      bytes += part.length();
    }
    return parts;
  }

  void fetched(ObjectPart part, byte[] bytes) {
    if (missing.remove(part)) {
      held.put(part, bytes);
      memory.charge(bytes.length);
    }
  }

  /** Hands a part over, since whoever reads it caches it. */
  byte @Nullable [] take(ObjectPart part) {
    byte[] bytes = held.remove(part);
    if (bytes != null) {
      memory.charge(-bytes.length);
    }
    return bytes;
  }

  /** Drops its largest part, and says whether it had any. Manifests and indexes are small. */
  boolean dropAPart() {
    if (held.isEmpty()) {
      return false;
    }
    ObjectPart largest =
        Collections.max(held.keySet(), Comparator.comparingInt(ObjectPart::length));
    take(largest);
    missing.add(largest);
    return true;
  }

  void stopFetching() {
    wantedLog.clear();
    missing.clear();
  }

  void clear() {
    log.drop(_ -> true);
    stopFetching();
    List.copyOf(held.keySet()).forEach(this::take);
  }
}
