package io.tallow.coordinator.leader;

import io.tallow.coordinator.disks.ForceSeal;
import io.tallow.coordinator.procedures.MoveRegion;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Submission;
import io.tallow.wire.Operation;

/** Says which procedure carries out each of the operators' operations. */
final class Operations {
  private Operations() {}

  static Submission<Task> submission(ClusterState state, Operation operation) {
    return switch (operation) {
      case Operation.ForceSeal o -> ForceSeal.of(o.lease());
      case Operation.MoveRegion o -> MoveRegion.of(o.regionId(), o.node());
      case Operation.SplitRegion _,
          Operation.Drain _,
          Operation.Undrain _,
          Operation.RemoveNode _ ->
          throw new TallowException(ErrorCode.NOT_SUPPORTED, "this operation is not built yet");
    };
  }
}
