package io.tallow.check.scenario;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.controlroom.AlarmDesk;
import io.tallow.check.controlroom.Overheating;
import io.tallow.check.faults.FaultKind;
import io.tallow.check.faults.Injector.Active;
import io.tallow.check.faults.Node;
import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.PrivateNetwork;
import io.tallow.check.faults.Testbed;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.RunClock;
import io.tallow.check.promises.load.LoadProfile;
import io.tallow.check.scenario.Trial.Assessment;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** No fault resolves or hides an alarm (S31). */
@Command(
    name = "alarms",
    description =
        "Raises alarms in a real Alertmanager while hosts, coordinators and gateways fail. It needs "
            + AlarmDesk.PROGRAM
            + ".")
final class Alarms extends Scenario {
  private static final ClusterShape SHAPE = new ClusterShape(3, 3, 3, 3, 3);
  private static final long LONGEST_DELAY = 30 * RunClock.SECOND;

  @Option(names = "--period", paramLabel = "SECONDS", description = "The alert's. Default: 1.")
  private int period = 1;

  @Option(
      names = "--host-faults",
      paramLabel = "N",
      description = "How often a host is killed, paused or cut off, in turn. Default: 3.")
  private int hostFaults = 3;

  @Override
  boolean dropsPackets() {
    return true;
  }

  @Override
  List<Trial> trials() {
    InetSocketAddress desk;
    try {
      desk = new InetSocketAddress(PrivateNetwork.ownAddress(), Ports.freeRange(1));
    } catch (IOException noPort) {
      throw new UncheckedIOException(noPort);
    }
    String url = "--alertmanager=http://" + desk.getHostString() + ":" + desk.getPort();
    var setup = new Testbed.Setup(SHAPE, false, List.of(), List.of(url));
    return List.of(new Trial("alarms", setup, LoadProfile.USUAL, seed, run -> play(run, desk)));
  }

  private Assessment play(Run run, InetSocketAddress address) throws IOException {
    Testbed testbed = run.testbed();
    try (var desk = new AlarmDesk(address, testbed.dataFolder().resolve("alertmanager"))) {
      desk.awaitStart();
      var turbines = new Overheating(run.gateways(), desk, period);
      List<Fault> ofHosts = new ArrayList<>();
      List<Fault> others = new ArrayList<>();
      try (turbines) {
        Pause.until("the first alarm", Run.RECOVERY_LIMIT, () -> !desk.firing().isEmpty());
        turbines.plantOrphan();
        List<FaultKind> kinds =
            Stream.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATE)
                .filter(kind -> !kind.dropsPackets() || testbed.canDropPackets())
                .toList();
        for (int i = 0; i < hostFaults; i++) {
          String host = evaluators(run).get(i % 2).host();
          ofHosts.add(strike(run, kinds.get(i % kinds.size()), testbed.onHost(host)));
        }
        List<Node> unled = new ArrayList<>(evaluators(run).subList(0, 2));
        unled.addAll(testbed.nodes(Role.COORDINATOR));
        others.add(strike(run, FaultKind.KILL, unled));
        others.add(strike(run, FaultKind.KILL, testbed.nodes()));
      }
      Pause.until("exactly the hot turbines to be firing", Run.RECOVERY_LIMIT, turbines::isSettled);
      turbines.judge(unmet -> run.expect(false, unmet));
      long ofAHost =
          ofHosts.stream().mapToLong(fault -> delay(run, turbines, fault)).max().orElse(0);
      long unled = delay(run, turbines, others.getFirst());
      run.expect(Math.max(ofAHost, unled) < LONGEST_DELAY, "an alarm took over 30 s");
      return (_, _) ->
          "of %d alarms, the slowest took %.2f s while a host failed, and %.2f s without coordinators and both evaluators"
              .formatted(turbines.count(), RunClock.seconds(ofAHost), RunClock.seconds(unled));
    }
  }

  private Fault strike(Run run, FaultKind kind, List<Node> victims) throws IOException {
    run.waitSeconds(period + 1);
    Active active = run.faults().begin(kind, victims);
    run.waitSeconds(period + 6);
    Fault fault = active.end();
    run.say(fault.describe());
    run.awaitHealth();
    return fault;
  }

  /** The rows of the period before a fault are the first that it can delay. */
  private long delay(Run run, Overheating turbines, Fault fault) {
    long longest = turbines.longestDelay(fault.start() - period * RunClock.SECOND, fault.end());
    run.say(
        "%s: the slowest alarm took %.2f s".formatted(fault.describe(), RunClock.seconds(longest)));
    return longest;
  }

  /** Waits until two gateways, and no third, report the alarms. */
  private static List<Node> evaluators(Run run) throws IOException {
    List<String> names = new ArrayList<>();
    Pause.until(
        "two gateways to run the alert",
        Run.RECOVERY_LIMIT,
        () -> {
          names.clear();
          run.admin()
              .texts("SELECT gateways FROM system.alerts WHERE state = 'firing' LIMIT 1")
              .forEach(text -> names.addAll(List.of(text.split(",", -1))));
          return names.size() == 2;
        });
    return names.stream().map(run.testbed()::node).toList();
  }
}
