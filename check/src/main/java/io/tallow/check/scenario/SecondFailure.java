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
import io.tallow.check.promises.verdict.Verdict;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Two things go wrong at once on six hosts, and everything must serve without an operator. */
@Command(
    name = "second-failure",
    description =
        "On six hosts: blackouts that leave one host down and one with an old disk, two hosts destroyed at once, and voters that restart while one is absent.")
final class SecondFailure extends Scenario {
  private static final ClusterShape SIX_HOSTS = new ClusterShape(3, 6, 6, 3, 6);
  private static final int MOST_EXTRA_SECONDS = 5;
  private static final int MOST_BLIND_SECONDS = 3;
  private static final int MOST_LEADERLESS_SECONDS = 5;

  @Option(
      names = "--short",
      description =
          "Only one blackout and two destroyed hosts, with no time limits but those of the promises.")
  private boolean isShort;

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

    List<String> pair = List.of(withVoters.get(0), others.get(0));
    if (isShort) {
      blackout(run, withVoters.get(0), OLD_DISK, withVoters.get(1));
      destroy(run, pair);
      return Assessment.NONE;
    }

    long plain = run.faults().begin(KILL, run.testbed().nodes()).end().end();
    long withOld = blackout(run, withVoters.get(0), OLD_DISK, withVoters.get(1));
    long withEmpty = blackout(run, withVoters.get(2), EMPTY_DISK, withVoters.get(3));
    long destroyed = destroy(run, pair);
    long destroyedWithoutVoters = destroy(run, others);
    destroyTwoVoters(run, voters.subList(1, 3), false);
    double leaderless =
        Math.max(restartVoters(run, voters, 1), restartVoters(run, voters.reversed(), 0));

    destroyTwoVoters(run, List.of(voters.getFirst(), voters.getLast()), true);
    return (verdict, unmet) -> {
      double usual = secondsToServe(verdict, plain);
      double worst = Math.max(secondsToServe(verdict, withOld), secondsToServe(verdict, withEmpty));
      double blind =
          Math.max(
              secondsToServe(verdict, destroyed), secondsToServe(verdict, destroyedWithoutVoters));
      if (worst > usual + MOST_EXTRA_SECONDS) {
        unmet.accept("a second failure added over " + MOST_EXTRA_SECONDS + " s to a blackout");
      }
      if (blind > MOST_BLIND_SECONDS) {
        unmet.accept("two destroyed hosts cost over " + MOST_BLIND_SECONDS + " s");
      }
      if (leaderless > MOST_LEADERLESS_SECONDS) {
        unmet.accept("three voters had no leader for over " + MOST_LEADERLESS_SECONDS + " s");
      }
      return "all served %.2f s after a plain blackout, %.2f s with a second failure, and %.2f s after two hosts were destroyed; three voters had a leader after %.2f s"
          .formatted(usual, worst, blind, leaderless);
    };
  }

  private static double secondsToServe(Verdict verdict, long from) {
    return RunClock.seconds(verdict.service().servingAfter(from) - from);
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
    return cutPower(run, absent, loss, forgetful);
  }

  /** Everything must serve before the absent host returns. */
  static long cutPower(Run run, String absent, FaultKind loss, String forgetful)
      throws IOException {
    Testbed testbed = run.testbed();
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

  private static long destroy(Run run, List<String> hosts) throws IOException {
    awaitWhole(run);
    List<Node> victims =
        hosts.stream().flatMap(host -> run.testbed().onHost(host).stream()).toList();
    Active destroyed = run.faults().begin(EMPTY_DISK, victims);
    long dead = RunClock.now();
    run.awaitService();
    run.say(destroyed.end().describe());
    return dead;
  }

  /**
   * Follows the runbook: both start again on empty folders, at their own addresses or at others.
   */
  private static void destroyTwoVoters(Run run, List<Node> two, boolean elsewhere)
      throws IOException {
    awaitWhole(run);
    Testbed testbed = run.testbed();
    List<Node> victims =
        two.stream().flatMap(voter -> testbed.onHost(voter.host()).stream()).toList();
    Active destroyed = run.faults().declare("destroy", victims);
    Parallel.forEach(victims, node -> testbed.process(node).killAndEmptyDisk());
    if (elsewhere) {
      testbed.replaceElsewhere(two);
    }
    Parallel.forEach(testbed.nodes(), node -> testbed.process(node).start());
    run.say(destroyed.end().describe());
  }

  /** Returns the seconds from when the three listen until a leader answers. */
  private static double restartVoters(Run run, List<Node> voters, int secondsApart)
      throws IOException {
    awaitWhole(run);
    Active absent = run.faults().begin(KILL, voters.getFirst());
    List<Node> three = voters.subList(1, voters.size());
    for (Node voter : three) {
      run.waitSeconds(secondsApart);
      run.say(run.faults().begin(KILL, voter).end().describe());
    }
    for (Node voter : three) {
      var status = new TallowClient(run.testbed().statusUrl(voter));
      Pause.until(
          voter.name() + " to listen",
          Run.RECOVERY_LIMIT,
          () -> status.get("/metrics").succeeded());
    }
    long up = RunClock.now();
    Pause.until("a leader", Run.RECOVERY_LIMIT, () -> three.contains(run.leader()));
    double leaderless = RunClock.seconds(RunClock.now() - up);

    // Only a leader can fail this node over.
    Active storage = run.faults().begin(KILL, run.testbed().nodes(Role.STORAGE).getFirst());
    run.awaitService();
    storage.end();
    absent.end();
    return leaderless;
  }

  /** Writers take a few seconds to move their logs to disks that have come back. */
  private static void awaitWhole(Run run) throws IOException {
    run.awaitHealth();
    run.waitSeconds(5);
  }
}
