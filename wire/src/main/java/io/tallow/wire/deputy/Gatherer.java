package io.tallow.wire.deputy;

import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.GatheredAnswers.Answer;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Puts many nodes' requests to the leader in one call. Only one call is under way at a time, so a
 * slow leader gets fewer and larger ones.
 *
 * <p>Equal requests share an answer, but only in a call that has yet to leave. The answer to one
 * that has left may be older than the request (S6).
 */
final class Gatherer {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private final Loop loop;
  private final CoordinatorClient coordinator;
  private final Duration gap;
  private Map<CoordinatorRequest<?>, CompletableFuture<Answer>> waiting = new LinkedHashMap<>();

  /** A call is due or under way. */
  private boolean isBusy;

  private long sentAt;

  /** Its calls leave at least {@code gap} apart. */
  Gatherer(Loop loop, CoordinatorClient coordinator, Duration gap) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.gap = gap;
    sentAt = loop.nanoTime() - gap.toNanos();
  }

  CompletableFuture<Answer> add(CoordinatorRequest<?> request) {
    var answer = waiting.computeIfAbsent(request, _ -> new CompletableFuture<>());
    sendSoon();
    return answer;
  }

  private void sendSoon() {
    if (!isBusy && !waiting.isEmpty()) {
      isBusy = true;
      loop.schedule(
          Duration.ofNanos(Math.max(0, sentAt + gap.toNanos() - loop.nanoTime())), this::send);
    }
  }

  private void send() {
    var gathered = new CoordinatorRequest.Gathered(List.copyOf(waiting.keySet()));
    List<CompletableFuture<Answer>> askers = List.copyOf(waiting.values());
    waiting = new LinkedHashMap<>();
    sentAt = loop.nanoTime();
    coordinator
        .callDirectly(gathered, LIMIT)
        .whenComplete((reply, failure) -> {
          for (int i = 0; i < askers.size(); i++) {
            if (failure == null) {
              askers.get(i).complete(reply.answers().get(i));
            } else {
              askers.get(i).completeExceptionally(failure);
            }
          }
          isBusy = false;
          sendSoon();
        });
  }
}
