package io.tallow.gateway.routing;

import io.tallow.gateway.catalog.CatalogMirror;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest.NoteTry;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the coordinators how keyed tries ended, however long they are away. A try whose end they
 * never hear of keeps its key from all later ones. Use it on the router's loop.
 */
final class TryReports {

  /** As many as the cluster has keys. The oldest are the likeliest to hold one. */
  private static final int MOST_WAITING = 50_000;

  private static final int AT_ONCE = 256;
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Loop loop;
  private final CoordinatorClient coordinator;
  private final CatalogMirror mirror;
  private final Deque<NoteTry> waiting = new ArrayDeque<>();
  private boolean resending;

  TryReports(Loop loop, CoordinatorClient coordinator, CatalogMirror mirror) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.mirror = mirror;
  }

  /** Gives the outcome of the first sending. A report that nobody answered is sent again. */
  CompletableFuture<?> send(NoteTry report) {
    return coordinator
        .call(report, Router.PATIENCE)
        .whenComplete((_, failure) -> {
          if (failure != null
              && TallowException.of(failure).code() == ErrorCode.UNAVAILABLE
              && waiting.size() < MOST_WAITING) {
            waiting.add(report);
            resendOnceAnswered();
          }
        });
  }

  private void resendOnceAnswered() {
    if (resending || waiting.isEmpty()) {
      return;
    }
    resending = true;
    loop.sleep(PAUSE)
        .thenCompose(_ -> mirror.confirmed())
        .thenCompose(_ -> resendSome())
        .whenComplete((_, _) -> {
          resending = false;
          resendOnceAnswered();
        });
  }

  private CompletableFuture<?> resendSome() {
    List<CompletableFuture<?>> sent = new ArrayList<>();
    while (sent.size() < AT_ONCE && !waiting.isEmpty()) {
      sent.add(send(waiting.remove()));
    }
    return CompletableFuture.allOf(sent.toArray(CompletableFuture<?>[]::new));
  }
}
