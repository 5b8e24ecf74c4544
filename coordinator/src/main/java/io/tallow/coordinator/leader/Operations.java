package io.tallow.coordinator.leader;

import io.tallow.coordinator.disks.ForceSeal;
import io.tallow.coordinator.drain.Drain;
import io.tallow.coordinator.drain.RemoveNode;
import io.tallow.coordinator.procedures.Backup;
import io.tallow.coordinator.procedures.ChangeArchive;
import io.tallow.coordinator.procedures.HandOverSite;
import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.procedures.Restore;
import io.tallow.coordinator.procedures.SplitRegion;
import io.tallow.coordinator.procedures.Task;
import io.tallow.procedure.Submission;
import io.tallow.wire.Operation;

/** Says which procedure carries out each of the operators' operations. */
final class Operations {
  private Operations() {}

  static Submission<Task> submission(Operation operation) {
    return switch (operation) {
      case Operation.ForceSeal o -> ForceSeal.of(o.lease());
      case Operation.MoveRegion o -> MoveRegion.of(o.regionId(), o.node());
      case Operation.SplitRegion o -> SplitRegion.of(o.regionId());
      case Operation.Drain o -> Drain.of(o.nodeOrHost());
      case Operation.Undrain o -> Drain.undo(o.nodeOrHost());
      case Operation.RemoveNode o -> RemoveNode.of(o.node());
      case Operation.StartArchive o -> ChangeArchive.of(o);
      case Operation.StopArchive _ -> ChangeArchive.stop();
      case Operation.HandOver _ -> HandOverSite.begin();
      case Operation.CancelHandOver o -> HandOverSite.of(o);
      case Operation.ForgetHistory o -> ChangeArchive.of(o);
      case Operation.Backup o -> Backup.of(o);
      case Operation.Restore o -> Restore.of(o);
      case Operation.RestoreAll o -> Restore.of(o);
    };
  }
}
