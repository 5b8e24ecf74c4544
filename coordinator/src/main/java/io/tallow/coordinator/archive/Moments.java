package io.tallow.coordinator.archive;

import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.replica.Entry;
import io.tallow.procedure.Event;
import io.tallow.procedure.Undo;
import io.tallow.wire.Codec;
import io.tallow.wire.LeaderTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Chooses among the checkpoints of one round. Only an entry with a cut has one (S26). */
final class Moments {
  sealed interface Found {}

  record Moment(long stamp, long millis, LeaderTime cut) implements Found {}

  /** The times of the nearest checkpoints on either side. */
  record Missing(long beforeMillis, long afterMillis) implements Found {}

  /** The leader's clock leapt from the one time to the other. */
  record Skipped(long fromMillis, long toMillis) implements Found {}

  private static final Duration LEAST_LEAP = Duration.ofSeconds(1);
  private static final Duration LONGEST_ELECTION = Duration.ofMinutes(1);

  private final Round round;
  private final List<Entry> entries;

  /** The checkpoint before each entry, and then the round's own. */
  private final List<Optional<Moment>> moments = new ArrayList<>();

  private Moments(Round round) {
    this.round = round;
    entries = round.entries().stream().map(bytes -> Codec.decode(bytes, Entry.class)).toList();
    long stamp = round.firstStamp();
    for (Entry entry : entries) {
      LeaderTime cut = entry.cut();
      moments.add(
          cut == null ? Optional.empty() : Optional.of(new Moment(stamp, entry.wallMillis(), cut)));
      stamp += entry.changes().size();
    }
    moments.add(Optional.of(own(round)));
  }

  static Moment own(Round round) {
    return new Moment(round.stamp(), round.millis(), round.cut());
  }

  /**
   * Gives one answer for each time that the leader's clock passed a time in this round: the first
   * checkpoint from then on, unless a client's statement commits before it.
   */
  static List<Found> firstFrom(Round round, long millis) {
    var all = new Moments(round);
    return IntStream.rangeClosed(1, all.entries.size())
        .filter(place -> all.millisAt(place - 1) < millis && millis <= all.millisAt(place))
        .mapToObj(all::firstFrom)
        .toList();
  }

  private Found firstFrom(int place) {
    if (leaptTo(place)) {
      return new Skipped(millisAt(place - 1), millisAt(place));
    }
    int next = nextWithCut(place);
    return haveStatement(place, next) ? missingAt(place) : moments.get(next).orElseThrow();
  }

  private long millisAt(int place) {
    return place == entries.size() ? round.millis() : entries.get(place).wallMillis();
  }

  /** A leader writes an entry every second, and its cuts are by its monotonic clock. */
  private boolean leaptTo(int place) {
    LeaderTime from = moments.get(place - 1).map(Moment::cut).orElse(null);
    LeaderTime to = moments.get(place).map(Moment::cut).orElse(null);
    long mostMillis =
        from != null && to != null && from.clock() == to.clock()
            ? 2 * TimeUnit.NANOSECONDS.toMillis(to.nanos() - from.nanos()) + LEAST_LEAP.toMillis()
            : LONGEST_ELECTION.toMillis();
    return millisAt(place) - millisAt(place - 1) > mostMillis;
  }

  /** Gives nothing if the procedure does not commit in this round. */
  static Optional<Found> beforeCommit(Round round, long procedure) {
    var all = new Moments(round);
    return IntStream.range(0, all.entries.size())
        .filter(place -> committedBy(all.entries.get(place)).contains(procedure))
        .boxed()
        .findFirst()
        .map(place ->
            all.moments.get(place).map(Found.class::cast).orElseGet(() -> all.missingAt(place)));
  }

  private int nextWithCut(int from) {
    return from + (int) moments.stream().skip(from).takeWhile(Optional::isEmpty).count();
  }

  private Missing missingAt(int place) {
    long before =
        moments.subList(0, place).reversed().stream()
            .flatMap(Optional::stream)
            .findFirst()
            .map(Moment::millis)
            .orElse(round.previousMillis());
    return new Missing(before, moments.get(nextWithCut(place)).orElseThrow().millis());
  }

  /** A procedure that began in an earlier round is taken for a client's. */
  private boolean haveStatement(int first, int end) {
    Set<Long> ofTheCluster = new HashSet<>();
    for (Entry entry : entries.subList(0, end)) {
      for (Event<Task> event : entry.events()) {
        if (event instanceof Event.Submitted<Task>(var begun) && begun.tenant() == null) {
          ofTheCluster.add(begun.id());
        }
      }
    }
    return entries.subList(first, end).stream()
        .anyMatch(entry -> !ofTheCluster.containsAll(committedBy(entry)));
  }

  private static List<Long> committedBy(Entry entry) {
    List<Long> procedures = new ArrayList<>();
    for (Event<Task> event : entry.events()) {
      if (event instanceof Event.Finished<Task> finished) {
        procedures.add(finished.id());
      } else if (event instanceof Event.Advanced<Task> advanced
          && advanced.step().undo() instanceof Undo.Impossible) {
        procedures.add(advanced.id());
      }
    }
    return procedures;
  }
}
