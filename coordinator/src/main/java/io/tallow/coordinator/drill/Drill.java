package io.tallow.coordinator.drill;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.health.HostClocks;
import io.tallow.coordinator.leader.Leader;
import io.tallow.coordinator.leader.Relocation;
import io.tallow.coordinator.replica.Committed;
import io.tallow.model.AlterAction;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Leads a cluster of paper nodes through the loss of several hosts. A follower has otherwise run
 * none of a leader's code when it takes over from one that failed with its host, and loading that
 * code takes longer than the failover.
 */
public final class Drill {
  private static final int HOSTS = 8;
  private static final int HOSTS_LOST = 4;
  private static final int REGIONS = 256;
  private static final String NAME = "drill";

  private final Loop loop;
  private final PaperNodes nodes;
  private final Committed committed = new Committed();
  private final Relocation relocation;
  private final Leader leader;
  private int requests;

  /** The volume is not touched. */
  public Drill(Loop loop, Volume volume) {
    this.loop = loop;
    nodes = new PaperNodes(loop);
    NodeIdentity self = identity(Role.COORDINATOR, HOSTS);
    var config =
        CoordinatorConfig.of(self, List.of(self.address()), 3).withSilence(Duration.ofMillis(200));
    relocation = new Relocation(config);
    leader =
        new Leader(
            new Environment(loop, nodes, volume),
            config,
            new InstantLog(loop, committed, this::leader),
            1,
            committed,
            new Committed(committed.snapshot()),
            new HostClocks(loop),
            () -> {});
  }

  /** Gives the number of regions that have changed owner. Call it on the loop. */
  public CompletableFuture<Long> run() {
    leader.start(null, Duration.ZERO, relocation);
    var table =
        new SchemaChange.CreateTable(
            NAME,
            NAME,
            List.of(
                new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME),
                new ColumnDefinition("tag", ColumnType.TEXT, ColumnRole.TAG)),
            "tag",
            REGIONS,
            0,
            false);
    return times(HOSTS, host -> ask(new CoordinatorRequest.Register(identity(Role.DISK, host))))
        .thenCompose(_ -> times(HOSTS, this::startStorage))
        .thenCompose(
            _ -> change(new SchemaChange.CreateDatabase(NAME, Database.Options.DEFAULT, false)))
        .thenCompose(_ -> change(table))
        .thenCompose(_ -> times(HOSTS_LOST, this::loseHost))
        .thenApply(
            _ -> committed.cluster().regions().all().stream().filter(r -> r.epoch() > 1).count())
        .whenComplete((_, _) -> leader.stop());
  }

  private Leader leader() {
    return leader;
  }

  private CompletableFuture<?> startStorage(int host) {
    return ask(new CoordinatorRequest.AcquireLease(identity(Role.STORAGE, host), 0))
        .thenCompose(lease ->
            ask(new CoordinatorRequest.ChooseDisks(List.of(), List.of(), lease.id()))
                .thenApply(chosen -> new Segment(1, lease.id(), 0, Segment.OPEN, chosen.disks())))
        .thenCompose(segment -> ask(new CoordinatorRequest.RollSegment(segment)));
  }

  /** The schema change waits for the lost regions, and so ends after their failover. */
  private CompletableFuture<?> loseHost(int host) {
    nodes.silence(identity(Role.STORAGE, host).address());
    long index = committed.cluster().index();
    var column = new ColumnDefinition("field" + host, ColumnType.DOUBLE, ColumnRole.FIELD);
    return change(
            new SchemaChange.AlterTable(
                NAME, NAME, List.of(new AlterAction.AddColumn(column, false)), false))
        .thenCompose(_ -> ask(new CoordinatorRequest.FetchCatalog(index, false, 1)));
  }

  private CompletableFuture<?> change(SchemaChange change) {
    return ask(new CoordinatorRequest.ChangeSchema(change, NAME + requests++));
  }

  @SuppressWarnings("unchecked") // The request's type determines its reply's.
  private <R> CompletableFuture<R> ask(CoordinatorRequest<R> request) {
    return completedFuture(request)
        .thenComposeAsync(leader::handle, loop)
        .thenApply(reply -> {
          Replies.to(request.getClass()).encode(reply);
          return (R) reply;
        });
  }

  private static CompletableFuture<?> times(int count, IntFunction<CompletableFuture<?>> step) {
    return count == 0
        ? completedFuture(count)
        : times(count - 1, step).thenCompose(_ -> step.apply(count - 1));
  }

  private static NodeIdentity identity(Role role, int host) {
    String name = role + "-" + host;
    return new NodeIdentity(name, role, "host-" + host, new Address(name, 0), PaperNodes.BOOT_ID);
  }
}
