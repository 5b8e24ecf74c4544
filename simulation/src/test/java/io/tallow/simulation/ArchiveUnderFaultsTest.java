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
import io.tallow.wire.LeaderTime;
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
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
  private static final int AMID_WRITES = 10;

  @TempDir Path folders;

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
  @ParameterizedTest
  @EnumSource(names = {"LOGS_ARE_LEFT_OUT", "LOGS_ARE_CUT_BY_STAMPS_ALONE"})
  void aPlantedFaultIsCaught(Fault fault) {
    assertThatThrownBy(() -> check(Simulation.FIRST_SEED_WITH_SQL, fault))
        .hasMessageContaining(Invariant.A_BACKUP_IS_ONE_MOMENT.name());
  }

  private int check(long seed, Fault fault) {
    String folder = folders.resolve("seed" + seed).toString();
    var run = new Simulation(seed);
    run.start();
    var counting = new CountingClient(run.world, run.cluster);
    List<Point> checkpoints = watch(run);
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
    // Only a checkpoint amid these writes shows a wrong cut, and the faults may have left none.
    Predicate<Point> isAmidWrites = each -> counting.wasBusyAt(each.cut().nanos());
    for (int round = 0; checkpoints.stream().filter(isAmidWrites).count() < AMID_WRITES; round++) {
      RestoredTenant.require(round < AMID_WRITES, "writes have stalled");
      awaitRound(run, checkpoints);
    }
    counting.stop();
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
    List<Point> drawn = new ArrayList<>(checkpoints);
    Collections.shuffle(drawn, new Random(seed));
    List<Point> chosen =
        Stream.concat(
                drawn.stream().limit(CHECKPOINTS == 0 ? drawn.size() : CHECKPOINTS),
                drawn.stream().filter(isAmidWrites).limit(AMID_WRITES))
            .distinct()
            .toList();
    for (Point each : chosen) {
      List<String> names = databasesAt(site, folder, each);
      Failure failure =
          site.run(new Operation.RestoreAll(names, folder, 0, Ttl.NONE, each, false)).failure();
      RestoredTenant.require(failure == null, each + ": " + failure);
      for (SqlTenant tenant : run.tenants) {
        int answered = tenant.placeAt(each.cut().nanos());
        RestoredTenant.compare(
            client, tenant.database(), tenant, answered, answered + 1, "" + each);
      }
      counting.compare(client, each.cut().nanos(), "" + each);
      names.forEach(name -> client.decide(name, "DROP DATABASE " + name));
    }
    return chosen.size();
  }

  private static void awaitRound(Simulation run, List<Point> checkpoints) {
    long index = run.cluster.committed().cluster().index();
    RestoredTenant.require(
        run.world.runUntil(() -> checkpoints.getLast().stamp() > index, Duration.ofMinutes(1)),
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

  /** Notes the checkpoint before each entry that has one, and gives those that the rounds hold. */
  private static List<Point> watch(Simulation run) {
    List<Point> restorable = new ArrayList<>();
    NavigableMap<Long, Point> bySequence = new TreeMap<>();
    var index = new AtomicLong(run.cluster.committed().cluster().index());
    var sequence = new AtomicLong(run.cluster.committed().sequence());
    var previous = new AtomicReference<Head>();
    run.afterEachCommit(() -> {
      ClusterState state = run.cluster.committed().cluster();
      long stamp = index.getAndSet(state.index()) + 1;
      long before = sequence.getAndSet(run.cluster.committed().sequence());
      LeaderTime cut = run.lastEntry().cut();
      if (before != sequence.get() && cut != null) {
        bySequence.put(before, new Point("", 0, 0, stamp, 0, cut));
      }
      Head head = state.archive() == null ? null : state.archive().head();
      Head last = previous.get();
      if (head != null && !head.equals(last)) {
        previous.set(head);
        boolean followsAGap = baseOf(head) == head.round() && head.chain().endsWith("g");
        long base = baseOf(followsAGap ? head : last);
        bySequence
            .subMap(
                followsAGap ? head.sequence() - 1 : last.sequence(), false, head.sequence(), true)
            .values()
            .forEach(each ->
                restorable.add(
                    new Point(head.history(), base, head.round(), each.stamp(), 0, each.cut())));
      }
    });
    return restorable;
  }

  private static long baseOf(Head head) {
    return Long.parseLong(head.chain().substring(0, head.chain().indexOf('-')));
  }
}
