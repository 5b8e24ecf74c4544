package io.tallow.coordinator.archive;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import io.tallow.wire.Archived.Point;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The chains that a history keeps, in which a search looks for a checkpoint. */
record Kept(History history, boolean isClaimed, List<Chain> chains) {
  /** The checkpoint, or else why the history does not have it. */
  record Answer(String history, @Nullable Point point, String lack) {}

  /** {@code base} is the first round of the chain whose catalog it builds on. */
  Answer of(long base, long round, Moments.Found found) {
    return switch (found) {
      case Moments.Moment(long stamp, long millis, var cut) ->
          new Answer(history.id(), new Point(history.id(), base, round, stamp, millis, cut), "");
      case Moments.Missing(long before, long after) ->
          lacks(
              "has no moment between %s and %s, when the leader had changed or a storage node did not answer it; choose one of those with --at"
                  .formatted(time(before), time(after)));
      case Moments.Skipped(long from, long to) ->
          lacks(
              "has no moment between %s and %s, since the leader's clock leapt from the one to the other; choose one of those with --at"
                  .formatted(time(from), time(to)));
    };
  }

  /** The checkpoint with which a round ends. */
  CompletableFuture<Answer> own(Marker marker) {
    return history
        .read(marker)
        .thenApply(round -> of(marker.chain().first(), round.number(), Moments.own(round)));
  }

  Answer lacks(String why) {
    return new Answer(history.id(), null, why);
  }

  static String time(long millis) {
    return Instant.ofEpochMilli(millis).toString();
  }
}
