package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.EMPTY_DISK;
import static io.tallow.check.faults.FaultKind.KILL;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;

/** Disks run short of room, through the logs or through another program. */
@Command(
    name = "full-disks",
    description = "Fills disks under load, and logs far more than small disks can hold.")
final class FullDisks extends Scenario {
  private static final ClusterShape FOUR_HOSTS = new ClusterShape(3, 4, 4, 2, 4);
  private static final int RESERVE_MEGABYTES = 256;
  private static final int ROUNDS = 3;
  private static final int ROOM_FOR_LOGS_MEGABYTES = 640;
  private static final int LOGGED_MEGABYTES = 2 * ROOM_FOR_LOGS_MEGABYTES;
  private static final int ROW_BYTES = 1024;

  @Override
  List<Trial> trials() {
    requirePrivateNetwork();
    LoadProfile quiet = LoadProfile.USUAL.withoutProcedures();
    Testbed.Setup threeHosts = Testbed.Setup.of(ClusterShape.SMALL);
    var fourHosts = new Testbed.Setup(FOUR_HOSTS, false, List.of(), List.of("--flush-age=3s"));
    int roomy = 4 * RESERVE_MEGABYTES;
    return List.of(
        new Trial(
            "withdrawn writes", threeHosts.onDisksOf(roomy), quiet, seed, FullDisks::withdraw),
        new Trial("third copies", fourHosts.onDisksOf(roomy), quiet, seed, this::loseTheOthers),
        new Trial(
            "log pressure",
            threeHosts.onDisksOf(RESERVE_MEGABYTES + ROOM_FOR_LOGS_MEGABYTES),
            quiet,
            seed,
            this::press));
  }

  /**
   * One disk stores the writes that the other two refuse. Queries must go on without them (S9), and
   * the failovers afterwards must not replay them (S11).
   */
  private static Assessment withdraw(Run run) throws IOException {
    run.gateways().execute(null, "CREATE DATABASE blocks");
    run.gateways().execute("blocks", "CREATE TABLE assets (id BIGINT PRIMARY KEY, n BIGINT)");
    for (int round = 0; round < ROUNDS; round++) {
      List<Node> two = new ArrayList<>(run.testbed().nodes(Role.DISK));
      two.remove(round);
      Active full = run.faults().fill(two);
      Active noReserve = run.faults().failWrites(two);
      run.waitSeconds(7);
      for (String table : run.workload().tables()) {
        String count = "SELECT count(*) FROM " + table;
        Gateways.Attempt query = client -> client.sql(run.workload().database(), count);
        Pause.until(
            "an answer while the disks are full",
            Duration.ofSeconds(30),
            () -> run.gateways().once(run.gateways().next(), query).call().succeeded());
      }
      requireABlockToBeRefused(run);
      noReserve.end();
      run.say(full.end().describe());
      run.awaitHealth();
      run.faults().begin(KILL, run.testbed().nodes(Role.STORAGE)).end();
      run.awaitHealth();
    }
    long withdrawals = 0;
    for (Node owner : run.testbed().nodes(Role.STORAGE)) {
      withdrawals += run.testbed().process(owner).countLogLines("withdrew entries");
    }
    run.expect(withdrawals > 0, "no write was withdrawn");
    String figure = withdrawals + " withdrawals";
    return (_, _) -> figure;
  }

  /** A block that committed without room for its rows would keep its table held (S19). */
  private static void requireABlockToBeRefused(Run run) throws IOException {
    String block = "BEGIN; INSERT INTO assets VALUES (1, 1); COMMIT";
    Gateways gateways = run.gateways();
    run.expect(
        !gateways.once(0, client -> client.sql("blocks", block)).call().succeeded(),
        "a block was acknowledged on full disks");
    Pause.until(
        "an answer from the table of a block that found the disks full",
        Duration.ofSeconds(30),
        () ->
            gateways
                .once(0, client -> client.sql("blocks", "SELECT n FROM assets"))
                .call()
                .succeeded());
  }

  /**
   * The two hosts that took everything meanwhile fail as soon as the cluster looks healthy (S14).
   */
  private Assessment loseTheOthers(Run run) throws IOException {
    List<Node> disks = new ArrayList<>(run.testbed().nodes(Role.DISK));
    Collections.shuffle(disks, new SplittableRandom(seed));
    Active full = run.faults().fill(disks.subList(0, 2));
    run.waitSeconds(8);
    run.say(full.end().describe());
    run.awaitHealth();
    SecondFailure.cutPower(run, disks.get(2).host(), EMPTY_DISK, disks.get(3).host());
    return Assessment.NONE;
  }

  /**
   * One region is overwritten again and again, so only its log grows. The other nodes' few
   * unflushed rows would keep every file of the journals, unless the disk nodes urged them to
   * flush.
   */
  private Assessment press(Run run) throws IOException {
    run.gateways().execute(null, "CREATE DATABASE busy WITH (regions = 1)");
    String megabyte = randomMegabyte();
    long leastFree = Long.MAX_VALUE;
    for (int logged = 0; logged < LOGGED_MEGABYTES && leastFree > RESERVE_MEGABYTES; logged++) {
      run.gateways().untilDecided(client -> client.write("busy", megabyte)).orThrow();
      for (Node disk : run.testbed().nodes(Role.DISK)) {
        long free = run.testbed().smallDisks().freeBytes(run.testbed().process(disk).folder());
        leastFree = Math.min(leastFree, free >> 20);
      }
    }
    if (leastFree <= RESERVE_MEGABYTES) {
      throw new IOException("the logs filled a disk");
    }
    String figure =
        "%d MB of log took at most %d MB of a disk"
            .formatted(LOGGED_MEGABYTES, RESERVE_MEGABYTES + ROOM_FOR_LOGS_MEGABYTES - leastFree);
    return (_, _) -> figure;
  }

  /** Lines that still take a megabyte once they are compressed. */
  private String randomMegabyte() {
    var random = new SplittableRandom(seed);
    var lines = new StringBuilder();
    byte[] note = new byte[ROW_BYTES];
    for (int row = 0; row < (1 << 20) / ROW_BYTES; row++) {
      random.nextBytes(note);
      lines.append(
          "notes note=\"%s\" %d\n".formatted(Base64.getEncoder().encodeToString(note), row));
    }
    return lines.toString();
  }
}
