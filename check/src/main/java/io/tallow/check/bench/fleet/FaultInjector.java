package io.tallow.check.bench.fleet;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.tallow.check.bench.fleet.ClusterView.Region;
import io.tallow.check.bench.fleet.FaultKind.Action;
import io.tallow.check.bench.fleet.FleetResult.Fault;
import io.tallow.check.bench.load.Clock;
import io.tallow.check.bench.load.Request;
import io.tallow.check.client.ClusterFile;
import io.tallow.check.client.ClusterFile.Node;
import io.tallow.check.client.LocalCluster;
import io.tallow.check.client.Parallel;
import io.tallow.check.client.Pause;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** Injects one fault at a time into a local cluster, probes through it, and heals it. */
final class FaultInjector {
  private static final Duration HEALING_LIMIT = Duration.ofMinutes(2);

  private final Load load;
  private final LocalCluster cluster;
  private final ClusterView view;
  private final List<TenantProbe> probes;
  private final SchemaLoad schemaChanges;
  private final FleetOptions options;
  private final SplittableRandom random;

  FaultInjector(
      Load load,
      LocalCluster cluster,
      List<TenantProbe> probes,
      SchemaLoad schemaChanges,
      FleetOptions options) {
    this.load = load;
    this.cluster = cluster;
    this.view = new ClusterView(load);
    this.probes = probes;
    this.schemaChanges = schemaChanges;
    this.options = options;
    this.random = new SplittableRandom(options.seed);
  }

  Fault inject(FaultKind kind) throws IOException {
    try {
      return kind.action() == Action.MOVE ? move(kind) : disrupt(kind);
    } finally {
      load.measurements.endPhase();
    }
  }

  private Fault disrupt(FaultKind kind) throws IOException {
    List<Region> regions = view.regions();
    List<Node> victims = victims(kind, regions);
    List<String> names = victims.stream().map(Node::name).toList();
    String[] targets = names.toArray(String[]::new);
    List<Region> hit = regions.stream().filter(region -> names.contains(region.node())).toList();
    beginPhase(hit);
    AtomicInteger unanswered = startSchemaChanges(hit);
    long start = Clock.now();
    cluster.signal(kind.action() == Action.KILL ? "KILL" : "STOP", targets);
    int unfinishedChanges = unanswered.get();
    Future<?> probing =
        load.start(() -> Parallel.forEach(probes, probes.size(), TenantProbe::round));
    if (kind.action() != Action.PAUSE) {
      Parallel.join(probing);
    }
    if (kind.action() == Action.KILL) {
      Parallel.forEach(names, names.size(), cluster::restart);
    } else {
      long seconds = kind.action() == Action.PAUSE ? 1 : options.stallSeconds;
      Clock.sleepUntil(start + seconds * Clock.SECOND);
      cluster.resume(targets);
    }
    Parallel.join(probing);
    Pause.until("every node and region to be back", HEALING_LIMIT, view::isHealthy);
    long due =
        kind.action() == Action.PAUSE
            ? 0
            : victims.stream().filter(node -> node.role().equals("storage")).count();
    String victim = victims.size() == 1 ? names.getFirst() : victims.getFirst().host();
    String detail = "%s, %d regions, %d changes".formatted(victim, hit.size(), unfinishedChanges);
    return new Fault(kind.toString(), detail, start, Clock.now(), false, (int) due);
  }

  /** A move has no moment of failure, so rounds run back to back and the longest one counts. */
  private Fault move(FaultKind kind) throws IOException {
    Collector farm = pick(load.collectors);
    Region region =
        pick(view.regions().stream().filter(each -> farm.regions().contains(each.id())).toList());
    String to = pick(view.storageNodes().stream().filter(n -> !n.equals(region.node())).toList());
    TenantProbe probe =
        pick(probes.stream().filter(each -> each.tenant().equals(farm.farm().tenant())).toList());
    beginPhase(List.of(region));
    long retries = load.gateways.retries();
    long start = Clock.now();
    var request = Request.post("/admin/regions/move?region=" + region.id() + "&node=" + to, "");
    Future<?> moving = load.start(() -> load.gateways.send(request).orThrow());
    do {
      probe.round();
    } while (!moving.isDone());
    String detail =
        "region %d to %s, %d errors".formatted(region.id(), to, load.gateways.retries() - retries);
    return new Fault(kind.toString(), detail, start, Clock.now(), true, 0);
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

  private List<Node> victims(FaultKind kind, List<Region> regions) throws IOException {
    ClusterFile file = cluster.file();
    Map<String, String> hosts = file.nodes().stream().collect(toMap(Node::name, Node::host));
    return switch (kind.target()) {
      case STORAGE -> List.of(file.node(busiest(regions, Region::node)));
      case DISK -> List.of(pick(file.withRole("disk")));
      case GATEWAY -> List.of(pick(file.withRole("gateway")));
      case COORDINATOR -> List.of(file.node(view.leader()));
      case HOST -> file.onHost(busiest(regions, region -> hosts.getOrDefault(region.node(), "")));
    };
  }

  private static String busiest(List<Region> regions, Function<Region, String> carrier) {
    Map<String, Long> counts = regions.stream().collect(groupingBy(carrier, counting()));
    return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  private <T> T pick(List<T> choices) throws IOException {
    if (choices.isEmpty()) {
      throw new IOException("the cluster is too small for this fault");
    }
    return choices.get(random.nextInt(choices.size()));
  }
}
