package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.faults.FaultKind.OLD_DISK;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Gateways;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/**
 * The coordinators go on from older folders, and the arbiter returns with the history that they
 * gave up, which has the longer log and the higher term (S15). Storage nodes and one gateway run
 * on.
 */
@Command(
    name = "accepted-loss",
    description = "Accepts the loss of a history, with which the arbiter then returns.")
final class AcceptedLoss extends Scenario {
  private static final String CELLS = "SELECT k, kept, added FROM t ORDER BY k";

  @Override
  List<Trial> trials() {
    var setup = Testbed.Setup.of(new ClusterShape(3, 4, 3, 2, 4));
    LoadProfile load = LoadProfile.USUAL.withoutProcedures();
    return List.of(new Trial("accepted-loss", setup, load, seed, AcceptedLoss::play));
  }

  private static Assessment play(Run run) throws IOException {
    Testbed testbed = run.testbed();
    List<Node> coordinators = testbed.nodes(Role.COORDINATOR);
    List<Node> gatewaysOfTheLoad = testbed.nodes(Role.GATEWAY);
    Node extra = testbed.add(Role.GATEWAY, "host-2");
    var witness = new Gateways(List.of(new TallowClient(testbed.statusUrl(extra))));
    witness.execute(null, "CREATE DATABASE north");
    store(witness, "north", "t,k=a kept=1i 1");

    // An acceptance may lose the rows since the older folders, so the load writes none.
    Active quiet = run.faults().begin(KILL, gatewaysOfTheLoad);
    for (Node coordinator : coordinators) {
      testbed.process(coordinator).copyDisk();
    }
    makeTheHistoryThatIsLost(run, witness);

    Active arbiter = run.faults().begin(KILL, testbed.nodes(Role.ARBITER));
    Active disks = run.faults().begin(KILL, testbed.nodes(Role.DISK));
    Active older = run.faults().begin(OLD_DISK, coordinators);
    for (Node coordinator : coordinators) {
      Files.createFile(testbed.process(coordinator).folder().resolve("accept-loss"));
    }
    disks.end();
    older.end();
    quiet.end();
    run.awaitService();

    run.gateways().execute(null, "CREATE DATABASE south");
    store(run.gateways(), "south", "t,k=south kept=4i,added=8i 1");
    store(run.gateways(), "north", "t,k=b added=2i 1");
    expectOnlyTheNewEra(run, witness);

    // The arbiter returns amid an election, in which its log would count as the best.
    Active absent = run.faults().begin(KILL, run.leader());
    arbiter.end();
    run.waitSeconds(6);
    absent.end();
    run.awaitHealth();
    expectItsLogSetAside(run, testbed.nodes(Role.ARBITER).getFirst());

    // The two other coordinators now need the arbiter for an election and for each entry.
    Active leader = run.faults().begin(KILL, run.leader());
    run.gateways().execute(null, "CREATE DATABASE lost");
    expectOnlyTheNewEra(run, witness);
    leader.end();
    return Assessment.NONE;
  }

  private static void makeTheHistoryThatIsLost(Run run, Gateways witness) throws IOException {
    var admin = new Admin(witness);
    witness.execute(null, "CREATE DATABASE lost");
    store(witness, "lost", "t,k=lost kept=16i,added=32i 1");
    store(witness, "north", "t,k=a lost=64i 1");
    admin.order(Admin.flush("lost", "t"));
    for (int term = 0; term < 2; term++) {
      run.faults().begin(KILL, run.testbed().node(admin.leader())).end();
      for (int column = 0; column < 30; column++) {
        witness.execute("lost", "ALTER TABLE t ADD c%d_%d BIGINT".formatted(term, column));
      }
      Run.awaitNodes(run.testbed().nodes(Role.COORDINATOR), admin);
    }
  }

  /** A leader can overwrite that log too, but misses an entry that has its own term and index. */
  private static void expectItsLogSetAside(Run run, Node voter) throws IOException {
    try (Stream<Path> files = Files.list(run.testbed().process(voter).folder())) {
      run.expect(
          files.anyMatch(file -> file.getFileName().toString().startsWith("abandoned-")),
          voter.name() + " joined the new era with the log of the lost history");
    }
  }

  /** What is new must show no row or cell of the lost things whose place it took. */
  private static void expectOnlyTheNewEra(Run run, Gateways witness) throws IOException {
    for (Gateways through : List.of(run.gateways(), witness)) {
      expect(run, through, "north", "[[a, 1, null], [b, null, 2]]");
      expect(run, through, "south", "[[south, 4, 8]]");
      var lost = through.untilDecided(client -> client.sql("lost", CELLS)).call();
      run.expect(!lost.succeeded(), "a table of the lost history answered");
    }
  }

  private static void expect(Run run, Gateways through, String database, String rows)
      throws IOException {
    String found = through.execute(database, CELLS).rows().toString();
    run.expect(found.equals(rows), "%s has %s, not %s".formatted(database, found, rows));
  }

  private static void store(Gateways through, String database, String line) throws IOException {
    through.untilDecided(client -> client.write(database, line)).orThrow();
  }
}
