package io.tallow.sql.modify;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.Database;
import io.tallow.sql.api.Session;
import java.util.concurrent.CompletableFuture;

/**
 * Counts an upsert's rows against the quotas, once however often their effect is worked out. A
 * large statement would otherwise be refused for the samples that it had just paid for.
 */
final class Admission {
  private boolean isGranted;

  CompletableFuture<Effect> of(Session session, Effect effect) {
    GivenRows rows = effect.written();
    Database database = session.backend().database(effect.table().databaseId());
    if (isGranted || rows == null || rows.size() == 0 || database == null || !hasQuota(database)) {
      return completedFuture(effect);
    }
    return session
        .backend()
        .admit(effect.table(), rows)
        .thenApply(_ -> {
          isGranted = true;
          return effect;
        });
  }

  private static boolean hasQuota(Database database) {
    return database.options().maxSeries() > 0 || database.options().maxSamplesPerSecond() > 0;
  }
}
