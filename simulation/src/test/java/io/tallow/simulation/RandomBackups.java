package io.tallow.simulation;

import io.tallow.procedure.Result;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Backs up a {@link Simulation}'s tenants amid their statements and its faults, and afterwards
 * compares each restored copy with the tenant's model (S26).
 */
final class RandomBackups {
  /** {@code first} and {@code last} are the places in its tenant's history that it may hold. */
  private static final class Taken {
    final SqlTenant tenant;
    final String folder;
    final int first;
    int last = Integer.MAX_VALUE;
    Result result;

    Taken(SqlTenant tenant, String folder) {
      this.tenant = tenant;
      this.folder = folder;
      first = tenant.history().size() - 1;
    }
  }

  private final Simulation run;
  private final Path folders;
  private final TextClient client;
  private final List<Taken> backups = new ArrayList<>();

  RandomBackups(Simulation run, Path folders) {
    this.run = run;
    this.folders = folders;
    client = new TextClient(run.world, run.cluster);
  }

  void begin() {
    SqlTenant tenant = run.tenants.get(run.world.random().nextInt(run.tenants.size()));
    var backup = new Taken(tenant, folders.resolve("backup" + backups.size()).toString());
    backups.add(backup);
    start(new Operation.Backup(tenant.database(), backup.folder), backup.folder)
        .thenAccept(result -> {
          backup.result = result;
          // A statement may have committed, and not yet been answered.
          backup.last = tenant.history().size();
        });
  }

  private CompletableFuture<Result> start(Operation operation, String key) {
    var ended = new CompletableFuture<Result>();
    run.operator
        .askARunningGateway(new AdminRequest.StartOperation(operation, key))
        .thenAccept(started -> watch(started.id(), ended));
    return ended;
  }

  private void watch(long id, CompletableFuture<Result> ended) {
    Result result = run.cluster.committed().ledger().result(id);
    if (result != null) {
      ended.complete(result);
    } else {
      run.world.schedule(Duration.ofMillis(20), () -> watch(id, ended));
    }
  }

  /** Call it once the run has ended. Gives how many it has compared. */
  int restoreAndCompare() {
    int compared = 0;
    for (Taken backup : backups) {
      if (backup.result == null) {
        continue;
      }
      if (backup.result.failure() != null) {
        RestoredTenant.require(backup.result.failure().code().equals("CANCELLED"), backup.result);
        continue;
      }
      String copy = "copy" + compared++;
      var restored = start(new Operation.Restore(copy, backup.folder, null), copy);
      run.world.runUntil(restored::isDone, Duration.ofMinutes(1));
      RestoredTenant.require(
          restored.isDone() && restored.join().failure() == null, restored.getNow(null));
      RestoredTenant.compare(client, copy, backup.tenant, backup.first, backup.last, backup.folder);
      client.decide(copy, "DROP DATABASE " + copy);
    }
    return compared;
  }
}
