package io.tallow.check.scenario;

import static io.tallow.check.faults.FaultKind.EMPTY_DISK;
import static io.tallow.check.faults.FaultKind.KILL;
import static io.tallow.check.faults.FaultKind.OLD_DISK;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** Two things go wrong at once on six hosts, and everything must serve without an operator. */
@Command(
    name = "second-failure",
    description =
        "On six hosts: blackouts that leave one host down and one with an old disk, two hosts destroyed at once, and voters that restart while one is absent.")
final class SecondFailure extends Scenario {
  private static final ClusterShape SIX_HOSTS = new ClusterShape(3, 6, 6, 3, 6);

  @Override
  List<Trial> trials() {
    // Rows must be in objects as well as in logs when the disks are lost.
    var setup = new Testbed.Setup(SIX_HOSTS, false, List.of(), List.of("--flush-age=5s"));
    return List.of(new Trial("second-failure", setup, LoadProfile.USUAL, seed, this::play));
  }

  private Assessment play(Run run) throws IOException {
    List<Node> voters = new ArrayList<>(run.testbed().nodes(Role.COORDINATOR));
    voters.addAll(run.testbed().nodes(Role.ARBITER));
    Collections.shuffle(voters, new SplittableRandom(seed));
    List<String> withVoters = voters.stream().map(Node::host).toList();
    List<String> others =
        run.testbed().hosts().stream().filter(host -> !withVoters.contains(host)).toList();

    Map<String, Long> starts = new LinkedHashMap<>();
    starts.put("a plain blackout", run.faults().begin(KILL, run.testbed().nodes()).end().end());
    starts.put(
        "with a host down and an old disk",
        blackout(run, withVoters.get(0), OLD_DISK, withVoters.get(1)));
    starts.put(
        "with a host down and an empty disk",
        blackout(run, withVoters.get(2), EMPTY_DISK, withVoters.get(3)));
    starts.put(
        "two hosts destroyed", destroy(run, List.of(withVoters.get(0), others.get(0)), true));
    destroy(run, withVoters.subList(1, 3), false);
    restartInTurn(run, voters);
    return (verdict, _) ->
        starts.entrySet().stream()
            .map(start -> {
              long wait = verdict.service().servingAfter(start.getValue()) - start.getValue();
              return "%s %.2f s".formatted(start.getKey(), RunClock.seconds(wait));
            })
            .collect(Collectors.joining(", ", "until all served: ", ""));
  }

  /** Returns when the restart began. */
  private static long blackout(Run run, String absent, FaultKind loss, String forgetful)
      throws IOException {
    Testbed testbed = run.testbed();
    awaitWhole(run);
    for (Node node : loss == OLD_DISK ? testbed.onHost(forgetful) : List.<Node>of()) {
      testbed.process(node).copyDisk();
    }
    awaitWhole(run);

    List<Node> rest = new ArrayList<>(testbed.nodes());
    rest.removeIf(node -> node.host().equals(absent) || node.host().equals(forgetful));
    Active everything = run.faults().declare("blackout", testbed.nodes());
    Parallel.forEach(testbed.nodes(), node -> testbed.process(node).kill());
    Active away = run.faults().begin(KILL, testbed.onHost(absent));
    run.faults().begin(loss, testbed.onHost(forgetful)).end();
    run.faults().begin(KILL, rest).end();
    long restart = everything.end().end();
    run.awaitService();
    run.say(
        "all serves without %s, and with an %s on %s".formatted(absent, loss.label(), forgetful));
    away.end();
    return restart;
  }

  /** Two voters must be started again on empty folders before anything can fail over. */
  private static long destroy(Run run, List<String> hosts, boolean servesWithout)
      throws IOException {
    awaitWhole(run);
    List<Node> victims =
        hosts.stream().flatMap(host -> run.testbed().onHost(host).stream()).toList();
    Active destroyed = run.faults().begin(EMPTY_DISK, victims);
    long dead = RunClock.now();
    if (servesWithout) {
      run.awaitService();
    }
    run.say(destroyed.end().describe());
    return dead;
  }

  private static void restartInTurn(Run run, List<Node> voters) throws IOException {
    awaitWhole(run);
    Active absent = run.faults().begin(KILL, voters.getFirst());
    for (Node voter : voters.subList(1, voters.size())) {
      run.say(run.faults().begin(KILL, voter).end().describe());
      run.waitSeconds(1);
    }
    // Only a leader can fail this node over.
    Active storage = run.faults().begin(KILL, run.testbed().nodes(Role.STORAGE).getFirst());
    run.awaitService();
    storage.end();
    absent.end();
  }

  /** Writers take a few seconds to move their logs to disks that have come back. */
  private static void awaitWhole(Run run) throws IOException {
    run.awaitHealth();
    run.waitSeconds(5);
  }
}
