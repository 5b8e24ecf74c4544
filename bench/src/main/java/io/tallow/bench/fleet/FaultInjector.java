package io.tallow.bench.fleet;

import static java.util.stream.Collectors.toSet;

import io.tallow.bench.fleet.ClusterView.Region;
import io.tallow.bench.fleet.FaultKind.Action;
import io.tallow.bench.fleet.FleetResult.Fault;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Request;
import io.tallow.check.cluster.ClusterControl;
import io.tallow.check.faults.SeparateHosts;
import io.tallow.check.faults.Slowdowns;
import io.tallow.client.ClusterFile.Node;
import io.tallow.client.Parallel;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Injects one fault at a time into a local cluster, probes through it, and heals it. */
final class FaultInjector {

  private static final long FREEZE_LENGTH = 10 * Clock.SECOND;
  private static final long SPLIT_LENGTH = 12 * Clock.SECOND;
  private static final long RESTART_GAP = 12 * Clock.SECOND;
  private static final int SERIES_HOSTS = 5;
  private static final long SERIES_GAP = 5 * Clock.SECOND;

  /** A fault in force. */
  private record Struck(String detail, Closeable undo) {}

  private final Load load;
  private final ClusterControl cluster;
  private final ClusterView view;
  private final List<TenantProbe> probes;
  private final SchemaLoad schemaChanges;
  private final FleetOptions options;
  private final Victims victims;

  FaultInjector(
      Load load,
      ClusterControl cluster,
      List<TenantProbe> probes,
      SchemaLoad schemaChanges,
      FleetOptions options) {
    this.load = load;
    this.cluster = cluster;
    this.view = new ClusterView(load);
    this.probes = probes;
    this.schemaChanges = schemaChanges;
    this.options = options;
    this.victims = new Victims(view, new SplittableRandom(options.seed));
  }

  List<Fault> inject(FaultKind kind) throws IOException {
    return switch (kind.action()) {
      case MOVE -> List.of(move(kind));
      case ROLL -> List.of(roll(kind));
      case COLD_START -> List.of(coldStart(kind));
      case SERIES -> series(kind);
      case FREEZE -> List.of(freeze(kind));
      case BLACKOUT -> List.of(blackout(kind));
      case RESTARTS -> restarts(kind);
      case SPLIT -> List.of(split(kind));
      default -> List.of(disrupt(kind, victims.of(kind.target(), cluster.file(), view.regions())));
    };
  }

  /** No node is worse off than another, so none should be failed over. */
  private Fault freeze(FaultKind kind) throws IOException {
    beginPhase(view.regions());
    long start = Clock.now();
    try (Closeable _ = strike(Action.STALL, cluster.file().nodes()).undo()) {
      Clock.sleepUntil(start + FREEZE_LENGTH);
    }
    return recovery(kind, "every node", start, 0, List.of());
  }

  private Fault blackout(FaultKind kind) throws IOException {
    beginPhase(view.regions());
    long start = Clock.now();
    cluster.blackOut();
    load.start(cluster::up);
    return recovery(
        kind, "every node", start, cluster.file().withRole("storage").size(), List.of());
  }

  private Fault split(FaultKind kind) throws IOException {
    List<String> hosts = victims.shuffledHosts(cluster.file());
    List<String> side = hosts.subList(0, Math.max(1, Math.round(hosts.size() / 3f)));
    List<Node> nodes =
        cluster.file().nodes().stream().filter(node -> side.contains(node.host())).toList();
    beginPhase(view.regions());
    long start = Clock.now();
    try (Closeable _ = ((SeparateHosts) cluster).split(side)) {
      Clock.sleepUntil(start + SPLIT_LENGTH);
    }
    return recovery(kind, String.join("+", side), start, storageAmong(nodes), namesOf(nodes));
  }

  /** Probes from now, when the fault has ended, until every region serves. */
  private Fault recovery(
      FaultKind kind, String detail, long start, int failovers, List<String> struck)
      throws IOException {
    long since = Clock.now();
    Parallel.join(load.start(() -> probe(since)));
    return new Fault(kind.toString(), detail, start, since, Clock.now(), false, failovers, struck);
  }

  /** Each host's turn comes by the clock, whatever became of the one before. */
  private List<Fault> restarts(FaultKind kind) throws IOException {
    beginPhase(view.regions());
    var turns = new ArrayList<Future<Fault>>();
    long first = Clock.now();
    for (String host : victims.shuffledHosts(cluster.file())) {
      Clock.sleepUntil(first + turns.size() * RESTART_GAP);
      List<Node> nodes = cluster.file().onHost(host);
      long start = Clock.now();
      cluster.signal("KILL", namesOf(nodes).toArray(String[]::new));
      // Unlike `cluster up`, this does not fail if the next host is killed meanwhile.
      load.start(() -> Parallel.forEach(namesOf(nodes), nodes.size(), cluster::restart));
      turns.add(
          Parallel.start(() -> {
            Parallel.join(load.start(() -> probe(start)));
            long end = Math.min(Clock.now(), start + RESTART_GAP - 2 * Clock.SECOND);
            return new Fault(
                kind.toString(), host, start, end, false, storageAmong(nodes), namesOf(nodes));
          }));
    }
    return Parallel.results(turns);
  }

