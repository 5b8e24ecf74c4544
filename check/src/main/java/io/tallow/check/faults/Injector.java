package io.tallow.check.faults;

import io.tallow.check.faults.Node.Role;
import io.tallow.check.faults.PrivateNetwork.Drop;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.Recorder;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Parallel;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Causes faults, undoes them, and records both. */
public final class Injector {
  // Two opposite jumps stay within the 15 minutes for which idempotency keys are remembered.
  private static final Duration CLOCK_JUMP = Duration.ofMinutes(5);
  private static final int LOSS_PERCENT = 20;

  private interface Undo {
    void run() throws IOException;
  }

  private interface Action {
    void on(NodeProcess process) throws IOException;
  }

  /** A fault in force. */
  public final class Active {
    private final String kind;
    private final List<Node> victims;
    private final Undo undo;
    private final long start;

    private Active(String kind, List<Node> victims, long start, Undo undo) {
      this.start = start;
      this.kind = kind;
      this.victims = victims;
      this.undo = undo;
    }

    public long start() {
      return start;
    }

    /** Restarts, wakes or reconnects the victims. */
    public Fault end() throws IOException {
      undo.run();
      return record();
    }

    private Fault record() {
      List<String> hosts = victims.stream().map(Node::host).distinct().toList();
      var fault =
          new Fault(kind, hosts, victims.stream().map(Node::name).toList(), start, RunClock.now());
      if (active.remove(this)) {
        recorder.add(fault);
      }
      return fault;
    }
  }

  private final Testbed testbed;
  private final Recorder recorder;
  private final Set<Active> active = ConcurrentHashMap.newKeySet();

  public Injector(Testbed testbed, Recorder recorder) {
    this.testbed = testbed;
    this.recorder = recorder;
  }

  public Active begin(FaultKind kind, Node victim) throws IOException {
    return begin(kind, List.of(victim));
  }

  /** For {@link FaultKind#OLD_DISK}, the victims' disks must have been copied before. */
  public Active begin(FaultKind kind, List<Node> victims) throws IOException {
    return begin(kind, victims, new SplittableRandom(0));
  }

  /** {@code random} decides the shape of a partial cut. */
  Active begin(FaultKind kind, List<Node> victims, SplittableRandom random) throws IOException {
    // Taken first, since a process stops serving well before it has ended.
    long start = RunClock.now();
    return track(new Active(kind.label(), victims, start, strike(kind, victims, random)));
  }

  /** Drops the packets from one node to another, and no others. */
  public Active cutOneWay(Node from, Node to) throws IOException {
    long start = RunClock.now();
    Undo undo = drop(List.of(new Drop(List.of(from), List.of(to), 100)));
    return track(new Active(FaultKind.PARTIAL_CUT.label(), List.of(from, to), start, undo));
  }

  /** Fills these nodes' {@link SmallDisks}. */
  public Active fill(List<Node> victims) throws IOException {
    long start = RunClock.now();
    SmallDisks disks = testbed.smallDisks();
    Undo undo =
        act(victims, node -> disks.fill(node.folder()), node -> disks.makeRoom(node.folder()));
    return track(new Active("full-disk", victims, start, undo));
  }

  /** Makes each write of these nodes to any file fail, even where its room was set aside. */
  public Active failWrites(List<Node> victims) throws IOException {
    long start = RunClock.now();
    Undo undo =
        act(victims, node -> node.limitFileSize("0"), node -> node.limitFileSize("unlimited"));
    return track(new Active("failing-writes", victims, start, undo));
  }

  /** Records a fault that the caller causes in its own way. */
  public Active declare(String kind, List<Node> victims) {
    return track(new Active(kind, victims, RunClock.now(), () -> {}));
  }

  /** Records the faults that a failed run left in force. */
  public void recordUnfinished() {
    List.copyOf(active).forEach(Active::record);
  }

  private Active track(Active fault) {
    active.add(fault);
    return fault;
  }

