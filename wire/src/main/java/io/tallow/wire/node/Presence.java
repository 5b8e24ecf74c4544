package io.tallow.wire.node;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.runtime.CoreGauge;
import io.tallow.wire.runtime.CoreTimes;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Answers the leader's probes, and registers the node again whenever they stop coming. */
public final class Presence {
  private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
  private static final Duration SILENCE = Duration.ofSeconds(2);

  private final Loop loop;
  private final CoordinatorClient coordinator;
  private final Supplier<Probe.Reply> state;
  private @Nullable NodeIdentity self;
  private boolean probed;

  private Probe.Cores cores = Probe.Cores.UNKNOWN;
  private final CoreGauge gauge;
  private LongSummaryStatistics lags = new LongSummaryStatistics();

  public Presence(Loop loop, CoordinatorClient coordinator, Supplier<Probe.Reply> state) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.state = state;
    gauge = new CoreGauge(loop, CHECK_PERIOD);
  }

  /** Registers a disk node or a gateway. A storage node acquires a lease instead. */
  public void register(NodeIdentity node) {
    self = node;

    coordinator
        .call(new CoordinatorRequest.Register(node), SILENCE)
        .whenComplete((_, failure) -> {
          TallowException refusal = failure == null ? null : TallowException.of(failure);
          if (refusal != null && refusal.code() == ErrorCode.DUPLICATE_OBJECT) {
            // To ask again would get it the name as soon as its holder stalls.
            LoggerFactory.getLogger(Presence.class).warn("not joining: {}", refusal.getMessage());
          } else {
            watch(node, failure == null);
          }
        });
  }

  private void watch(NodeIdentity node, boolean registered) {
    probed = false;
    loop.schedule(
        registered ? SILENCE : CHECK_PERIOD,
        () -> {
          if (registered && probed) {
            watch(node, true);
          } else {
            register(node);
          }
        });
  }

  /**
   * For a storage node. Coordinators that have rebooted leave it its lease only if it calls (S17).
   */
  public void registerWhileUnprobed(NodeIdentity node, BooleanSupplier hasLease) {
    probed = false;
    loop.scheduleOnTick(
        SILENCE,
        () -> {
          if (!probed && hasLease.getAsBoolean()) {
            coordinator.call(new CoordinatorRequest.Register(node), SILENCE);
          }
          registerWhileUnprobed(node, hasLease);
        });
  }

  public CompletableFuture<PeerRequest.Life> identify() {
    return CompletableFuture.completedFuture(new PeerRequest.Life(state.get().bootId(), false));
  }

  public CompletableFuture<Probe.Reply> answer(Probe probe) {
    probed = true;
    coordinator.learnVersion(probe.version());
    coordinator.learnDeputy(probe.deputy());
    coordinator.heardFrom(probe.leader());

    Duration hold = Duration.ofMillis(probe.holdMillis());
    long dueAt = loop.nanoTime() + hold.toNanos();
    return loop.sleep(hold)
        .thenApply(_ -> state.get().at(loop.wallNanos(), cores(dueAt)).from(self));
  }

  private Probe.Cores cores(long dueAt) {
    lags.accept(loop.nanoTime() - dueAt);
    if (gauge.renew()) {
      CoreTimes spent = gauge.lately();
      cores =
          new Probe.Cores(
              percent(spent.ranNanos()),
              percent(spent.waitedNanos()),
              percent(spent.usedNanos()),
              (int) (lags.getAverage() / 1e6));
      lags = new LongSummaryStatistics();
    }
    return cores;
  }

  private int percent(long nanos) {
    return Math.clamp(Math.round(100 * gauge.shareOf(nanos)), 0, 100);
  }
}
