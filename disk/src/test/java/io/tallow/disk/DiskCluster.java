package io.tallow.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.disk.client.LogSealer;
import io.tallow.disk.client.QuorumLog;
import io.tallow.disk.client.ReplicatedObjects;
import io.tallow.disk.io.FileBytes;
import io.tallow.disk.node.DiskNode;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Volume;
import io.tallow.wire.simulated.Machine;
import io.tallow.wire.simulated.SimulatedVolume;
import io.tallow.wire.simulated.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Real disk nodes and clients in a simulated world. Disks are numbered from 0, each on a host. */
final class DiskCluster {
  static final long LEASE = 7;
  static final long REGION = 11;
  static final long EPOCH = 1;

  final World world;
  final ModelCoordinator coordinator = new ModelCoordinator();
  final Machine coordinatorMachine;
  final Machine writerMachine;
  final LogRecovery recovery;
  final ObjectStore objects;
  final SharedLog reader;
  private final Environment client;
  private final Map<Integer, DiskNode> nodes = new HashMap<>();
  private final Map<Integer, CompletableFuture<Done>> starts = new HashMap<>();
  private final Map<Integer, NodeIdentity> identities = new HashMap<>();

  private final List<CoordinatorClient> clients = new ArrayList<>();
  private final DiskSettings settings;

  static DiskSettings withIndexOf(long bytes) {
    DiskSettings small = DiskSettings.SMALL;
    return new DiskSettings(
        small.journalFileBytes(),
        small.queueBytes(),
        bytes,
        small.reserveBytes(),
        small.repairBytesPerSecond(),
        small.scrubBytesPerSecond(),
        small.comparisonPeriod(),
        small.scrubPeriod());
  }

  DiskCluster(long seed, int disks) {
    this(seed, disks, DiskSettings.SMALL);
  }

  DiskCluster(long seed, int disks, DiskSettings settings) {
    this.settings = settings;
    world = new World(seed);
    coordinator.copies = Math.min(3, disks);
    coordinator.logs.put(LEASE, new ModelCoordinator.Log());
    coordinatorMachine = world.machine("coordinator");
    coordinatorMachine.boot().network().serve(coordinator);
    writerMachine = world.machine("writer");
    client = world.machine("client").boot();
    recovery = new LogSealer(client.loop(), client.network(), this::latestLife);
    objects = new ReplicatedObjects(client.loop(), client.network());
    reader = logOn(client);
    IntStream.range(0, disks).forEach(this::boot);
    run(100);
  }

  Machine disk(int number) {
    return world.machine("disk-" + number);
  }

  DiskNode node(int number) {
    return nodes.get(number);
  }

  NodeIdentity identity(int number) {
    return identities.get(number);
  }

  private NodeIdentity latestLife(String name) {
    return identity(Integer.parseInt(name.substring("disk-".length())));
  }

  CompletableFuture<Done> boot(int number) {
    return bootAt(number, disk(number));
  }

  CompletableFuture<Done> bootAt(int number, Machine machine) {
    Environment environment = machine.boot();
    NodeIdentity identity =
        new NodeIdentity(
            "disk-" + number,
            Role.DISK,
            "host-" + number,
            machine.address(),
            world.random().nextLong());
    DiskNode node = new DiskNode(environment, identity, clientOn(environment), settings);
    identities.put(number, identity);
    nodes.put(number, node);
    starts.put(number, node.start());
    return starts.get(number);
  }

  /** Whether its start failed for this reason. Any other failure is the node's own fault. */
  boolean failedToStart(int number, String injected) {
    CompletableFuture<Done> start = starts.get(number);
    if (start.isCompletedExceptionally()) {
      assertThat(start.exceptionNow())
          .as("the start of disk %d", number)
          .hasMessageContaining(injected);
    }
    return start.isCompletedExceptionally();
  }

  void restart(int number) {
    world.await(boot(number));
  }

  void restartWith(int number, SimulatedVolume volume) {
    disk(number).replaceVolume(volume);
    restart(number);
  }