  private static int storageAmong(List<Node> nodes) {
    return (int) nodes.stream().filter(node -> node.role().equals("storage")).count();
  }

  private static List<String> namesOf(List<Node> nodes) {
    return nodes.stream().map(Node::name).toList();
  }

  private List<Fault> series(FaultKind kind) throws IOException {
    List<String> hosts = victims.shuffledHosts(cluster.file());
    var faults = new ArrayList<Fault>();
    for (int index = 0; index < SERIES_HOSTS; index++) {
      faults.add(disrupt(kind, cluster.file().onHost(hosts.get(index % hosts.size()))));
      Clock.sleepUntil(faults.getLast().start() + SERIES_GAP);
    }
    return faults;
  }

  private Fault disrupt(FaultKind kind, List<Node> nodes) throws IOException {
    Action action = kind.action();
    List<Node> struckNodes =
        action.strikesLinks() ? cluster.file().onHost(nodes.getFirst().host()) : nodes;
    List<String> names = namesOf(struckNodes);
    List<Region> hit =
        view.regions().stream().filter(region -> names.contains(region.node())).toList();
    // A gateway that is only slow or cut off still counts as a survivor.
    boolean stops = Set.of(Action.KILL, Action.CRASH, Action.STALL, Action.SERIES).contains(action);
    boolean clean = stops || action == Action.PAUSE;
    boolean struckFirst = stops && !hit.isEmpty();
    if (struckFirst) {
      TenantProbe.roundOf(hit, probes);
    }
    beginPhase(hit);
    AtomicInteger unanswered = startSchemaChanges(hit);
    Closeable gatewaysStruck = markGateways(stops ? names : List.of());

    long start = Clock.now();
    Struck struck = strike(action, struckNodes);
    int unfinishedChanges = unanswered.get();
    long plannedEnd = start + lengthOf(action);
    long end;
    Future<?> probing =
        load.start(
            struckFirst
                ? () -> TenantProbe.roundOfStruckFirst(hit, probes)
                : () -> probe(clean ? start : plannedEnd));
    try (gatewaysStruck;
        Closeable _ = struck.undo()) {
      if (action == Action.KILL || action == Action.CRASH || action == Action.STALL) {
        Parallel.join(probing);
      }
      Clock.sleepUntil(plannedEnd);
      end = Clock.now();
    }
    Parallel.join(probing);

    int due = action == Action.PAUSE ? 0 : storageAmong(struckNodes);
    String victim = names.size() == 1 ? names.getFirst() : nodes.getFirst().host();
    String detail =
        "%s%s, %d regions, %d changes"
            .formatted(victim, struck.detail(), hit.size(), unfinishedChanges);
    return new Fault(kind.toString(), detail, start, end, false, due, names);
  }

  private Closeable markGateways(List<String> struck) throws IOException {
    List<String> gateways = namesOf(cluster.file().withRole("gateway"));
    List<Closeable> marks =
        struck.stream()
            .filter(gateways::contains)
            .map(name -> load.gateways.strike(gateways.indexOf(name)))
            .toList();
    return () -> {
      for (Closeable mark : marks) {
        mark.close();
      }
    };
  }

  private Struck strike(Action action, List<Node> nodes) throws IOException {
    List<String> names = namesOf(nodes);
    String[] targets = names.toArray(String[]::new);
    List<Long> pids = nodes.stream().map(Node::pid).toList();
    return switch (action) {
      case KILL -> {
        cluster.signal("KILL", targets);
        yield new Struck("", cluster::up);
      }
      case CRASH -> {
        cluster.signal("KILL", targets);
        load.start(() -> Parallel.forEach(names, names.size(), cluster::restart));
        yield new Struck("", () -> {});
      }
      case STARVE -> new Struck("", Slowdowns.starve(pids));
      case SLOW_DISK ->
          new Struck(
              "",
              Slowdowns.slowDisks(
                  nodes.stream()
                      .filter(node -> Set.of("disk", "coordinator").contains(node.role()))
                      .map(Node::pid)
                      .toList()));
      case CUT, DELAY, LOSS -> strikeLinks(action, nodes.getFirst().host());
      default -> {
        cluster.signal("STOP", targets);
        yield new Struck("", () -> cluster.signal("CONT", targets));
      }
    };
  }