  private Undo strike(FaultKind kind, List<Node> victims, SplittableRandom random)
      throws IOException {
    List<Node> others = others(victims, _ -> true);
    return switch (kind) {
      case KILL -> act(victims, NodeProcess::kill, NodeProcess::start);
      case STOP -> act(victims, NodeProcess::terminate, NodeProcess::start);
      case PAUSE -> act(victims, NodeProcess::pause, NodeProcess::resume);
      case EMPTY_DISK -> act(victims, NodeProcess::killAndEmptyDisk, NodeProcess::start);
      case OLD_DISK -> act(victims, NodeProcess::killAndRollBackDisk, NodeProcess::start);
      case CLOCK_AHEAD -> shiftClocks(victims, CLOCK_JUMP);
      case CLOCK_BEHIND -> shiftClocks(victims, CLOCK_JUMP.negated());
      case ISOLATE -> cut(victims, others, 100);
      case DEAF -> drop(List.of(new Drop(others, victims, 100)));
      case MUTE -> drop(List.of(new Drop(victims, others, 100)));
      case PACKET_LOSS -> cut(victims, others, LOSS_PERCENT);
      case CUT_FROM_COORDINATORS -> cutFrom(victims, node -> node.role() == Role.COORDINATOR);
      case CUT_FROM_DISKS -> cutFrom(victims, node -> node.role() == Role.DISK);
      case CUT_FROM_OTHER_DISKS -> {
        Node spared = testbed.nodes(Role.DISK).getFirst();
        yield cutFrom(victims, node -> node.role() == Role.DISK && !node.equals(spared));
      }
      case CUT_FROM_GATEWAYS -> cutFrom(victims, node -> node.role() == Role.GATEWAY);
      case CUT_FROM_OTHER_ROLES ->
          cutFrom(victims, node -> node.role() != victims.getFirst().role());
      case PARTIAL_CUT -> cutFromSomeHosts(victims, random);
      case SLOW_LINK -> testbed.network().delay(victims)::close;
      case SLOW_PROCESS -> Slowdowns.starve(pids(victims))::close;
      case SLOW_DISK -> Slowdowns.slowDisks(pids(victims))::close;
    };
  }

  private Undo cutFromSomeHosts(List<Node> victims, SplittableRandom random) throws IOException {
    var hosts = new ArrayList<>(testbed.hosts());
    hosts.remove(victims.getFirst().host());
    Collections.shuffle(hosts, random);
    List<String> cut = hosts.subList(0, 1 + random.nextInt(hosts.size()));
    List<Node> others = others(victims, node -> cut.contains(node.host()));
    return switch (random.nextInt(3)) {
      case 0 -> drop(List.of(new Drop(others, victims, 100)));
      case 1 -> drop(List.of(new Drop(victims, others, 100)));
      default -> cut(victims, others, 100);
    };
  }

  private List<Long> pids(List<Node> victims) {
    return victims.stream().flatMap(node -> testbed.process(node).pid().stream()).toList();
  }

  private Undo shiftClocks(List<Node> victims, Duration offset) throws IOException {
    return act(
        victims,
        process -> process.shiftClock(offset),
        process -> process.shiftClock(Duration.ZERO));
  }

  private Undo act(List<Node> victims, Action strike, Action undo) throws IOException {
    Parallel.forEach(victims, victim -> strike.on(testbed.process(victim)));
    return () -> Parallel.forEach(victims, victim -> undo.on(testbed.process(victim)));
  }

  private Undo cutFrom(List<Node> victims, Predicate<Node> unreachable) throws IOException {
    return cut(victims, others(victims, unreachable), 100);
  }

  private Undo cut(List<Node> one, List<Node> other, int percent) throws IOException {
    return drop(List.of(new Drop(one, other, percent), new Drop(other, one, percent)));
  }

  private Undo drop(List<Drop> drops) throws IOException {
    return testbed.network().drop(drops)::close;
  }

  private List<Node> others(List<Node> victims, Predicate<Node> wanted) {
    return testbed.nodes().stream().filter(node -> !victims.contains(node)).filter(wanted).toList();
  }
}
