package io.tallow.check.faults;

import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Round.Strike;
import io.tallow.check.promises.load.Admin;
import io.tallow.check.promises.load.Workload;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Carries out the faults of a round, and returns when all are undone. */
public record RoundPlayer(
    Testbed testbed, Injector injector, Admin admin, Workload workload, Consumer<String> progress) {
  // A little beyond the promise, so that the history shows a miss.
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(33);

  private record Aimed(Strike strike, List<Node> victims) {}

  public void play(Round round) throws IOException {
    Node leader = testbed.node(admin.leader());
    Node busiest = testbed.node(admin.busiestStorage());
    List<Aimed> aimed =
        round.strikes().stream()
            .map(strike -> new Aimed(strike, victims(strike, leader, busiest)))
            .toList();
    for (Aimed one : aimed) {
      if (one.strike().kind() == FaultKind.OLD_DISK) {
        prepareOldDisks(one.victims());
      }
    }
    // The 30 s are promised for one failed host, so such faults stay until service has resumed.
    List<Node> victims = aimed.stream().flatMap(one -> one.victims().stream()).toList();
    boolean held = victims.stream().map(Node::host).distinct().count() == 1 && !round.isBrief();
    List<Node> gateways = testbed.nodes(Role.GATEWAY);
    List<Integer> mustServe =
        IntStream.range(0, gateways.size())
            .filter(gateway -> held && !victims.contains(gateways.get(gateway)))
            .boxed()
            .toList();
    Parallel.forEach(aimed, one -> carryOut(one, mustServe));
  }

  private void carryOut(Aimed aimed, List<Integer> mustServe) throws IOException {
    Pause.sleep(aimed.strike().delay());
    Injector.Active fault =
        injector.begin(
            aimed.strike().kind(),
            aimed.victims(),
            new SplittableRandom(aimed.strike().length().toMillis()));
    Pause.sleep(aimed.strike().length());
    workload.awaitService(LONGEST_HOLD, mustServe);
    progress.accept(fault.end().describe());
  }

  /** Uses the copy from the start of the run if it is still there, and else one a second old. */
  private void prepareOldDisks(List<Node> victims) throws IOException {
    for (Node victim : victims) {
      if (!testbed.process(victim).hasDiskCopy()) {
        testbed.process(victim).copyDisk();
      }
    }
    Pause.sleep(Duration.ofSeconds(1));
  }

  private List<Node> victims(Strike strike, Node leader, Node busiest) {
    return switch (strike.target()) {
      case BUSIEST_STORAGE -> List.of(busiest);
      case LEADER -> List.of(leader);
      case STORAGE -> List.of(pick(testbed.nodes(Role.STORAGE), strike));
      case DISK -> List.of(pick(testbed.nodes(Role.DISK), strike));
      case COORDINATOR -> List.of(pick(testbed.nodes(Role.COORDINATOR), strike));
      case GATEWAY -> List.of(pick(testbed.nodes(Role.GATEWAY), strike));
      case HOST -> testbed.onHost(pick(testbed.hosts(), strike));
      case LEADER_HOST -> testbed.onHost(leader.host());
      case BESIDE_LEADER ->
          testbed.onHost(leader.host()).stream().filter(node -> !node.equals(leader)).toList();
      case ALL_COORDINATORS -> testbed.nodes(Role.COORDINATOR);
    };
  }

  private static <T> T pick(List<T> candidates, Strike strike) {
    return candidates.get(strike.pick() % candidates.size());
  }
}