  private Struck strikeLinks(Action action, String host) throws IOException {
    var hosts = (SeparateHosts) cluster;
    List<String> others = victims.shuffledHosts(cluster.file());
    others.remove(host);
    if (action != Action.CUT) {
      return new Struck(
          "", action == Action.DELAY ? hosts.delay(host) : hosts.cut(host, others, true, true, 10));
    }
    List<String> cut = others.subList(0, 1 + victims.random().nextInt(others.size()));
    String way = victims.pick(List.of("to", "from", "to and from"));
    return new Struck(
        " " + way + " " + String.join("+", cut).replace("host-", ""),
        hosts.cut(host, cut, way.startsWith("to"), way.endsWith("from"), 100));
  }

  /** A kill, like a stall, also lasts until the cluster serves again. */
  private long lengthOf(Action action) {
    return switch (action) {
      case KILL, CRASH -> 0;
      case PAUSE -> options.pauseMillis * 1000L;
      case STALL -> options.stallSeconds * Clock.SECOND;
      case SERIES -> SERIES_GAP - Clock.SECOND;
      default -> options.holdSeconds * Clock.SECOND;
    };
  }

  /** A fault that is not clean can blind regions at any time, so the probes go on through it. */
  private void probe(long until) throws IOException {
    if (until <= Clock.now()) {
      TenantProbe.roundOfAll(probes);
      return;
    }
    Parallel.forEach(
        probes,
        probes.size(),
        probe -> {
          long next;
          do {
            next = Clock.now() + options.probeMillis * 1000L;
            probe.round();
          } while (next < until && load.awaitUnlessStopping(next));
        });
  }

  /** A move has no moment of failure, so rounds run back to back and the longest one counts. */
  private Fault move(FaultKind kind) throws IOException {
    Collector farm = victims.pick(load.collectors);
    Region region =
        victims.pick(
            view.regions().stream().filter(each -> farm.regions().contains(each.id())).toList());
    String to =
        victims.pick(view.storageNodes().stream().filter(n -> !n.equals(region.node())).toList());
    TenantProbe probe =
        victims.pick(
            probes.stream().filter(each -> each.tenant().equals(farm.farm().tenant())).toList());
    beginPhase(List.of(region));
    var request = Request.post("/admin/regions/move?region=" + region.id() + "&node=" + to, "");
    return planned(
        kind,
        "region %d to %s".formatted(region.id(), to),
        () -> load.gateways.send(request).orThrow(),
        probe::round);
  }

  private Fault roll(FaultKind kind) throws IOException {
    beginPhase(view.regions());
    return planned(
        kind, "every node", () -> cluster.run("roll"), () -> probe(Clock.now() + 3 * Clock.SECOND));
  }

  private Fault planned(FaultKind kind, String what, Load.Task work, Load.Task probing)
      throws IOException {
    long retries = load.gateways.retries();
    long start = Clock.now();
    Future<?> working = load.start(work);
    do {
      probing.run();
    } while (!working.isDone());
    String detail = "%s, %d errors".formatted(what, load.gateways.retries() - retries);
    int emptyLeases = kind.action() == Action.ROLL ? cluster.file().withRole("storage").size() : 0;
    return new Fault(kind.toString(), detail, start, Clock.now(), true, emptyLeases);
  }

  /** The fault's time starts once the nodes serve. */
  private Fault coldStart(FaultKind kind) throws IOException {
    beginPhase(view.regions());
    long stopped = Clock.now();
    cluster.run("down");
    cluster.up();
    long start = Clock.now();
    probe(start);
    Clock.sleepUntil(start + options.holdSeconds * Clock.SECOND);
    int leases = cluster.file().withRole("storage").size();
    return new Fault(
        kind.toString(), "every node", stopped, start, Clock.now(), false, leases, List.of());
  }

  private void beginPhase(List<Region> hit) {
    Set<Long> ids = hit.stream().map(Region::id).collect(toSet());
    Set<Collector> farms =
        load.collectors.stream()
            .filter(each -> !Collections.disjoint(ids, each.regions()))
            .collect(toSet());
    load.measurements.beginPhase(
        farms::contains, "regions hit by a fault", "other regions during a fault");
  }

  private AtomicInteger startSchemaChanges(List<Region> hit) throws IOException {
    Set<String> databases = hit.stream().map(Region::database).collect(toSet());
    List<Tenant> tenants =
        load.fleet.tenants().stream()
            .filter(tenant -> databases.isEmpty() || databases.contains(tenant.database()))
            .toList();
    return schemaChanges.burst(tenants.isEmpty() ? 0 : options.changesAtFault, tenants);
  }
}
