package io.tallow.gateway.alerts;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toSet;

import io.tallow.gateway.routing.Router;
import io.tallow.model.Alert;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AlertRequest.MayEnd;
import io.tallow.wire.AlertRequest.Objections;
import io.tallow.wire.CatalogDelta.Evaluator;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks whether a run's result is outdated, before it ends alarms (S31). Only the first living
 * gateways of an alert's line raise its alarms, so the coordinators are needed only if one up to
 * those is silent.
 */
final class SecondOpinion {
  /** A dead gateway delays each resolution by this much. */
  private static final Duration LIMIT = Duration.ofMillis(500);

  private static final Objections OF_A_SILENT_ONE = new Objections("", true, List.of());

  private SecondOpinion() {}

  /**
   * Gives those of the keys that another gateway has found meanwhile. If the alert has a later
   * definition, the catalog has that by then.
   */
  static CompletableFuture<Set<String>> ask(
      Router router, List<Evaluator> others, Alert alert, long runBegan, List<String> keys) {
    long age = router.loop().nanoTime() - runBegan;
    var question = new MayEnd(alert, router.mirror().current().index(), age, keys);
    return ask(router, others, question, List.of())
        .thenCompose(all -> {
          Set<String> found =
              all.stream().flatMap(each -> each.foundKeys().stream()).collect(toSet());
          return all.stream().noneMatch(Objections::doubtsDefinition)
              ? completedFuture(found)
              : confirmCatalog(router).thenApply(_ -> found);
        });
  }

  /** Goes down the line in ever larger steps, until all that may run the alert have answered. */
  private static CompletableFuture<List<Objections>> ask(
      Router router, List<Evaluator> others, MayEnd question, List<Objections> earlier) {
    int silent = Collections.frequency(earlier, OF_A_SILENT_ONE);
    int lacking = Rota.MOST_EVALUATORS - 1 - (earlier.size() - silent);
    if (lacking <= 0 || earlier.size() == others.size()) {
      return completedFuture(earlier);
    }
    List<CompletableFuture<Objections>> asked =
        others.stream()
            .skip(earlier.size())
            .limit((long) lacking + silent)
            .map(other -> ask(router, other, question))
            .toList();
    return CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
        .thenCompose(_ ->
            ask(
                router,
                others,
                question,
                Stream.concat(earlier.stream(), asked.stream().map(CompletableFuture::join))
                    .toList()));
  }

  private static CompletableFuture<Objections> ask(
      Router router, Evaluator other, MayEnd question) {
    return router
        .call(other.address(), question, LIMIT)
        .handle((answer, failure) ->
            failure == null && answer.gateway().equals(other.name()) ? answer : OF_A_SILENT_ONE);
  }

  private static CompletableFuture<?> confirmCatalog(Router router) {
    return router
        .mirror()
        .confirmed()
        .exceptionally(_ -> {
          throw new TallowException(
              ErrorCode.UNAVAILABLE,
              "no alarm can end, since neither a coordinator nor all the alert's gateways confirm its definition");
        });
  }
}
