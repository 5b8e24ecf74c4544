package io.tallow.check.promises.verdict;

import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Promise;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;

/** A broken promise, with the few events that prove it. */
public record Violation(Promise promise, String summary, List<Event> evidence) {
  public Violation {
    evidence = evidence.stream().distinct().sorted(Comparator.comparingLong(Event::start)).toList();
  }

  static Violation of(Promise promise, String summary, Event... evidence) {
    return new Violation(promise, summary, List.of(evidence));
  }

  /** When the last event of the evidence began. */
  public long time() {
    return evidence.isEmpty() ? 0 : evidence.getLast().start();
  }

  public String describe() {
    return evidence.stream()
        .map(event -> "\n    " + event.describe())
        .collect(Collectors.joining("", summary, ""));
  }
}
