package io.tallow.coordinator.archive;

import io.tallow.coordinator.archive.History.Chain;
import io.tallow.coordinator.archive.History.Marker;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Tells how old a history's chains surely are, whatever its leaders' clocks showed. The time from
 * one chain to the next counts only as far as both their dates and the rounds in between bear it
 * out. A step of a clock or a pause of the archive can thus only put pruning off.
 *
 * @param marks the first round of each kept chain, and then the last round. It is empty without
 *     any.
 */
record Timeline(History history, List<Marker> marks) {
  static Timeline of(History history, List<Chain> chains, Optional<Marker> last) {
    List<Marker> marks = new ArrayList<>(chains.stream().map(Marker::firstOf).toList());
    if (!marks.isEmpty()) {
      marks.add(last.orElse(marks.getLast()));
    }
    return new Timeline(history, marks);
  }

  /** The last chain whose first round lies at least so long before the last round. */
  Optional<Chain> lastChainOlderThan(long millis) {
    long age = 0;
    for (int i = marks.size() - 2; i >= 0; i--) {
      age += elapsedAfter(i);
      if (age >= millis) {
        return Optional.of(marks.get(i).chain());
      }
    }
    return Optional.empty();
  }

  /** By history, for how long the archive has surely run since its last round. */
  static Map<String, Long> sinceTheirEnds(Collection<Timeline> all, Timeline own, long keepMillis) {
    Map<String, Long> since = new HashMap<>(Map.of(own.history.id(), 0L));
    List<Timeline> later = new ArrayList<>(List.of(own));
    long now = own.marks.getLast().millis();
    all.stream()
        .filter(each -> !each.equals(own) && !each.marks.isEmpty())
        .sorted(
            Comparator.comparingLong((Timeline each) -> each.endBy(now + keepMillis)).reversed())
        .forEach(ended -> {
          long end = ended.endBy(now + keepMillis);
          since.put(
              ended.history.id(),
              later.stream()
                  .mapToLong(
                      each -> each.elapsedFrom(end) + since.getOrDefault(each.history.id(), 0L))
                  .max()
                  .orElseThrow());
          later.add(ended);
        });
    return since;
  }

  /** A date that is far ahead must not keep a history for ever. */
  private long endBy(long latestMillis) {
    return marks.stream()
        .mapToLong(Marker::millis)
        .filter(each -> each <= latestMillis)
        .max()
        .orElse(0);
  }

  private long elapsedFrom(long millis) {
    return IntStream.range(0, marks.size() - 1)
        .filter(i -> marks.get(i).millis() >= millis)
        .mapToLong(this::elapsedAfter)
        .sum();
  }

  private long elapsedAfter(int mark) {
    Marker from = marks.get(mark);
    Marker to = marks.get(mark + 1);
    long byRounds = Math.max(0, to.round() - from.round()) * Rounds.PERIOD.toMillis();
    return Math.clamp(to.millis() - from.millis(), 0, byRounds);
  }
}
