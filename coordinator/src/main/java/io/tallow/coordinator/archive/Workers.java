package io.tallow.coordinator.archive;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.coordinator.state.Lease;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.ArchiveRequest;
import io.tallow.wire.ArchiveRequest.Destination;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Has storage nodes work on the archive. Any of them can do any task, since it reads only the disk
 * nodes. So one that fails or falls silent is passed over, until it reaches the folder again.
 */
final class Workers {
  static final long ANY = 0;

  /** Short, so that the death of a node is soon met. A live one is asked again. */
  private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

  private static final int MOST_FOR_A_TASK = 3;

  /** Each further node waits this much longer, since the link that they share may just be slow. */
  private static final int GROWTH_OF_PATIENCE = 4;

  private final Archivist archivist;
  private final Loop loop;
  private final Supplier<Destination> destinations;
  private final Runnable requireAppointment;
  private final Map<Long, String> unable = new TreeMap<>();
  private final Map<Long, Integer> tasksOf = new HashMap<>();

  Workers(Archivist archivist, Supplier<Destination> destinations, Runnable requireAppointment) {
    this.archivist = archivist;
    this.destinations = destinations;
    this.requireAppointment = requireAppointment;
    loop = archivist.loop();
  }

  /**
   * Regions are spread evenly, so their owners are the first choice.
   *
   * @param patience after which an idle node is asked too
   */
  <R> CompletableFuture<R> run(
      long owner, Duration patience, Function<Destination, ArchiveRequest<R>> request) {
    long first =
        isLive(owner) && !unable.containsKey(owner)
            ? owner
            : any(id -> !unable.containsKey(id))
                .or(() -> any(_ -> true))
                .orElseThrow(
                    () -> new TallowException(ErrorCode.UNAVAILABLE, "no storage node is up"));
    var task = new Task<>(request);
    task.give(first);
    task.watch(patience);
    task.checkOn(first);
    return task.result;
  }

  /** Takes back those that reach the folder again. */
  void review() {
    unable.keySet().removeIf(id -> !isLive(id));
    for (long id : List.copyOf(unable.keySet())) {
      var _ =
          call(id, ArchiveRequest.ArchiveRegions.ofNone(destinations.get()))
              .thenRun(() -> unable.remove(id));
    }
  }

  @Nullable String error() {
    return unable.entrySet().stream()
        .filter(each -> isLive(each.getKey()))
        .map(each -> "other nodes copy for " + each.getValue())
        .findFirst()
        .orElse(null);
  }

  int count() {
    return live().size();
  }

  private List<Long> live() {
    return archivist.state().leases().all().stream().filter(Lease::isLive).map(Lease::id).toList();
  }

  private boolean isLive(long id) {
    return archivist.state().leases().findLive(id) != null;
  }

  private Optional<Long> any(Predicate<Long> suits) {
    List<Long> some = live().stream().filter(suits).toList();
    return some.isEmpty()
        ? Optional.empty()
        : Optional.of(some.get(loop.random().nextInt(some.size())));
  }

  private <R> CompletableFuture<R> call(long worker, ArchiveRequest<R> request) {
    return archivist.network().call(archivist.state().addressOf(worker), request, CALL_LIMIT);
  }

  private final class Task<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    private final Function<Destination, ArchiveRequest<R>> request;
    private final Map<Long, String> asked = new HashMap<>();
    private final Set<Long> atWork = new LinkedHashSet<>();

    Task(Function<Destination, ArchiveRequest<R>> request) {
      this.request = request;
    }

    void give(long worker) {
      asked.put(worker, archivist.state().leases().get(worker).node().name());
      atWork.add(worker);
      tasksOf.merge(worker, 1, Integer::sum);
      CompletableFuture.completedFuture(request.apply(destinations.get()))
          .thenCompose(made -> ask(worker, made))
          .whenComplete((reply, failure) -> {
            tasksOf.computeIfPresent(worker, (_, count) -> count == 1 ? null : count - 1);
            if (result.isDone()) {
              return;
            } else if (failure == null) {
              atWork.stream()
                  .takeWhile(earlier -> earlier != worker)
                  .forEach(late ->
                      unable.put(late, asked.get(late) + ": its copies to the folder do not end"));
              result.complete(reply);
            } else {
              failed(worker, TallowException.of(failure));
            }
          });
    }

    private CompletableFuture<R> ask(long worker, ArchiveRequest<R> made) {
      requireAppointment.run();
      long began = loop.nanoTime();
      return call(worker, made)
          .exceptionallyCompose(failure ->
              loop.nanoTime() - began >= CALL_LIMIT.toNanos() && isLive(worker) && !result.isDone()
                  ? ask(worker, made)
                  : failedFuture(failure));
    }

    /** That the disk nodes lack something may be no fault of this worker's. */
    private void failed(long worker, TallowException error) {
      atWork.remove(worker);
      String why = asked.get(worker) + ": " + error.getMessage();
      if (error.code() != ErrorCode.SERIALIZATION_FAILURE) {
        unable.put(worker, why);
      }
      if (atWork.isEmpty()) {
        another(_ -> true)
            .ifPresentOrElse(
                this::give,
                () -> result.completeExceptionally(new TallowException(error.code(), why)));
      }
    }

    void watch(Duration patience) {
      Loop.Timer timer =
          loop.schedule(
              patience,
              () -> {
                Optional<Long> idle = another(id -> !tasksOf.containsKey(id));
                idle.ifPresent(this::give);
                watch(idle.isPresent() ? patience.multipliedBy(GROWTH_OF_PATIENCE) : patience);
              });
      result.whenComplete((_, _) -> timer.cancel());
    }

    /** A node whose requests hang need not be waited for as long as one whose copy is large. */
    void checkOn(long worker) {
      loop.schedule(
          CALL_LIMIT,
          () -> {
            if (!result.isDone()
                && isLive(worker)
                && another(id -> !tasksOf.containsKey(id)).isPresent()) {
              call(worker, ArchiveRequest.ArchiveRegions.ofNone(destinations.get()))
                  .whenComplete((_, failure) -> {
                    if (failure != null && !result.isDone() && asked.size() == 1) {
                      another(id -> !tasksOf.containsKey(id)).ifPresent(this::give);
                    }
                  });
            }
          });
    }

    private Optional<Long> another(Predicate<Long> suits) {
      return asked.size() == MOST_FOR_A_TASK
          ? Optional.empty()
          : any(id -> !asked.containsKey(id) && !unable.containsKey(id) && suits.test(id));
    }
  }
}
