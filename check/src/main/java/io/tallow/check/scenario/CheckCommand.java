package io.tallow.check.scenario;

import picocli.CommandLine.Command;

/** {@code tallow check}. */
@Command(
    name = "check",
    description = "Run a fault scenario on a cluster of its own. Exits with 1 on a wrong answer.",
    subcommands = {
      Promises.class,
      RecordedHistory.class,
      CrashDuringDdl.class,
      StalledNode.class,
      StalledAmongMany.class,
      LostReplies.class,
      Truncations.class,
      Overlaps.class,
      ControlRoom.class,
      Alarms.class,
      PendingLimits.class,
      LostRegion.class,
      CoordinatorBurst.class,
      LostDisks.class,
      AcceptedLoss.class,
      StaleHeirs.class,
      LookAlikes.class,
      LostRacks.class,
      LostDeputies.class,
      DamagedDisks.class,
      FullDisks.class,
      DiskTurnover.class,
      CoordinatorsDown.class,
      AbandonedMoves.class,
      Blackout.class,
      LoneHost.class,
      SecondFailure.class,
      Repair.class,
      BackupUnderFaults.class,
      CopiedBackups.class,
      LostSite.class,
      Soak.class,
      Overload.class,
      Hostile.class,
      PoisonQuery.class
    })
public final class CheckCommand {}
