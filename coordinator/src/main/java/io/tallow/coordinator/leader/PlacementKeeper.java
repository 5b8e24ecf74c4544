package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Consensus;
import io.tallow.coordinator.disks.RestoreCopies;
import io.tallow.coordinator.disks.StandIns;
import io.tallow.coordinator.placement.Cells;
import io.tallow.coordinator.placement.RackRisks;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.TopologyMemo;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps nodes in even cells and copies where they belong, and says what racks cannot protect. */
final class PlacementKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementKeeper.class);

  /** Long enough for the hosts of a new cluster to have joined. */
  private static final Duration WARNING_PERIOD = Duration.ofSeconds(30);

  private final Workspace workspace;
  private final Consensus consensus;
  private final Context context;
  private final TopologyMemo<List<Change>> cellChanges;
  private List<String> logged = List.of();

  PlacementKeeper(Workspace workspace, Consensus consensus) {
    this.consensus = consensus;
    this.workspace = workspace;
    context = workspace.context();
    cellChanges = new TopologyMemo<>(workspace.state(), () -> Cells.changes(context.domains()));
  }

  void start() {
    workspace.chores().every(RestoreCopies.CHECK_PERIOD, this::round);
    workspace.term().every(WARNING_PERIOD, this::warn);
  }

  /** Cells come first, so that no copy goes to a new disk node that is about to change cell. */
  private void round() {
    cellChanges.get().forEach(workspace::change);
    StandIns.changes(context).forEach(workspace::change);
    RestoreCopies.startIfNeeded(context, workspace.ledger(), workspace.executor());
  }

  private void warn() {
    List<String> risks =
        RackRisks.of(context.domains(), context.strays(), consensus.arbiterVotes());
    risks.stream().filter(risk -> !logged.contains(risk)).forEach(LOG::warn);
    logged = risks;
  }
}
