package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Span;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds how far a {@link Checkpoint} reads each log. A sealed log ends at its seal. A writer is
 * asked what it has acknowledged, and the question brings it the checkpoint's stamp, so no record
 * that it appends later belongs to the checkpoint.
 */
final class CheckpointLogs {
  private static final Duration CALL_LIMIT = Duration.ofSeconds(1);

  private final Context context;
  private final Map<Long, List<Segment>> segments = new HashMap<>();
  private final Map<Long, Long> ends = new HashMap<>();
  private final Set<Long> open = new TreeSet<>();

  CheckpointLogs(Context context, Stream<Span> spans) {
    this.context = context;
    spans.forEach(span -> {
      Lease lease = context.state().leases().get(span.lease());
      segments.put(lease.id(), lease.segments());
      if (span.endEntry() == Segment.OPEN) {
        open.add(lease.id());
      }
    });
  }

  boolean haveEnds() {
    return open.isEmpty();
  }

  /** Call it once the checkpoint has committed. It fails while a writer is away and not sealed. */
  CompletableFuture<Done> findEnds(Environment io) {
    return Parallel.each(io.loop(), List.copyOf(open).iterator(), id -> findEnd(io, id));
  }

  private CompletableFuture<?> findEnd(Environment io, long id) {
    Lease lease = context.state().leases().find(id);
    if (lease == null) {
      throw new TallowException(
          ErrorCode.SERIALIZATION_FAILURE, "the log of lease " + id + " is gone");
    }
    CompletableFuture<RegionRequest.LogEnd> end =
        switch (lease.phase()) {
          case LIVE ->
              io.network()
                  .call(
                      context.state().addressOf(id), new RegionRequest.FindLogEnd(id), CALL_LIMIT);
          case REVOKED ->
              throw new TallowException(
                  ErrorCode.UNAVAILABLE, "the log of " + lease.node().name() + " is being sealed");
          case SEALED ->
              completedFuture(new RegionRequest.LogEnd(lease.endEntry(), lease.segments()));
        };
    return end.thenAccept(found -> note(id, found));
  }

  private void note(long id, RegionRequest.LogEnd end) {
    if (open.remove(id)) {
      segments.put(id, Segment.joined(requireNonNull(segments.get(id)), end.segments()));
      ends.put(id, end.entry());
    }
  }

  Optional<LogSpan> locate(Span span) {
    long first = span.firstEntry();
    long end =
        span.endEntry() == Segment.OPEN ? requireNonNull(ends.get(span.lease())) : span.endEntry();
    List<Segment> around =
        requireNonNull(segments.get(span.lease())).stream()
            .filter(each -> each.firstEntry() < end && first < each.endEntry())
            .map(context.state()::readdressed)
            .toList();
    return first < end
        ? Optional.of(new LogSpan(span.epoch(), first, end, around, span.ancestor(), false))
        : Optional.empty();
  }
}
