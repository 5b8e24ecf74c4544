package io.tallow.simulation;

import io.tallow.coordinator.state.Lease;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Cores;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One seeded run at peak load: a fault, after which the cluster must calm down by itself. */
final class Peak {
  private static final Logger logger = LoggerFactory.getLogger(Peak.class);
  private static final int HOSTS = 5;
  private static final double USUAL_SLOWNESS = 5;
  private static final double MOST_USE_OF_A_HOST = 0.9;

  /** Divided by the idle share of the cores, it allows 60 s at 70% and 120 s at 85%. */
  private static final double SPARE_SECONDS_TO_CALM_DOWN = 18;

  private static final int SECONDS_TO_STAY_CALM = 15;

  /** Regions return to a host only after its probation, and calm must outlast that too. */
  private static final int SECONDS_FOR_CURES = 30;

  private static final Duration SECOND = Duration.ofSeconds(1);

  enum Fault {
    BLACKOUT,
    STALL,
    HOST_KILL,
    ROLLING_RESTART,
    SPLIT,
    THREEFOLD_LOAD,
    BACKLOG,
    HALF_THE_CORES,
    COLD_START
  }

  /**
   * What a run came to.
   *
   * @param use of the cores, once it was calm
   * @param calmAfter seconds from the end of the fault until it was calm for good
   */
  record Outcome(Fault fault, boolean sharedCores, double use, int calmAfter, long events) {}

  private final Fault fault;
  private final boolean sharedCores;
  private final double peakUse;
  private final Map<String, Cores> cores = new LinkedHashMap<>();
  private final Map<Cores, Long> usedNanos = new LinkedHashMap<>();
  private final Stage stage;
  private final World world;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Fleet fleet;
  private final Set<String> struckHosts = new HashSet<>();
  private final Set<Long> struckLeases = new HashSet<>();
  private final Map<Long, String> soundLeases = new TreeMap<>();
  private final List<String> needlessFailovers = new ArrayList<>();
  private final Map<String, Integer> failures = new TreeMap<>();
  private double useWhileCalm;

  /** Seeds take the faults in turn. */
  static Fault faultOf(long seed) {
    return Fault.values()[(int) (seed % Fault.values().length)];
  }

  Peak(long seed) {
    this(seed, 0);
  }

  /** The load keeps at least {@code leastUse} of the cores busy. */
  Peak(long seed, double leastUse) {
    fault = faultOf(seed);
    random = new SplittableRandom(~seed);
    sharedCores = fault != Fault.HALF_THE_CORES && random.nextBoolean();
    peakUse = Math.max(leastUse, random.nextBoolean() ? 0.7 : random.nextDouble(0.7, 0.85));
    stage = new Stage(seed, Duration.ofSeconds(random.nextInt(20, 180)), this::deploy);
    world = stage.world;
    cluster = stage.cluster;
    stage.consensus.respectCuts();
    stage.slowLoad(Duration.ofSeconds(2));
    world.links().observeWith(new ReplyChecks(stage.violations));
    fleet = new Fleet(stage);
  }

  /** A host has one core of its own, or all share five, as they do in a benchmark. */
  private void deploy(SimulatedCluster hosts) {
    Cores shared = new Cores(hosts.world, HOSTS);
    for (int i = 1; i <= HOSTS; i++) {
      cores.put("host-" + i, sharedCores ? shared : new Cores(hosts.world, 1));
    }
    hosts.deployOn(cores);
  }

  Outcome run() {
    cluster.machines().forEach(Machine::warmUp);
    stage.atCommit(this::noteFailovers, () -> {});
    fleet.start();
    fillTheCores();
    logger.info("FAULT: {}", fault);
    strike();
    logger.info("The fault is over");
    int calmAfter = awaitLastingCalm();
    String run =
        "%s at %.0f%% of %s cores".formatted(fault, 100 * peakUse, sharedCores ? "shared" : "own");
    stage.violations.check(
        Invariant.CALMS_DOWN,
        calmAfter >= 0,
        () ->
            run
                + ": "
                + fleet.calm
                + "; "
                + needlessFailovers.size()
                + " needless failovers; "
                + failures);
    stage.violations.check(
        Invariant.NO_NEEDLESS_FAILOVER,
        needlessFailovers.isEmpty(),
        () -> run + ": " + needlessFailovers);
    stage.violations.throwFirst();
    fleet.checkEveryFarm();
    stage.awaitService();
    return new Outcome(fault, sharedCores, useWhileCalm, calmAfter, world.eventCount());
  }

  /** Slows the cores until the load fills them, so that cheaper code gets no easier a test. */
  private void fillTheCores() {
    // The share is of the cores that the fault leaves.
    double wantedUse = peakUse * (fault == Fault.HALF_THE_CORES ? (HOSTS - 0.5) / HOSTS : 1);
    watch(1);
    setSlowness(USUAL_SLOWNESS);
    for (int seconds = 2; seconds <= 3; seconds++) {
      DoubleSummaryStatistics use = watch(seconds);
      double times = Math.min(wantedUse / use.getAverage(), MOST_USE_OF_A_HOST / use.getMax());
      setSlowness(cores.get("host-1").slowness() * times);
    }
  }

  private void setSlowness(double slowness) {
    logger.info("Cores are {} times as slow", slowness);
    cores.values().forEach(host -> host.setSlowness(slowness));
  }

