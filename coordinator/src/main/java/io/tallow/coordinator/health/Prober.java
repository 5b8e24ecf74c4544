package io.tallow.coordinator.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.time.ClusterClock;
import io.tallow.model.ClusterTime;
import io.tallow.model.version.Feature;
import io.tallow.wire.CallFailure;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import io.tallow.wire.runtime.Destination;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps one probe outstanding to every node that no deputy vouches for, and notes the answers. */
public final class Prober {
  /** Hears what cannot wait for the next periodic check. */
  public interface Listener {
    /** The process that the state knows under this name has ended. */
    void processGone(Node node);

    /** A node other than a storage node answers with a new boot id. */
    void restarted(NodeIdentity node);

    void becameUsable(String node);
  }

  private static final Duration QUICK_RETRY = Duration.ofMillis(2);
  private static final int CONNECTIONS_AT_ONCE = 128;
  private static final Duration CONNECTION_PAUSE = Duration.ofMillis(10);
  private static final int QUICK_RETRIES = 5;

  /** Long enough for a node that gets no probes to register by itself. */
  private static final Duration STRANGER_PAUSE = Duration.ofSeconds(5);

  /** A host's nodes share its clock, so not every answer need be read for it. */
  private static final Duration CLOCK_PERIOD = Duration.ofMillis(200);

  private static final Duration ADVICE_PERIOD = Duration.ofMillis(500);

  /** The probes of one life or lease. An answer on an earlier line says nothing about it. */
  private static final class Line {
    final String node;
    final NodeWatch watch;

    /** Only the answer to the latest counts. */
    int probes;

    /** When the answer to the latest is due. */
    long askedFor;

    long hurriedAt = Health.NEVER;
    int failuresInARow;
    boolean ended;

    /** The node and its live lease, as they were committed at this topology. */
    long topology = -1;

    @Nullable Node known;
    long lease;
    @Nullable Destination destination;

    Line(NodeWatch watch) {
      this.node = watch.identity.name();
      this.watch = watch;
    }
  }

  private final Term term;
  private final CoordinatorConfig config;
  private final ClusterState committed;
  private final Blackout blackout;
  private final ClusterClock clock;
  private final Health health;
  private final Advisor advisor;
  private final ProbeHolds holds;
  private final Deputies deputies;
  private final CellReports cells;
  private final PacketTrials trials;
  private final Listener listener;
  private final Map<String, Line> lines = new HashMap<>();
  private final Deque<Runnable> firstProbes = new ArrayDeque<>();
  private boolean isPausing;

  /** Probes say only what is committed (S1). */
  public Prober(
      Term term,
      CoordinatorConfig config,
      ClusterState committed,
      Liveness liveness,
      Fitness fitness,
      ClusterClock clock,
      Listener listener) {
    this.term = term;
    this.config = config;
    this.committed = committed;
    this.clock = clock;
    blackout = fitness.blackout;
    this.listener = listener;
    health = liveness.health;
    holds = new ProbeHolds(health, config.self().name(), term.random());
    advisor = new Advisor(committed, liveness, fitness, config.self());
    deputies = new Deputies(committed, health, config);
    cells = new CellReports(term, committed, health, deputies, this);
    trials = new PacketTrials(term, health, config.self().host());
  }

  public Deputies deputies() {
    return deputies;
  }

