package io.tallow.disk.upkeep;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Runs a few fetches at a time, the most urgent first, and never two for the same key. */
final class FetchQueue<K> {
  private static final int MOST_RUNNING = 4;

  /** For each urgency, so that moves cannot crowd repairs out. */
  private static final int MOST_WAITING = 100_000;

  private final class Fetch {
    final K key;
    final Function<Urgency, CompletableFuture<Done>> task;
    final CompletableFuture<Done> result = new CompletableFuture<>();
    Urgency urgency;

    Fetch(K key, Urgency urgency, Function<Urgency, CompletableFuture<Done>> task) {
      this.key = key;
      this.urgency = urgency;
      this.task = task;
    }
  }

  private final Loop loop;
  private final Map<K, Fetch> unfinished = new HashMap<>();
  private final Map<Urgency, SequencedSet<Fetch>> waiting = new EnumMap<>(Urgency.class);
  private final RepairPace pace;
  private Loop.Timer afterRest = () -> {};
  private int running;

  FetchQueue(Loop loop, RepairPace pace) {
    this.pace = pace;
    this.loop = loop;
  }

  int size() {
    return unfinished.size();
  }

  /** Joins the fetch of that key, if there is one. The task is told how urgent it has become. */
  CompletableFuture<Done> add(
      K key, Urgency urgency, Function<Urgency, CompletableFuture<Done>> task) {
    Fetch fetch = unfinished.get(key);
    if (fetch == null) {
      if (queue(urgency).size() >= MOST_WAITING) {
        return CompletableFuture.failedFuture(
            new TallowException(ErrorCode.OVERLOADED, "the disk node has too much work queued"));
      }
      fetch = new Fetch(key, urgency, task);
      unfinished.put(key, fetch);
      queue(urgency).add(fetch);
      startNext();
    }
    return fetch.result;
  }

  Set<K> keys() {
    return unfinished.keySet();
  }

  /** Ends the waiting fetches that nobody needs any more, as if they were done. */
  void drop(Predicate<K> isNeedless) {
    List<Fetch> dropped =
        waiting.values().stream()
            .flatMap(Set::stream)
            .filter(fetch -> isNeedless.test(fetch.key))
            .toList();
    for (Fetch fetch : dropped) {
      queue(fetch.urgency).remove(fetch);
      unfinished.remove(fetch.key);
    }
    dropped.forEach(fetch -> fetch.result.complete(Done.DONE));
  }

  /** Moves a waiting fetch ahead, if it has become more urgent. */
  void raise(K key, Urgency urgency) {
    Fetch fetch = unfinished.get(key);
    if (fetch != null
        && urgency.compareTo(fetch.urgency) < 0
        && queue(fetch.urgency).remove(fetch)) {
      fetch.urgency = urgency;
      queue(urgency).add(fetch);
      startNext();
    }
  }

  private SequencedSet<Fetch> queue(Urgency urgency) {
    return waiting.computeIfAbsent(urgency, _ -> new LinkedHashSet<>());
  }

  private void startNext() {
    for (Urgency urgency : Urgency.values()) {
      while (running < MOST_RUNNING && !queue(urgency).isEmpty()) {
        Duration rest = pace.restLeft(urgency);
        if (rest.isPositive()) {
          afterRest.cancel();
          afterRest = loop.schedule(rest, this::startNext);
          return;
        }
        run(queue(urgency).removeFirst());
      }
    }
  }

  private void run(Fetch fetch) {
    running++;
    CompletableFuture.completedFuture(fetch.urgency)
        .thenCompose(fetch.task)
        .whenComplete((done, failure) -> {
          running--;
          unfinished.remove(fetch.key);
          loop.execute(this::startNext);
          if (failure == null) {
            fetch.result.complete(done);
          } else {
            fetch.result.completeExceptionally(failure);
          }
        });
  }
}
