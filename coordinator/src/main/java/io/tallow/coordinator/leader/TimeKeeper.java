package io.tallow.coordinator.leader;

import io.tallow.coordinator.procedures.SchemaChanges;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Table;
import io.tallow.coordinator.state.Tenure;
import io.tallow.coordinator.time.ClusterClock;
import io.tallow.model.AlterAction;
import io.tallow.model.ProvisionalExpiry;
import io.tallow.model.Reliance;
import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.wire.Probe;
import io.tallow.wire.Reports;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has the cluster's time stored, and starts it from the rows where a lone host has none. */
final class TimeKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(TimeKeeper.class);

  /** Long enough for each storage node to answer a probe. */
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(1);

  /** A region that cannot open must not stop all expiry. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Workspace workspace;
  private final ClusterClock clock;
  private long waitingSince;
  private long openSince;
  private boolean wasInDoubt;

  /** The latest time that 0.5.1's provisional limits were compared with. */
  private long comparedAt = Long.MAX_VALUE;

  TimeKeeper(Workspace workspace) {
    this.workspace = workspace;
    clock = workspace.clock();
    waitingSince = workspace.term().nanoTime();
    openSince = waitingSince;
  }

  void advance() {
    if (!clock.needsFirstTime()) {
      waitingSince = workspace.term().nanoTime();
      openSince = waitingSince;
    } else if (haveRegionsTold()) {
      clock.startFromRows();
    }
    if (clock.needsStoring()) {
      workspace.writeEntry();
    }
    Reports.Clock report = clock.report();
    if (report == null) {
      return;
    }
    if (report.remark() != null && !wasInDoubt) {
      LOG.warn("Expiry: {}", report.remark());
    }
    wasInDoubt = report.remark() != null;
    if (report.clusterNanos() < comparedAt - TIME_TO_ANSWER.toNanos()) {
      lowerProvisionalLimits(report.clusterNanos());
    }
    comparedAt = report.clusterNanos();
  }

  private boolean haveRegionsTold() {
    long now = workspace.term().nanoTime();
    if (!workspace.state().regions().all().stream().allMatch(this::isOpenOrParked)) {
      openSince = now;
    }
    return now - openSince > TIME_TO_ANSWER.toNanos()
        || (now - waitingSince > PATIENCE.toNanos() && clock.hasHeardOfRows());
  }

  /** After a restart, the state still shows the confirmations of owners that have gone. */
  private boolean isOpenOrParked(Region region) {
    Lease lease = workspace.state().leases().findLive(region.lease());
    Probe.Reply reply = lease == null ? null : workspace.liveness().lastReply(lease.node().name());
    return region.lease() == Tenure.NO_OWNER
        || (region.tenure().isConfirmed() && reply != null && reply.lease() == region.lease());
  }

  /** Shows the rows again that 0.5.1 hid by a later time than this. */
  private void lowerProvisionalLimits(long nowNanos) {
    ClusterState state = workspace.state();
    for (Table table : List.copyOf(state.catalog().tables())) {
      TableSchema schema = table.schema();
      ProvisionalExpiry doubt = schema.provisional();
      if (doubt != null && table.visible() && doubt.limitAt(nowNanos) < doubt.limit()) {
        var lower =
            new AlterAction.ForgetExpired(
                schema.id(), schema.since(Reliance.WRITE), doubt.limitAt(nowNanos));
        String database = state.catalog().database(schema.databaseId()).name();
        var change = new SchemaChange.AlterTable(database, schema.name(), List.of(lower), true);
        workspace.executor().submit(SchemaChanges.submission(change, state));
      }
    }
  }
}