  /** Every node gets a full period, except those that may have failed with the last leader. */
  public void start(@Nullable Predecessor predecessor) {
    long now = health.now;
    Set<String> urgent = predecessor == null ? Set.of() : replicasOfLogsOn(predecessor.host());
    for (Node node : committed.nodes()) {
      if (predecessor != null && node.identity().host().equals(predecessor.host())) {
        Line line = expect(node.identity(), now);
        predecessor.missed().thenRun(() -> health.missed(node.name(), now));
        firstProbes.addFirst(() -> probe(line, 0));
      } else {
        // Silence means nothing until the node has been asked.
        Line line = expect(node.identity(), now + health.patience);
        Runnable first =
            () -> {
              if (isCurrent(line)) {
                health.expect(node.identity(), health.now);
                probe(line, 0);
              }
            };
        if (urgent.contains(node.name())) {
          firstProbes.addFirst(first);
        } else if (isInACellWithADeputy(node)) {
          line.watch.isDelegated = true;
        } else {
          firstProbes.addLast(first);
        }
      }
    }

    if (predecessor != null) {
      health.silentFor(predecessor.host(), term.nanoTime() - predecessor.silentFrom());
    }
    cells.review();
    connectGradually();
    term.every(ADVICE_PERIOD, advisor::refresh);
  }

  /** The host's failovers wait until these have been heard. */
  private Set<String> replicasOfLogsOn(String host) {
    return committed.leases().liveOn(host).stream()
        .flatMap(lease -> Stream.ofNullable(lease.lastSegment()))
        .flatMap(segment -> segment.replicas().stream())
        .map(NodeIdentity::name)
        .collect(Collectors.toSet());
  }

  private boolean isInACellWithADeputy(Node node) {
    return (node.role() == Role.STORAGE || node.role() == Role.DISK)
        && node.cell() < deputies.countCells();
  }

  /** Opening thousands of connections at once would keep the leader from all other work. */
  private void connectGradually() {
    if (isPausing || firstProbes.isEmpty()) {
      return;
    }
    int count = 0;
    for (; count < CONNECTIONS_AT_ONCE && !firstProbes.isEmpty(); count++) {
      firstProbes.remove().run();
    }
    isPausing = true;
    term.schedule(
        CONNECTION_PAUSE.multipliedBy(count).dividedBy(CONNECTIONS_AT_ONCE),
        () -> {
          isPausing = false;
          connectGradually();
        });
  }

  /** Asks a delegated node directly from now on. */
  void takeBack(@Nullable NodeWatch watch) {
    Line line = watch == null || !watch.isDelegated ? null : lines.get(watch.identity.name());
    if (line != null) {
      line.watch.isDelegated = false;
      line.watch.isTakenBack = true;
      health.dueNow(line.watch);
      health.lateFor(line.watch, 0);
      probe(line, 0);
    }
  }

  void takeBackGradually(List<NodeWatch> watches) {
    watches.forEach(watch -> firstProbes.add(() -> takeBack(watch)));
    connectGradually();
  }

  /** Takes an answer that came through the node's deputy, and leaves the node to that deputy. */
  void delegate(NodeWatch watch, long lease, Probe.Reply reply) {
    Line line = lines.get(watch.identity.name());
    // Until a new life or lease is committed, it has no probes, and the answer is about the last.
    if (line != null && (watch.isDelegated || line.probes > 0)) {
      line.probes++;
      watch.isDelegated = true;
      note(line, lease, reply, health.patience);
    }
  }

  /** Leaves a node that has answered the leader to its deputy again. */
  void handBack(NodeWatch watch) {
    Line line = lines.get(watch.identity.name());
    if (line != null) {
      line.probes++;
      watch.isDelegated = true;
    }
  }

  /** Returns the probe that a deputy passes on to these members. */
  Probe probeForCell(NodeIdentity deputy, List<NodeWatch> members) {
    int nodesOnHost = members.stream().mapToInt(node -> node.host.nodes.size()).min().orElse(1);
    return newProbe(holds.forStorage(nodesOnHost), 0, advisor.adviceForCell(members), true, deputy);
  }

  private Probe newProbe(
      int holdMillis,
      long lease,
      Probe.Advice advice,
      boolean withRetention,
      @Nullable NodeIdentity deputy) {
    ClusterTime time = clock.announced();
    return new Probe(
        config.self().address(),
        holdMillis,
        lease,
        committed.index(),
        time.nanos(),
        advice,
        committed.version(),
        withRetention ? clock.retention(time) : null,
        deputy == null ? null : deputy.address());
  }

