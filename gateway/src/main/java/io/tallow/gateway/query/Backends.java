package io.tallow.gateway.query;

import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.gateway.security.Principal;
import io.tallow.model.ErrorCode;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.sql.api.Backend;
import io.tallow.wire.fair.SharedLoop;
import io.tallow.wire.fair.SharedWorkers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens the cluster to SQL sessions, whatever protocol they speak. Use it on the router's loop. */
public final class Backends {
  final Router router;
  final Writer writer;
  final SharedLoop loop;
  final SharedWorkers workers;
  final MemoryBudget memory;

  /** By database: the scans that wait for storage nodes. */
  final Map<Long, Integer> scans = new HashMap<>();

  private final Authenticator authenticator;
  private long statements;

  public Backends(
      Router router,
      Writer writer,
      Authenticator authenticator,
      SharedLoop loop,
      SharedWorkers workers,
      long memoryBytes) {
    this.memory =
        new MemoryBudget("a gateway's memory for queries", memoryBytes, ErrorCode.LIMIT_EXCEEDED);
    this.loop = loop;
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
    return authenticator.authenticate(token).thenApply(this::of);
  }

  public Backend of(Principal principal) {
    return new ClusterBackend(this, principal);
  }

  long nextId() {
    return ++statements;
  }
}
