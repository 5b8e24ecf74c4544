package io.tallow.disk.client;

import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where a writer's entries lie. The coordinator knows which replicas repair has added, but what it
 * last told may predate a roll, and would then show withdrawn entries as part of an open segment.
 */
final class OwnSegments {
  /** The writer's own record, from the first segment that it has not been told of as sealed. */
  private final List<Segment> latest = new ArrayList<>();

  private List<Segment> sealed = List.of();
  private long lastSealedId;

  void opened(Segment next) {
    if (!latest.isEmpty()) {
      latest.add(latest.removeLast().endingAt(next.firstEntry()));
    }
    latest.add(next);
  }

  void told(List<Segment> segments) {
    if (!segments.isEmpty() && segments.getLast().id() > lastSealedId) {
      lastSealedId = segments.getLast().id() - 1;
      sealed = segments.subList(0, segments.size() - 1);
      latest.removeIf(segment -> segment.id() <= lastSealedId);
    }
  }

  List<Segment> all() {
    Stream<Segment> later = latest.stream().filter(segment -> segment.id() > lastSealedId);
    return Stream.concat(sealed.stream(), later).toList();
  }
}