  /** Starts afresh with a node whose new life or lease has just been committed. */
  public void watch(String name) {
    Node node = committed.findNode(name);
    if (node != null) {
      probe(expect(node.identity(), health.now), 0);
    }
  }

  /** Gives a node a full period from now, while its new lease commits. */
  public void leaseGranted(NodeIdentity node) {
    expect(node, health.now);
    blackout.leaseGranted(node.name());
  }

  private Line expect(NodeIdentity node, long dueAt) {
    Line line = new Line(health.expect(node, dueAt));
    Line earlier = lines.put(node.name(), line);
    if (earlier != null) {
      earlier.ended = true;
    }
    return line;
  }

  private void probe(Line line, int holdMillis) {
    if (!isCurrent(line) || line.watch.isDelegated) {
      return;
    }
    refresh(line);
    Node node = line.known;
    if (node == null) {
      line.ended = true;
      lines.remove(line.node);
      health.forget(line.node);
      return;
    }

    Probe probe =
        newProbe(
            holdMillis,
            line.lease,
            advisor.adviceFor(node.identity(), line.watch),
            node.role() == Role.STORAGE || node.role() == Role.GATEWAY,
            deputies.of(node));
    int number = ++line.probes;
    line.askedFor = health.now + MILLISECONDS.toNanos(holdMillis);
    if (line.destination == null) {
      line.destination = term.destination(node.identity().address());
    }
    term.call(
        line.destination,
        probe,
        timeToAnswer(line.watch).plusMillis(holdMillis),
        (reply, failure) -> {
          if (!isCurrent(line) || number != line.probes) {
            return;
          }
          if (reply == null) {
            failed(node, line, failure);
          } else if (isStranger(node, reply)) {
            gone(node);
            term.schedule(STRANGER_PAUSE, () -> probe(line, 0));
          } else if (confirms(node, probe, reply)) {
            answered(line, probe, reply);
          } else {
            if (reply.bootId() == node.identity().bootId()) {
              health.seen(node.name());
            }
            // A new lease is of no use until its node has confirmed it.
            probe(
                line,
                line.watch.reply == null ? holds.untilConfirmed() : holds.millisFor(line.watch));
          }
        });
  }

  /**
   * Long enough to outlast a pause that is forgiven. A node that lives but is behind with its work
   * gets ever longer, or none of its answers would count and it would be taken for stuck.
   */
  private Duration timeToAnswer(NodeWatch node) {
    boolean isBehind = !health.isUp(node) && !health.isSilent(health.now - node.silentFrom);
    long longer = Math.clamp(3 * (health.now - node.dueAt), 0, 2 * health.patience);
    return config.silence().plusMillis(ProbeHolds.HOST_MILLIS).plusNanos(isBehind ? longer : 0);
  }

  private void refresh(Line line) {
    if (line.topology != committed.topology()) {
      Node node = committed.findNode(line.node);
      line.topology = committed.topology();
      line.known = node;
      line.destination = null;
      line.lease =
          node == null || committed.leases().findLive(node.lease()) == null ? 0 : node.lease();
    }
  }

  private static boolean isCurrent(Line line) {
    return !line.ended;
  }

  void reviewCells() {
    cells.review();
  }

  void hurryIfSilent(List<HostWatch> hosts) {
    for (HostWatch host : hosts) {
      if (health.now - host.silentFrom > health.inquiry / 2) {
        List<NodeWatch> nodes = List.copyOf(host.nodes);
        nodes.forEach(this::takeBack);
        if (holds.areInTurns()) {
          nodes.forEach(this::hurry);
        }
      }
    }
  }

