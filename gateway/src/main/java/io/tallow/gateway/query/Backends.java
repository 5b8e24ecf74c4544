package io.tallow.gateway.query;

import io.tallow.gateway.admission.FairBudget;
import io.tallow.gateway.admission.FairWorkers;
import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.sql.api.Backend;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens the cluster to SQL sessions, whatever protocol they speak. Use it on the router's loop. */
public final class Backends {
  private static final int MAX_SCANS = 8192;

  final Router router;
  final Writer writer;
  final FairWorkers workers;
  final FairBudget scans = new FairBudget("queries", MAX_SCANS, ErrorCode.OVERLOADED);
  final FairBudget memory;
  private final Authenticator authenticator;

  public Backends(
      Router router,
      Writer writer,
      Authenticator authenticator,
      FairWorkers workers,
      long memoryBytes) {
    this.memory = new FairBudget("queries", memoryBytes, ErrorCode.LIMIT_EXCEEDED);
    this.router = router;
    this.writer = writer;
    this.authenticator = authenticator;
    this.workers = workers;
  }

  public boolean needsToken() {
    return authenticator.needsToken();
  }

  /** Fails with UNAUTHENTICATED if a token is needed and this one is not valid. */
  public CompletableFuture<Backend> open(@Nullable String token) {
    return authenticator.authenticate(token).thenApply(principal -> of(principal, null));
  }

  /** {@code database} says whose share of the gateway the session uses, if its token does not. */
  public Backend of(Principal principal, @Nullable String database) {
    return new ClusterBackend(this, principal, principal.tenant(database));
  }
}
