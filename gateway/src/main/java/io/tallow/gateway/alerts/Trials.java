package io.tallow.gateway.alerts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.AlertRequest;
import io.tallow.wire.AlertRequest.IsEvaluating;
import io.tallow.wire.CallFailure;
import io.tallow.wire.CatalogDelta.Evaluator;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps an alert that kills gateways from killing each one that steps in or starts again.
 *
 * <p>A gateway's first run of an alert is a <em>trial</em>. It notes that on its disk and tells the
 * next gateways in the line, and takes both back when the run has ended in any way. An alert with
 * two trials that their gateways did not survive is held back. Later runs are not watched, since
 * that would cost a write and several messages each. Use it on its loop.
 */
final class Trials {
  /** One death may be chance. */
  private static final int TOO_MANY_DEATHS = 2;

  private static final Duration FIRST_BAN = Duration.ofMinutes(1);
  private static final Duration LONGEST_BAN = Duration.ofDays(1);
  private static final Duration CALL_LIMIT = Duration.ofMillis(500);

  private record Ban(int deaths, long until) {}

  private record Open(int deaths, List<Evaluator> behind) {}

  private final Router router;
  private final Loop loop;
  private final TrialLog log;

  /** By alert: the trials that other gateways have begun, and how often each had died before. */
  private final Map<Long, Map<Address, Integer>> unfinished = new HashMap<>();

  private final Map<Long, Ban> bans = new HashMap<>();

  /** By alert: the trials that are running here. */
  private final Map<Long, Open> running = new LinkedHashMap<>();

  private boolean isStopping;

  /** Alerts that were running at a death are tried one at a time, so that only one is blamed. */
  private CompletableFuture<?> lastSuspect = completedFuture(null);

  Trials(Router router, Volume volume) {
    this.router = router;
    loop = router.loop();
    log = new TrialLog(loop, volume);
  }

  /**
   * Completes when the run may begin, and fails while the alert is held back.
   *
   * @param alert a hash of its name and its query
   * @param behind the gateways that would step in
   * @param ended to be completed when the run has ended, or is not wanted any more
   */
  CompletableFuture<?> begin(long alert, List<Evaluator> behind, CompletableFuture<?> ended) {
    return log.deathsOf(alert)
        .thenCompose(own ->
            deathsElsewhere(alert, own)
                .thenCompose(others -> {
                  requireNoBan(alert, own + others);
                  return own == 0 ? completedFuture(own) : afterOtherSuspects(ended);
                })
                .thenCompose(_ ->
                    ended.isDone() || isStopping
                        ? completedFuture(null)
                        : open(alert, own, behind, ended)));
  }

  private CompletableFuture<Object> afterOtherSuspects(CompletableFuture<?> ended) {
    CompletableFuture<Object> turn = lastSuspect.thenApplyAsync(_ -> ended, loop);
    lastSuspect = CompletableFuture.allOf(turn, ended);
    return turn;
  }

  private CompletableFuture<Void> open(
      long alert, int deaths, List<Evaluator> behind, CompletableFuture<?> ended) {
    running.put(alert, new Open(deaths, behind));
    var _ = tell(behind, new AlertRequest.Trial(alert, router.self().address(), deaths, false));
    CompletableFuture<Void> noted = log.set(alert, deaths + 1);
    ended.thenRun(() -> {
      running.remove(alert);
      unfinished.remove(alert);
      bans.remove(alert);
      var _ = takeBack(alert, 0, behind);
    });
    return noted;
  }

  /** Takes back the running trials and begins no more, since an orderly stop is no death. */
  CompletableFuture<?> stop() {
    isStopping = true;
    return CompletableFuture.allOf(
        running.entrySet().stream()
            .map(
                each -> takeBack(each.getKey(), each.getValue().deaths(), each.getValue().behind()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> takeBack(long alert, int deaths, List<Evaluator> behind) {
    return CompletableFuture.allOf(
        log.set(alert, deaths),
        tell(behind, new AlertRequest.Trial(alert, router.self().address(), 0, true)));
  }

  private CompletableFuture<?> tell(List<Evaluator> behind, AlertRequest.Trial news) {
    return CompletableFuture.allOf(
            behind.stream()
                .limit(Rota.MOST_EVALUATORS - 1)
                .map(other -> router.call(other.address(), new IsEvaluating(news), CALL_LIMIT))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }

  void hear(AlertRequest.Trial news) {
    if (news.hasEnded()) {
      unfinished.remove(news.alert());
    } else {
      unfinished
          .computeIfAbsent(news.alert(), _ -> new LinkedHashMap<>())
          .put(news.gateway(), news.deaths());
    }
  }

  private CompletableFuture<Integer> deathsElsewhere(long alert, int own) {
    Map<Address, Integer> begun = unfinished.getOrDefault(alert, Map.of());
    int earlier = begun.values().stream().mapToInt(Integer::intValue).sum();
    CompletableFuture<Integer> deaths = completedFuture(earlier);
    if (own + earlier + begun.size() >= TOO_MANY_DEATHS) {
      for (Address gateway : List.copyOf(begun.keySet())) {
        deaths = deaths.thenCombine(hasDied(gateway), (sum, died) -> died ? sum + 1 : sum);
      }
    }
    return deaths;
  }

  /** Only a refused port shows that a process has died. A host's loss says nothing of an alert. */
  private CompletableFuture<Boolean> hasDied(Address gateway) {
    return router
        .call(gateway, new IsEvaluating(null), CALL_LIMIT)
        .handle((_, failure) ->
            failure != null
                && TallowException.unwrap(failure) instanceof CallFailure call
                && call.kind() == CallFailure.Kind.REFUSED);
  }

  private void requireNoBan(long alert, int deaths) {
    if (deaths < TOO_MANY_DEATHS) {
      return;
    }
    Ban ban = bans.get(alert);
    if (ban == null || ban.deaths() < deaths) {
      double nanos = FIRST_BAN.toNanos() * Math.pow(4, deaths - TOO_MANY_DEATHS);
      ban = new Ban(deaths, loop.nanoTime() + Math.min((long) nanos, LONGEST_BAN.toNanos()));
      bans.put(alert, ban);
    }
    long left = ban.until() - loop.nanoTime();
    if (left > 0) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE,
          "gateways have died %d times while they ran the alert, so it is held back for another %d s"
              .formatted(deaths, Math.ceilDiv(left, 1_000_000_000)));
    }
  }
}