  private void strike() {
    List<String> hosts = new ArrayList<>(cores.keySet());
    Collections.shuffle(hosts, random);
    world.runFor(Duration.ofMillis(random.nextInt(1000)));
    switch (fault) {
      case BLACKOUT -> restart(hosts, random.nextInt(1, 6));
      case STALL -> {
        cluster.machines().forEach(Machine::pause);
        watch(10);
        cluster.machines().forEach(Machine::resume);
      }
      case HOST_KILL -> restart(hosts.subList(0, 1), random.nextInt(1, 13));
      case ROLLING_RESTART -> {
        int gap = random.nextInt(3, 9);
        for (String host : hosts) {
          watch(host.equals(hosts.getFirst()) ? 0 : gap);
          restart(List.of(host), 1);
        }
      }
      case SPLIT -> split(hosts.subList(0, 2), hosts.subList(2, HOSTS));
      case THREEFOLD_LOAD -> {
        fleet.multiplyLoad(3);
        watch(random.nextInt(5, 21));
        fleet.multiplyLoad(1);
      }
      case BACKLOG -> fleet.addBacklog(0.1, Duration.ofMinutes(random.nextInt(5, 31)));
      case HALF_THE_CORES -> {
        markStruck(hosts.subList(0, 1));
        cores.get(hosts.getFirst()).lose(0.5);
      }
      case COLD_START -> {
        cluster.machines().forEach(Machine::coolDown);
        fleet.addBacklog(1, Duration.ofSeconds(random.nextInt(1, 6)));
      }
    }
  }

  /** The processes come back one by one, within a second. */
  private void restart(List<String> hosts, int secondsDown) {
    List<Machine> machines = machinesOf(hosts);
    markStruck(hosts);
    machines.forEach(random.nextBoolean() ? Machine::kill : Machine::losePower);
    watch(secondsDown);
    struckHosts.clear();
    for (Machine machine : machines) {
      world.schedule(Duration.ofMillis(random.nextInt(1000)), () -> cluster.bootIfDown(machine));
    }
    watch(1);
  }

  /** The side with fewer coordinators counts as struck. */
  private void split(List<String> one, List<String> other) {
    long coordinators =
        machinesOf(one).stream().filter(cluster.machines(Role.COORDINATOR)::contains).count();
    markStruck(coordinators < 2 ? one : other);
    for (Machine here : machinesOf(one)) {
      machinesOf(other).forEach(m -> world.links().cutBothWays(here.address(), m.address()));
    }
    watch(12);
    world.links().heal();
    struckHosts.clear();
  }

  private List<Machine> machinesOf(List<String> hosts) {
    return hosts.stream().flatMap(host -> cluster.onHost(host).stream()).toList();
  }

  /** The leases that these hosts hold from now on may end, also once the fault is over. */
  private void markStruck(List<String> hosts) {
    logger.info("FAULT: on {}", hosts);
    struckHosts.addAll(hosts);
    noteFailovers();
  }

  private boolean noteFailovers() {
    Set<Long> live = new HashSet<>();
    for (Lease lease : stage.state().leases().all()) {
      if (struckHosts.contains(lease.node().host())) {
        struckLeases.add(lease.id());
        soundLeases.remove(lease.id());
      } else if (lease.isLive() && !struckLeases.contains(lease.id())) {
        live.add(lease.id());
        soundLeases.put(lease.id(), lease.node().name());
      }
    }
    soundLeases.forEach((id, node) -> {
      if (!live.contains(id)) {
        needlessFailovers.add(node + " at " + Duration.ofNanos(world.nanoTime()));
      }
    });
    soundLeases.keySet().retainAll(live);
    return false;
  }

  /** Returns the seconds until the calm that lasted, or -1. */
  private int awaitLastingCalm() {
    int since = 0;
    for (int second = 1; since <= SPARE_SECONDS_TO_CALM_DOWN / (1 - peakUse); second++) {
      double use = watch(1).getAverage();
      since = fleet.calm.isCalm() ? since : second;
      useWhileCalm = since == second ? 0 : useWhileCalm + (use - useWhileCalm) / (second - since);
      if (second - since >= SECONDS_TO_STAY_CALM && second >= SECONDS_FOR_CURES) {
        return since;
      }
    }
    return -1;
  }

  /** Lets time pass, and gives the hosts' use of their cores meanwhile. */
  private DoubleSummaryStatistics watch(int seconds) {
    Map<Cores, Double> uses = new LinkedHashMap<>();
    for (int second = 0; second < seconds; second++) {
      cores.values().forEach(host -> usedNanos.put(host, host.usedNanos()));
      world.runFor(SECOND);
      usedNanos.keySet().forEach(host -> uses.merge(host, useOf(host) / seconds, Double::sum));
      Map<String, Integer> failed = fleet.takeFailures();
      failed.forEach((cause, count) -> failures.merge(cause, count, Integer::sum));
      if (logger.isInfoEnabled()) {
        logger.info(
            "{} {}; cores {}; regions {}; {}",
            fleet.calm.isCalm() ? "calm:" : "BUSY:",
            fleet.calm,
            cores.values().stream().distinct().map(host -> Math.round(100 * useOf(host))).toList(),
            stage.state().leases().all().stream()
                .filter(Lease::isLive)
                .collect(
                    Collectors.toMap(
                        lease -> lease.node().host().substring(5),
                        lease -> stage.state().regions().countOwnedBy(lease.id()),
                        Integer::sum,
                        TreeMap::new)),
            failed);
      }
    }
    return uses.values().stream().mapToDouble(use -> use).summaryStatistics();
  }

  private double useOf(Cores host) {
    return (host.usedNanos() - usedNanos.get(host)) / 1e9 / host.count();
  }
}