  /** Asks a node to answer now, in place of a probe that it would keep for long yet. */
  private void hurry(@Nullable NodeWatch watch) {
    Line line = watch == null ? null : lines.get(watch.identity.name());
    if (line != null
        && line.watch.reply != null
        && !line.watch.isDelegated
        && line.watch.dueAt - health.now > MILLISECONDS.toNanos(ProbeHolds.SHORTEST_MILLIS)
        && health.now - line.hurriedAt > MILLISECONDS.toNanos(2 * ProbeHolds.HOST_MILLIS)) {
      line.hurriedAt = health.now;
      health.dueNow(line.watch);
      probe(line, 0);
    }
  }

  /** A new process at a node's address is that node only if it says so. */
  private static boolean isStranger(Node node, Probe.Reply reply) {
    return node.role() != Role.STORAGE
        && reply.bootId() != node.identity().bootId()
        && (reply.node() == null || !node.name().equals(reply.node().name()));
  }

  /** Whether the reply is from the life and the lease that the state knows. */
  private boolean confirms(Node node, Probe probe, Probe.Reply reply) {
    if (reply.bootId() == node.identity().bootId()) {
      return probe.lease() == 0 || reply.lease() == probe.lease();
    }
    NodeIdentity restarted = reply.node();
    if (node.role() == Role.STORAGE || restarted == null) {
      gone(node);
    } else {
      listener.restarted(restarted);
    }
    return false;
  }

  private void answered(Line line, Probe probe, Probe.Reply reply) {
    health.answeredLeader(line.watch, health.now - line.askedFor);
    boolean isSteered = probe.advice().standAside() || probe.advice().crowded();
    int hold =
        deputies.countCells() > 0 && !isSteered
            ? holds.besideDeputies(line.watch, committed.nodes(Role.GATEWAY).size())
            : holds.millisFor(line.watch);
    note(line, probe.lease(), reply, MILLISECONDS.toNanos(hold));
    probe(line, hold);
  }

  private void note(Line line, long lease, Probe.Reply reply, long holdNanos) {
    NodeWatch watch = line.watch;
    boolean wasHealthy = watch.reply != null && watch.reply.healthy() && health.isUp(watch);
    health.answered(watch, reply, holdNanos);
    line.failuresInARow = 0;
    if (reply.wallNanos() != Probe.UNKNOWN_TIME
        && (watch.isDelegated || health.uptime - watch.host.clockReadAt >= CLOCK_PERIOD.toNanos())
        && !watch.host.name.equals(config.self().host())) {
      watch.host.clockReadAt = health.uptime;
      clock.heardClock(watch.host.name, reply.wallNanos());
    }
    clock.heardExpiry(reply);
    if (lease != 0) {
      blackout.leaseAnswered(lease);
    }
    if (!wasHealthy && reply.healthy()) {
      listener.becameUsable(line.node);
    }
    if (reply.silentPeers() != null) {
      reply.silentPeers().forEach(peer -> missedBy(line.node, health.byAddress.get(peer)));
    }
  }

  private void missedBy(String observer, @Nullable NodeWatch peer) {
    if (observer.equals(config.self().name())) {
      cells.keep(peer);
    }
    if (holds.areInTurns()) {
      hurry(peer);
    }
    if (Feature.PACKET_TRIALS.isOn(committed.version())) {
      trials.suspect(health.find(observer), peer);
    }
  }

  private void failed(Node node, Line line, @Nullable Throwable failure) {
    line.failuresInARow++;
    boolean gone = failure instanceof CallFailure call && call.kind() == CallFailure.Kind.REFUSED;
    if (gone) {
      gone(node);
    }
    // A dying process breaks its connections a moment before its port starts to refuse.
    Duration pause =
        !gone && line.failuresInARow <= QUICK_RETRIES
            ? QUICK_RETRY.multipliedBy(line.failuresInARow - 1)
            : holds.pauseAfterFailure(line.watch.gone);
    term.schedule(pause, () -> probe(line, 0));
  }

  private void gone(Node node) {
    health.gone(node.name());
    listener.processGone(node);
  }
}
