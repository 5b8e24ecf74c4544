package io.tallow.coordinator.archive;

import static io.tallow.coordinator.archive.Kept.time;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import io.tallow.coordinator.archive.Kept.Answer;
import io.tallow.coordinator.procedures.Parallel;
import io.tallow.wire.Done;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the first checkpoint from a time on, which has every write that was acknowledged by then.
 *
 * <p>Rounds are in order, but their times need not be, since a leader's clock can be set. So it
 * looks for every round in which the clock <em>passed</em> the time, and needs exactly one. A leap
 * over the time does not count.
 */
final class TimeSearch {
  /** A round waits up to a second for its checkpoint. */
  private static final Duration JITTER = Duration.ofMillis(1500);

  private record Passage(long round, Answer answer) {}

  private final Kept kept;
  private final List<Chain> chains;
  private final long millis;
  private final long chosenRound;
  private final List<Passage> passages = new ArrayList<>();
  private final List<Answer> leaps = new ArrayList<>();

  /** {@code chosenRound} decides among several passages. */
  TimeSearch(Kept kept, long millis, long chosenRound) {
    this.kept = kept;
    this.millis = millis;
    this.chosenRound = chosenRound;
    chains = kept.chains();
  }

  CompletableFuture<Answer> find() {
    return Parallel.inTurn(
            IntStream.range(0, chains.size()).filter(this::mayPass).boxed().toList(), this::search)
        .thenCompose(_ -> {
          if (!passages.isEmpty()) {
            return completedFuture(choose());
          }
          return leaps.isEmpty() ? explain() : completedFuture(leaps.getFirst());
        });
  }

  /** A chain ends before a round whose time is further from its own than this, in either way. */
  private boolean mayPass(int number) {
    long reach = Rounds.LONGEST_CHAIN.toMillis();
    long begin = chains.get(number).millis();
    long end = sequel(number).map(Chain::millis).orElse(begin);
    long round = RecentEntries.KEPT_FOR.toMillis();
    return (begin - reach - round <= millis && millis <= Math.max(begin + reach + round, end))
        || (end - round < millis && millis <= end);
  }

  private boolean liesBetween(Marker before, Marker marker) {
    return before.millis() < millis && millis <= marker.millis();
  }

  /** A round that seems short may hold a step back. It then has times beyond both its ends. */
  private boolean mayLieBeyond(Marker before, Marker marker) {
    long length = marker.millis() - before.millis();
    long beyond = (length < 0 ? RecentEntries.KEPT_FOR : Rounds.PERIOD).toMillis();
    return marker.round() > before.round()
        && length < Rounds.PERIOD.minus(JITTER).toMillis()
        && ((before.millis() < millis && millis <= before.millis() + beyond)
            || (marker.millis() - beyond < millis && millis <= marker.millis()));
  }

  /** The first round of the next chain also ends this one, unless a gap lies between. */
  private Optional<Chain> sequel(int number) {
    return next(number).filter(each -> !each.followsAGap());
  }

  private Optional<Chain> next(int number) {
    return number + 1 < chains.size() ? Optional.of(chains.get(number + 1)) : Optional.empty();
  }

  private CompletableFuture<?> search(int number) {
    Chain chain = chains.get(number);
    // The chain before it ends with the same moment, but may be about to be pruned.
    if (chain.millis() == millis) {
      return kept.own(Marker.firstOf(chain))
          .thenAccept(own -> passages.add(new Passage(chain.first(), own)));
    }
    return kept.history()
        .markers(chain)
        .thenCompose(listed -> {
          List<Marker> markers = new ArrayList<>(List.of(Marker.firstOf(chain)));
          markers.addAll(listed);
          sequel(number)
              .filter(each -> each.millis() != millis)
              .map(Marker::firstOf)
              .ifPresent(markers::add);
          return Parallel.inTurn(
              IntStream.range(1, markers.size()).boxed().toList(),
              i -> {
                boolean passes = liesBetween(markers.get(i - 1), markers.get(i));
                return passes || mayLieBeyond(markers.get(i - 1), markers.get(i))
                    ? search(chain, markers.get(i), passes)
                    : completedFuture(Done.DONE);
              });
        });
  }

  private CompletableFuture<?> search(Chain chain, Marker marker, boolean mustPass) {
    History history = kept.history();
    return history
        .read(marker)
        .thenCompose(
            round -> history.files().loop().offload(() -> Moments.firstFrom(round, millis)))
        .thenAccept(all -> {
          if (all.isEmpty() && mustPass) {
            throw history.lacksMarker(marker.round() - 1);
          }
          for (Moments.Found found : all) {
            Answer answer = kept.of(chain.first(), marker.round(), found);
            if (found instanceof Moments.Skipped) {
              leaps.add(answer);
            } else {
              passages.add(new Passage(marker.round(), answer));
            }
          }
        });
  }

  private Answer choose() {
    List<Passage> chosen =
        passages.size() == 1
            ? passages
            : passages.stream().filter(each -> each.round == chosenRound).toList();
    return chosen.isEmpty()
        ? kept.lacks(
            "has that time more than once, since the leader's clock was set back; use --before, or choose with --history "
                + passages.stream()
                    .map(each -> kept.history().id() + "@" + each.round)
                    .distinct()
                    .collect(Collectors.joining(" or the later ")))
        : chosen.getFirst().answer;
  }

  private CompletableFuture<Answer> explain() {
    int number =
        IntStream.range(0, chains.size())
            .filter(i ->
                chains.get(i).millis() <= millis
                    && next(i).map(each -> millis < each.millis()).orElse(true))
            .max()
            .orElse(-1);
    if (number < 0) {
      return completedFuture(kept.lacks("begins only at " + time(chains.getFirst().millis())));
    }
    return kept.history()
        .lastMarker(chains.get(number))
        .thenApply(last ->
            kept.lacks(
                next(number)
                    .map(later ->
                        "has a gap from " + time(last.millis()) + " to " + time(later.millis()))
                    .orElse("reaches only to " + time(last.millis()))));
  }
}