  void awaitCaughtUp(int number) {
    assertThat(world.runUntil(node(number)::isReady, Duration.ofSeconds(60)))
        .as(
            "disk %d is ready; its start: %s, its metrics: %s",
            number, starts.get(number), node(number).metrics())
        .isTrue();
  }

  void run(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  /** Waits until a resting replica has been sent its batch. */
  void feedThirdReplica() {
    run(450);
  }

  void cut(Machine one, Machine other) {
    world.links().cutBothWays(one.address(), other.address());
  }

  <R> R ask(int disk, DiskRequest<R> request) {
    return world.await(
        client.network().call(disk(disk).address(), request, Duration.ofSeconds(30)));
  }

  List<String> files(int disk, String folder) {
    return disk(disk).volume().paths().stream().filter(path -> path.startsWith(folder)).toList();
  }

  /** Flips a bit of the first stored copy of some text. */
  void damage(int disk, String text) {
    SimulatedVolume volume = disk(disk).volume();
    for (String path : volume.paths()) {
      int position = new String(contents(disk, path), StandardCharsets.ISO_8859_1).indexOf(text);
      if (position >= 0) {
        volume.flipBit(path, position);
        return;
      }
    }
    throw new AssertionError("disk " + disk + " does not hold " + text);
  }

  byte[] contents(int disk, String path) {
    try (Volume.File file = disk(disk).volume().open(path)) {
      return FileBytes.read(file, 0, (int) file.size());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  Placement place(long regionId, int... disks) {
    Placement placement = new Placement(1, IntStream.of(disks).mapToObj(this::identity).toList());
    coordinator.regions.put(regionId, placement);
    return placement;
  }

  /** Returns a writer whose first segment is open, on the first three disks. */
  LogWriter openWriter() {
    LogWriter writer = logOn(writerMachine.boot()).openWriter(LEASE);
    world.await(writer.confirmOpen());
    return writer;
  }

  static CompletableFuture<Long> append(LogWriter writer, String payload) {
    return writer.append(List.of(new LogRecord(REGION, EPOCH, bytes(payload))));
  }

  /** Appends an entry for each payload, and waits for each acknowledgement. */
  void write(LogWriter writer, String... payloads) {
    for (String payload : payloads) {
      world.await(append(writer, payload));
    }
  }

  ModelCoordinator.Log log() {
    return coordinator.logs.get(LEASE);
  }

  List<String> openReplicas() {
    return log().segments.getLast().replicas().stream().map(NodeIdentity::name).toList();
  }

  /** Revokes the lease, and tries once to seal its log as a failover would. */
  CompletableFuture<Segment> startSeal() {
    ModelCoordinator.Log log = log();
    log.revoked = true;
    Segment open = log.segments.getLast();
    List<NodeIdentity> spares = new ArrayList<>(coordinator.disks.values());
    Collections.shuffle(spares, world.random());
    return recovery
        .seal(open, log.trimmedBefore, spares)
        .thenApply(sealed -> {
          log.segments.set(log.segments.size() - 1, sealed);
          return sealed;
        });
  }

  List<String> sealAndReplay() {
    world.await(startSeal());
    return replay();
  }

  List<String> replay() {
    return replay(REGION, EPOCH, log().trimmedBefore, log().segments.getLast().endEntry());
  }

  List<String> replay(long regionId, long epoch, long firstEntry, long endEntry) {
    LogSpan span = new LogSpan(epoch, firstEntry, endEntry, List.copyOf(log().segments));
    List<String> texts = new ArrayList<>();
    for (LogSpan rest = span; rest != null; ) {
      SharedLog.Page page = world.await(reader.read(regionId, rest, 1 << 20));
      page.payloads().forEach(payload -> texts.add(text(payload)));
      rest = page.rest();
    }
    return texts;
  }

  static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.UTF_8);
  }

  private SharedLog logOn(Environment environment) {
    return new QuorumLog(environment.loop(), environment.network(), clientOn(environment));
  }

  private CoordinatorClient clientOn(Environment environment) {
    clients.add(
        new CoordinatorClient(
            environment.loop(), environment.network(), List.of(coordinatorMachine.address())));
    return clients.getLast();
  }
}
