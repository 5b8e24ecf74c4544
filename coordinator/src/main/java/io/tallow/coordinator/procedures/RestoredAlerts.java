package io.tallow.coordinator.procedures;

import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.state.Change;
import io.tallow.model.Alert;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.wire.CatalogBytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A backup's alerts, for its new databases. A copy gets no rows, so its alerts would raise false
 * alarms. They start paused, unless the copy takes the original's place.
 */
record RestoredAlerts(Context context, BackupIndex.Header header, boolean keepsRunning) {
  /** The members become the databases from {@code firstDatabaseId} on. */
  List<Change> of(List<BackupIndex.Member> members, long firstDatabaseId, long firstAlertId) {
    Map<Long, Long> newIds = new HashMap<>();
    members.forEach(member -> newIds.put(member.database().id(), firstDatabaseId + newIds.size()));
    List<Change> changes = new ArrayList<>();
    String source = requireNonNullElse(header.clusterId(), "");
    Alert.Predecessor predecessor =
        keepsRunning && !source.isEmpty()
            ? new Alert.Predecessor(source, TimeUnit.NANOSECONDS.toMillis(context.wallNanos()))
            : null;
    long bytes = 0;
    for (Alert old : requireNonNullElse(header.alerts(), List.<Alert>of())) {
      Long databaseId = newIds.get(old.databaseId());
      if (databaseId != null) {
        long id = firstAlertId + changes.size();
        boolean paused = old.paused() || !keepsRunning;
        changes.add(
            new Change.AlertSet(
                new Alert(id, databaseId, old.name(), old.rule(), paused, predecessor)));
        bytes += CatalogBytes.of(old);
      }
    }
    if (!changes.isEmpty() && !Feature.ALERTS.isOn(context.state().version())) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE,
          "the alerts in the backup need cluster version 6; run `tallow cluster version --turn-on` first");
    }
    context.room().requireInAll(bytes);
    return changes;
  }
}
