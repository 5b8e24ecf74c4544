package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Copies must be made soon when they are needed, and not at all when they are not. */
@Command(
    name = "repair",
    description =
        "Loses a disk while the others are being balanced, and reboots a host in five minutes.")
final class Repair extends Scenario {
  private static final int DUE_AFTER_SECONDS = 30;
  private static final int BEGINS_WITHIN_SECONDS = 35;

  /** At 1 MB/s, a new disk's first regions take longer than a repair may wait. */
  private static final int MEGABYTES_TO_BALANCE = 240;

  /** Long enough for balancing to begin, and for every disk node to compare its folders. */
  private static final int SETTLING_SECONDS = 25;

  private static final int LARGEST_MANIFEST_BYTES = 4096;

  @Option(names = "--reboot-seconds", description = "How long the host is down. Default: 300.")
  private int rebootSeconds = 300;

  @Override
  List<Trial> trials() {
    return List.of(
        new Trial(
            "repair while balancing",
            onSixHosts(5, List.of("--repair-rate=1m")),
            LoadProfile.USUAL.withoutProcedures(),
            seed,
            this::loseADisk),
        // New tables would leave the absent host with less than its share, which is then moved.
        new Trial(
            "repair after a reboot",
            onSixHosts(6, List.of("--flush-age=5s")),
            LoadProfile.USUAL.withoutProcedures(),
            seed,
            this::reboot));
  }

  private static Testbed.Setup onSixHosts(int disks, List<String> arguments) {
    return new Testbed.Setup(new ClusterShape(3, disks, 6, 3, 6), false, List.of(), arguments);
  }

  private Assessment loseADisk(Run run) throws IOException {
    Testbed testbed = run.testbed();
    var archive = new Archive(run, MEGABYTES_TO_BALANCE, seed);
    Node lost = pickDisk(run);
    Set<String> endangered = archive.objectsOn(lost);
    List<String> withDisks = testbed.nodes(Role.DISK).stream().map(Node::host).toList();
    String spare =
        testbed.hosts().stream().filter(host -> !withDisks.contains(host)).findAny().orElseThrow();
    Node added = testbed.add(Role.DISK, spare);
    Pause.until("balancing", Run.RECOVERY_LIMIT, () -> !archive.objectsOn(added).isEmpty());

    Active loss = run.faults().declare("destroy", List.of(lost));
    testbed.destroy(lost);
    // Objects that were moving anyway would show nothing, and no move begins once the loss is
    // known.
    run.waitSeconds(1);
    Set<String> moving = archive.objectsMeantFor(added);
    endangered.removeAll(moving);
    run.waitSeconds(DUE_AFTER_SECONDS - 3);
    long left = archive.countCopies(endangered);
    Pause.until(
        "a repair to begin",
        Duration.ofSeconds(2 + BEGINS_WITHIN_SECONDS),
        () -> archive.countCopies(endangered) > left);
    double wait = RunClock.seconds(RunClock.now() - loss.start()) - DUE_AFTER_SECONDS;
    run.expect(wait <= BEGINS_WITHIN_SECONDS, "the repair began too late");
    run.expect(
        !archive.objectsOn(added).containsAll(moving), "balancing ended before the repair began");

    archive.drop();
    run.awaitHealth();
    loss.end();
    return (_, _) -> "the first object was repaired %.1f s after that was due".formatted(wait);
  }

  private Assessment reboot(Run run) throws IOException {
    var archive = new Archive(run, 24, seed);
    Node disk = pickDisk(run);
    Set<Archive.Copy> before = archive.copies();
    List<String> old = before.stream().map(Archive.Copy::object).toList();
    run.expect(!archive.objectsOn(disk).isEmpty(), disk.name() + " holds no old object");

    Active down = run.faults().begin(KILL, run.testbed().onHost(disk.host()));
    run.waitSeconds(rebootSeconds);
    Set<Archive.Copy> made = archive.copies();
    long back = down.end().end();
    run.awaitHealth();
    double catchUp = RunClock.seconds(RunClock.now() - back);
    run.waitSeconds(SETTLING_SECONDS);

    made.addAll(archive.copies());
    made.removeAll(before);
    // A failover gives regions new manifests, which the host did miss.
    made.removeIf(copy -> !old.contains(copy.object()) && copy.bytes() <= LARGEST_MANIFEST_BYTES);
    run.expect(made.isEmpty(), made.size() + " objects that the host never missed were copied");
    return (_, _) ->
        "%d of %d old copies were made again, and all was up %.1f s after the boot"
            .formatted(made.size(), before.size(), catchUp);
  }

  private Node pickDisk(Run run) {
    List<Node> disks = run.testbed().nodes(Role.DISK);
    return disks.get(Math.floorMod(seed, disks.size()));
  }
}
