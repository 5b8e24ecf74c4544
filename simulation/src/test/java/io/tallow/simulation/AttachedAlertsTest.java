package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import io.tallow.wire.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An attached database has its alerts from the start, and its tables only at the end. */
final class AttachedAlertsTest extends AlertStage {
  @Test
  void alertsStartOnceTheirTablesServe(@TempDir Path folder) {
    fire();
    run("CREATE ALERT broken EVERY '1 second' AS SELECT farm, 1 / (oil - 99) AS x FROM t");
    oil("b", 99);
    StageArchive archive = StageArchive.start(stage, folder);
    Stage second = new Stage(2, null, cluster -> cluster.runsAlerts = true);
    new SqlStage(second) {}.run("DROP DATABASE south");
    SimulatedAlertmanager told = second.cluster.alertmanager;
    Set<String> failing = new HashSet<>();
    told.watch(_ -> failing.addAll(told.firing(FAILING, "alert")));

    var slowArchive = new CompletableFuture<Void>();
    second.cluster.machines(Role.STORAGE).forEach(each -> each.holdOutsideUntil(slowArchive));
    second.await(
        second.start(
            new Operation.Restore(
                DATABASE, folder.toString(), Ttl.KEEP, 0, DATABASE, archive.latest(), true)));
    second.world.runFor(Duration.ofSeconds(15));
    assertThat(second.isAt("restore", "copy")).isTrue();
    assertThat(failing).isEmpty();

    slowArchive.complete(null);
    second.until("the restore's end", () -> second.running("restore") == null);
    second.world.runFor(Duration.ofSeconds(5));
    assertThat(told.firing("hot", "farm")).containsExactlyInAnyOrder("a", "b");
    assertThat(failing).containsExactly("broken");
  }
}
