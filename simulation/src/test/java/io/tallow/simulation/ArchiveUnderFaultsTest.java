package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.procedure.Failure;
import io.tallow.simulation.CheckpointsUnderFaultsTest.Fault;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.ArchiveState.Head;
import io.tallow.wire.Archived.Point;
import io.tallow.wire.ArchivistRequest;
import io.tallow.wire.Codec;
import io.tallow.wire.Operation;
import io.tallow.wire.Operation.Restore.Ttl;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Archives a cluster amid random statements and faults. A second cluster then restores checkpoints,
 * and each must hold one state of every tenant's model (S27). With {@code -Dtallow.checkpoints=0}
 * it restores every one.
 */
final class ArchiveUnderFaultsTest {
  private static final int SEEDS = Integer.getInteger("tallow.seeds", 6);
  private static final long FIRST_SEED =
      Simulation.FIRST_SEED_WITH_SQL + Long.getLong("tallow.first", 0);
  private static final int CHECKPOINTS = Integer.getInteger("tallow.checkpoints", 25);

  @TempDir Path folders;

  /** For each tenant, the places in its history that a checkpoint may hold. */
  private record Restorable(Point point, List<Integer> first, List<Integer> last) {}

  @Test
  void everyCheckpointRestoresOneStateOfTheModel() {
    var compared = new AtomicInteger();
    assertThat(
            SimulationTest.failuresOf(
                LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS),
                seed -> compared.addAndGet(check(seed, null))))
        .isEmpty();
    System.out.println(compared + " checkpoints were compared");
    assertThat(compared.get()).isGreaterThan(20 * SEEDS);
  }

  /** {@link ArchiveTest} plants the others. */
  @Test
  void aPlantedFaultIsCaught() {
    assertThatThrownBy(() -> check(Simulation.FIRST_SEED_WITH_SQL, Fault.LOGS_ARE_LEFT_OUT))
        .hasMessageContaining(Invariant.A_BACKUP_IS_ONE_MOMENT.name());
  }

  private int check(long seed, Fault fault) {
    String folder = folders.resolve("seed" + seed).toString();
    var run = new Simulation(seed);
    run.start();
    List<Restorable> checkpoints = watch(run);
    var _ =
        run.operator.askARunningGateway(
            new AdminRequest.StartOperation(
                new Operation.StartArchive(folder, Duration.ofDays(1).toMillis()), "archive"));
    run.world.runUntil(() -> !checkpoints.isEmpty(), Stage.LIMIT);
    run.disturb();
    run.world.runFor(Simulation.FAULTY_TIME);
    // A blackout leaves a gap, so some runs need longer for enough checkpoints amid faults.
    run.world.runUntil(() -> checkpoints.size() > 100, Duration.ofMinutes(1));
    // The power cut at the end takes the checkpoints that are not archived by then.
    run.calm();
    awaitRound(run, checkpoints);
    run.finish();
    awaitRound(run, checkpoints);

    var site = new Stage(seed);
    site.stopLoad();
    if (fault != null) {
      site.cluster.rewriteStorageRequests(fault::plantIn);
    }
    var client = new TextClient(site.world, site.cluster);
    client.decide(Stage.DATABASE, "DROP DATABASE " + Stage.DATABASE);
    List<Restorable> chosen = new ArrayList<>(checkpoints);
    Collections.shuffle(chosen, new Random(seed));
    chosen = CHECKPOINTS == 0 ? chosen : chosen.subList(0, Math.min(CHECKPOINTS, chosen.size()));
    for (Restorable each : chosen) {
      List<String> names = databasesAt(site, folder, each.point);
      Failure failure =
          site.run(new Operation.RestoreAll(names, folder, 0, Ttl.NONE, each.point, false))
              .failure();
      RestoredTenant.require(failure == null, each.point + ": " + failure);
      for (int i = 0; i < run.tenants.size(); i++) {
        SqlTenant tenant = run.tenants.get(i);
        RestoredTenant.compare(
            client,
            tenant.database(),
            tenant,
            each.first.get(i),
            each.last.get(i),
            "" + each.point);
      }
      names.forEach(name -> client.decide(name, "DROP DATABASE " + name));
    }
    return chosen.size();
  }

  private static void awaitRound(Simulation run, List<Restorable> checkpoints) {
    long index = run.cluster.committed().cluster().index();
    RestoredTenant.require(
        run.world.runUntil(
            () -> checkpoints.getLast().point.stamp() > index, Duration.ofMinutes(1)),
        "the archive has stalled");
    run.world.runFor(Duration.ofSeconds(1));
  }

  private static List<String> databasesAt(Stage site, String folder, Point point) {
    var names = new CompletableFuture<List<String>>();
    site.cluster.onAnyGateway(router ->
        router
            .call(
                site.leader().address(),
                new ArchivistRequest.ReadArchivedHeader(folder, point),
                Stage.LIMIT)
            .thenAccept(header ->
                names.complete(
                    Codec.MAPPER
                        .readTree(header)
                        .get("members")
                        .valueStream()
                        .map(member -> member.get("database").get("name").asString())
                        .toList())));
    return site.await(names);
  }

  /** Notes how far the tenants had got at each commit, and which of those the rounds hold. */
  private static List<Restorable> watch(Simulation run) {
    List<Restorable> restorable = new ArrayList<>();
    NavigableMap<Long, List<Integer>> answeredByStamp = new TreeMap<>();
    var index = new AtomicLong(run.cluster.committed().cluster().index());
    var previous = new AtomicReference<Head>();
    run.afterEachCommit(() -> {
      ClusterState state = run.cluster.committed().cluster();
      long before = index.getAndSet(state.index());
      if (before != state.index()) {
        answeredByStamp.put(before + 1, placesOf(run, -1));
      }
      Head head = state.archive() == null ? null : state.archive().head();
      Head last = previous.get();
      if (head != null && !head.equals(last)) {
        previous.set(head);
        boolean followsAGap = baseOf(head) == head.round() && head.chain().endsWith("g");
        answeredByStamp
            .subMap(followsAGap ? head.stamp() - 1 : last.stamp(), false, head.stamp(), true)
            .forEach((stamp, answered) ->
                restorable.add(
                    new Restorable(
                        new Point(
                            head.history(),
                            baseOf(followsAGap ? head : last),
                            head.round(),
                            stamp,
                            0,
                            false),
                        answered,
                        placesOf(run, 0))));
      }
    });
    return restorable;
  }

  private static List<Integer> placesOf(Simulation run, int offset) {
    return run.tenants.stream().map(tenant -> tenant.history().size() + offset).toList();
  }

  private static long baseOf(Head head) {
    return Long.parseLong(head.chain().substring(0, head.chain().indexOf('-')));
  }
}
