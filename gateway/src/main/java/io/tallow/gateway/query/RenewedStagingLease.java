package io.tallow.gateway.query;

import io.tallow.gateway.routing.Router;
import io.tallow.gateway.security.Principal;
import io.tallow.model.SchemaChange;
import io.tallow.model.draft.StagedName;
import io.tallow.sql.api.StagingLease;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/** Tells the leader every few seconds that a staged table is still wanted. */
final class RenewedStagingLease implements StagingLease {
  private static final Duration PERIOD = Duration.ofSeconds(5);

  private final Router router;
  private final Principal principal;
  private final String database;
  private final String name;
  private Loop.Timer next;

  RenewedStagingLease(Router router, Principal principal, String database) {
    this.principal = principal;
    this.router = router;
    this.database = database;
    name = StagedName.of(router.randomKey());
    next = router.loop().schedule(PERIOD, this::renew);
  }

  private void renew() {
    if (principal.hasToken()) {
      var _ = router.ask(new CoordinatorRequest.KeepStaged(name), PERIOD);
    }
    next = router.loop().schedule(PERIOD, this::renew);
  }

  @Override
  public String name() {
    return name;
  }

  /** If this drop is lost, the leader drops the table once it has missed the renewals. */
  @Override
  public void close() {
    next.cancel();
    if (router.mirror().current().table(database, name) != null) {
      var drop = new SchemaChange.DropTable(database, name, true, true, true);
      var _ = router.changeSchema(drop, router.randomKey(), Router.PATIENCE);
    }
  }
}
