package io.tallow.bench.fleet;

import static java.util.stream.Collectors.groupingBy;

import io.tallow.bench.data.Hashes;
import io.tallow.bench.fleet.FleetResult.History;
import io.tallow.bench.fleet.Timeline.Count;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.GaveUpException;
import io.tallow.bench.load.Manners;
import io.tallow.client.Reply;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleSupplier;
import java.util.function.LongFunction;

/** What all parts of one generator's load share: the fleet, its own farms, and the measurements. */
final class Load implements AutoCloseable {
  final Fleet fleet;
  final Shard shard;
  final Gateways gateways;
  final long origin;
  final List<Collector> collectors;
  final Measurements measurements;
  private final int hastyPercent;

  private final Map<Tenant, List<Collector>> byTenant;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  // Each waiting query holds a connection, and a generator must not run out of those.
  private final Semaphore patientQueries = new Semaphore(8_000);
  private volatile boolean stopping;

  interface Task {
    void run() throws IOException;
  }

  Load(FleetOptions options, Gateways gateways, History history) {
    this.fleet = options.fleet();
    this.shard = options.shard;
    this.measurements = new Measurements(options.calmMillis);
    this.hastyPercent = options.hastyPercent;
    this.gateways = gateways;
    this.origin = history.origin();
    this.collectors =
        shard.partOf(fleet.farms()).stream()
            .map(farm -> collector(farm, origin, history.progressOf(farm)))
            .toList();
    this.byTenant = collectors.stream().collect(groupingBy(each -> each.farm().tenant()));
  }

  Collector collector(Farm farm, long firstBatch, FleetResult.Progress progress) {
    return new Collector(
        farm,
        fleet.tables(),
        gateways,
        manners(Manners.PATIENT, farm.seed()),
        firstBatch,
        progress);
  }

  private Manners manners(Manners usual, long client) {
    return Hashes.below(100, client, -4) < hastyPercent ? usual.hasty() : usual;
  }

  List<Collector> collectorsOf(Tenant tenant) {
    return byTenant.getOrDefault(tenant, List.of());
  }

  /** The tenants that this generator creates and probes: those of which it has the first farm. */
  List<Tenant> ownTenants() {
    int first = collectors.getFirst().farm().index();
    return fleet.tenants().stream()
        .filter(byTenant::containsKey)
        .filter(tenant -> first == 0 || !fleet.farms().get(first - 1).tenant().equals(tenant))
        .toList();
  }

  /** A tenant with the chance of its size, which follows Zipf's law. */
  Tenant pickTenant(SplittableRandom random) {
    return collectors.get(random.nextInt(collectors.size())).farm().tenant();
  }

  /** A rank whose logarithm is uniform follows Zipf's law. */
  Collector pickFarm(Tenant tenant, SplittableRandom random) {
    List<Collector> farms = collectorsOf(tenant);
    return farms.get((int) Math.pow(farms.size() + 1, random.nextDouble()) - 1);
  }

  /**
   * Sends a query about some farms, records its time under a kind, and checks its answer. One in
   * five is retried for two minutes, and the others are abandoned after 5 s.
   */
  Task query(String kind, Query query, List<Collector> farms, long due) {
    return () -> {
      var question = new Question(this, query, farms.getFirst().farm().tenant(), farms);
      boolean fickle = Hashes.below(5, due, -5) > 0 || !patientQueries.tryAcquire();
      Timeline timeline = measurements.timeline;
      timeline.add(due, Count.WAITING, 1);
      Reply reply;
      try {
        reply =
            gateways.send(
                question.request(), manners(fickle ? Manners.FICKLE : Manners.PATIENT, due));
      } catch (GaveUpException gaveUp) {
        timeline.add(Clock.now(), Count.GIVEN_UP, 1);
        if (fickle) {
          return;
        }
        throw gaveUp;
      } finally {
        measurements.record(kind, farms, due, Clock.now());
        timeline.add(due, Count.WAITING, -1);
        patientQueries.release(fickle ? 0 : 1);
      }
      timeline.add(Clock.now(), Count.QUERIES, 1);
      question.check(reply);
    };
  }

  /** This generator's part of a rate that is given for the whole reference load. */
  double shareOf(double referenceRate) {
    return referenceRate * collectors.size() / Fleet.REFERENCE_FARMS;
  }

  Window lastHour() {
    return Window.lastHour(origin, Clock.second());
  }

  /** Runs a task on its own thread. Its failure fails the run. */
  Future<?> start(Task task) {
    return threads.submit(() -> {
      try {
        task.run();
      } catch (IOException | RuntimeException failure) {
        measurements.problem(failure);
      }
    });
  }

  /**
   * Starts tasks at random moments until the load stops, whatever became of the earlier ones. Each
   * is told when it should have started.
   */
  void startAtRate(double perSecond, SplittableRandom random, LongFunction<Task> next) {
    if (perSecond > 0) {
      startAtRate(() -> perSecond, random, next);
    }
  }

  /** As above, at a rate that may change. */
  void startAtRate(DoubleSupplier perSecond, SplittableRandom random, LongFunction<Task> next) {
    start(() -> {
      long due = Clock.now();
      while (awaitUnlessStopping(
          due += (long) (random.nextExponential() * 1e6 / perSecond.getAsDouble()))) {
        start(next.apply(due));
      }
    });
  }

  /** Waits until a time, and returns false as soon as the load is stopping. */
  boolean awaitUnlessStopping(long time) throws InterruptedIOException {
    while (!stopping && Clock.now() < time) {
      Clock.sleepUntil(Math.min(time, Clock.now() + Clock.SECOND));
    }
    return !stopping;
  }

  boolean isStopping() {
    return stopping;
  }

  void stop() {
    stopping = true;
  }

  /** Abandons whatever still runs. */
  @Override
  public void close() {
    stop();
    threads.shutdownNow();
  }
}
