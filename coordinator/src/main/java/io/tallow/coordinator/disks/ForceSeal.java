package io.tallow.coordinator.disks;

import io.tallow.coordinator.health.AbsentHosts;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.procedures.Task;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.Lease;
import io.tallow.disk.client.LogSealer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Submission;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Seals a revoked lease's log at what the disks that answer hold, when too few can vouch for it
 * (S12). Acknowledged writes may be lost, so only an operator starts it. The waiting failover then
 * goes on. A disk that has only just fallen silent may be the one that has them, and is waited for.
 */
public record ForceSeal(long leaseId) implements Task.First {
  private static final Logger LOG = LoggerFactory.getLogger(ForceSeal.class);

  public static Submission<Task> of(long leaseId) {
    String subject = "lease " + leaseId + " (acknowledged writes may be lost)";
    return Submission.system("force_seal", subject, List.of(), new ForceSeal(leaseId));
  }

  @Override
  public Outcome<Task, Change> run(Context context) {
    Lease lease = requireUnsealed(context);
    Segment open = Objects.requireNonNull(lease.lastSegment());
    long retainedFrom = context.state().retainedFrom(lease);
    List<NodeIdentity> givenUp =
        open.replicas().stream()
            .filter(disk ->
                context.liveness().silence(disk.name()).compareTo(AbsentHosts.LOST_AFTER) >= 0)
            .toList();
    return context.call(
        "an answer from one disk node, and from each that was heard in the last "
            + AbsentHosts.LOST_AFTER.toSeconds()
            + " s",
        io ->
            new LogSealer(io.loop(), io.network(), context.state()::findIdentity)
                .sealByForce(open, retainedFrom, givenUp),
        sealed -> {
          requireUnsealed(context);
          LOG.warn(
              "the log of lease {} was sealed by force; any acknowledged write from entry {} on is lost",
              leaseId,
              sealed.endEntry());
          return context.done(new Change.LeaseSealed(leaseId, context.state().readdressed(sealed)));
        });
  }

  private Lease requireUnsealed(Context context) {
    Lease lease = context.state().leases().find(leaseId);
    if (lease == null || lease.phase() != Lease.Phase.REVOKED || lease.segments().isEmpty()) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "no failover is waiting to seal the log of lease " + leaseId);
    }
    return lease;
  }
}
