package io.tallow.gateway.query;

import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Authenticator;
import io.tallow.gateway.security.Principal;
import io.tallow.sql.api.Backend;
import io.tallow.sql.api.NewIds;
import io.tallow.wire.fair.Job;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Opens the cluster to SQL sessions, whatever protocol they speak. Use it on the router's loop. */
public final class Backends {
  final Router router;
  final Writer writer;
  final Resources resources;
  final Statements statements;

  final QueryQuotas quotas;
  final SpillSpace spills;
  final NewIds newIds;
  private final Authenticator authenticator;

  public Backends(
      Router router,
      Writer writer,
      Authenticator authenticator,
      Resources resources,
      Statements statements,
      SpillSpace spills) {
    this.spills = spills;
    this.resources = resources;
    this.statements = statements;
    this.router = router;
    this.quotas = new QueryQuotas(router.loop());
    this.writer = writer;
    this.newIds = new NewIds(router.loop().random());
    this.authenticator = authenticator;
  }

  public boolean needsToken() {
    return authenticator.needsToken();
  }

  /** Fails with UNAUTHENTICATED if a token is needed and this one is not valid. */
  public CompletableFuture<Backend> open(@Nullable String token) {
    return authenticator.authenticate(token).thenApply(this::of);
  }

  /** Begins the one statement of a request, whose waits so far come off its patience. */
  public Backend begin(Principal principal, Job request, @Nullable String database, String text) {
    var backend = new ClusterBackend(this, principal, ScanWatcher.NONE);
    backend.begin(database, text, Duration.ZERO);
    backend.statement().job().heldUp(request.heldUpNanos());
    return backend;
  }

  public Backend of(Principal principal) {
    return of(principal, ScanWatcher.NONE);
  }

  public Backend of(Principal principal, ScanWatcher watcher) {
    return new ClusterBackend(this, principal, watcher);
  }
}
