package io.tallow.gateway.routing;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ColumnUse;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.wire.OpenLog;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scanned;
import io.tallow.wire.StorageRequest.Target;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a {@link ReadDelivery} can ask of a table's owners. */
final class Questions {
  private Questions() {}

  record Scan(ScanPlan plan, @Nullable ColumnUse use, ReadPoint point, ReadContext context)
      implements ReadDelivery.Question<Scanned, ScanResult> {
    @Override
    public StorageRequest<Scanned> about(
        List<Target> targets, boolean vouched, boolean gatewayConfirms) {
      return new StorageRequest.Scan(
          targets,
          plan,
          context.caller(),
          vouched,
          use,
          gatewayConfirms,
          point.snapshot(),
          point.cut());
    }

    @Override
    public Outcome outcomeOf(Scanned reply) {
      return reply.outcome();
    }

    @Override
    public ScanResult answerIn(Scanned reply) {
      return reply.folded() == null ? requireNonNull(reply.result()) : reply.folded().unfold();
    }

    @Override
    public @Nullable OpenLog unconfirmedIn(Scanned reply) {
      return reply.unconfirmed();
    }
  }

  /** A request whose reply says only whether it was done. */
  record Command(Function<List<Target>, StorageRequest<Outcome>> request)
      implements ReadDelivery.Question<Outcome, Outcome> {
    @Override
    public StorageRequest<Outcome> about(
        List<Target> targets, boolean vouched, boolean gatewayConfirms) {
      return request.apply(targets);
    }

    @Override
    public Outcome outcomeOf(Outcome reply) {
      return reply;
    }

    @Override
    public Outcome answerIn(Outcome reply) {
      return reply;
    }
  }
}
