package io.tallow.disk;

import com.sun.management.OperatingSystemMXBean;
import io.tallow.disk.client.LogSealer;
import io.tallow.disk.client.QuorumLog;
import io.tallow.disk.node.DiskNode;
import io.tallow.wire.Address;
import io.tallow.wire.Done;
import io.tallow.wire.LogSpan;
import io.tallow.wire.Metric;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.netty.FileVolume;
import io.tallow.wire.netty.FreePorts;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.netty.NettyNetwork;
import io.tallow.wire.netty.Transport;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Times the log on real files and sockets, with all nodes in this process.
 *
 * <p>Arguments: an empty folder, disks, writers, bytes per append, appends a second (or minus the
 * number to keep outstanding), seconds. With one disk no socket is used, as in a single process.
 */
final class LogBenchmark {
  private static final int WRITER_LOOPS = 4;
  private static final int REGIONS = 150;
  private static final Duration WARM_UP = Duration.ofSeconds(6);

  private final ModelCoordinator coordinator = new ModelCoordinator();
  private final NettyLoop coordinatorLoop = new NettyLoop("coordinator");
  private final Address coordinatorAddress = FreePorts.next();
  private final Transport shared = newTransport();
  private final List<DiskNode> disks = new ArrayList<>();
  private final Queue<Long> latencies = new ConcurrentLinkedQueue<>();
  private final byte[] payload;
  private final int copies;
  private volatile boolean stopped;

  private LogBenchmark(int diskCount, int bytes) {
    copies = Math.min(3, diskCount);
    coordinator.copies = copies;
    payload = new byte[bytes];
    new SplittableRandom(1).nextBytes(payload);
  }

  static void main(String[] arguments) throws Exception {
    int[] numbers = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    LogBenchmark benchmark = new LogBenchmark(numbers[0], numbers[2]);
    benchmark.startServers(Path.of(arguments[0]), numbers[0], numbers[1]);
    benchmark.startWriters(numbers[1], numbers[3]);
    benchmark.measure(Duration.ofSeconds(numbers[4]));
    // The first recovery also loads classes and builds codecs.
    benchmark.recover();
    benchmark.recover();
  }

  private void startServers(Path folder, int diskCount, int writers) throws Exception {
    LongStream.rangeClosed(1, writers)
        .forEach(lease -> coordinator.logs.put(lease, new ModelCoordinator.Log()));
    listen(coordinatorLoop, coordinatorAddress).serve(coordinator);
    for (int number = 0; number < diskCount; number++) {
      String name = "disk-" + number;
      NettyLoop loop = new NettyLoop(name);
      NodeIdentity self = new NodeIdentity(name, Role.DISK, name, FreePorts.next(), number);
      Network network = listen(loop, self.address());
      Environment environment =
          new Environment(loop, network, new FileVolume(folder.resolve(name)));
      DiskNode disk = new DiskNode(environment, self, client(loop, network), DiskSettings.DEFAULTS);
      disks.add(disk);
      on(loop, disk::start);
    }
    Thread.sleep(500);
  }

  private void startWriters(int writers, int rate) throws IOException {
    List<NettyLoop> loops =
        IntStream.range(0, WRITER_LOOPS).mapToObj(i -> new NettyLoop("writers")).toList();
    for (int lease = 1; lease <= writers; lease++) {
      NettyLoop loop = loops.get(lease % WRITER_LOOPS);
      Network network = listen(loop, FreePorts.next());
      SharedLog log = new QuorumLog(loop, network, client(loop, network));
      long id = lease;
      loop.execute(() -> {
        Load load = new Load(loop, id, log.openWriter(id));
        if (rate > 0) {
          load.appendAtRandomTimes((double) rate / writers);
        }
        IntStream.range(0, -rate).forEach(_ -> load.appendFlatOut());
      });
    }
  }

  private final class Load {
    final Loop loop;
    final long lease;
    final LogWriter writer;
    long lastEntry;

    Load(Loop loop, long lease, LogWriter writer) {
      this.loop = loop;
      this.lease = lease;
      this.writer = writer;
      trimBefore(0);
    }

    /** Lease 1 of many is kept whole, for the recovery. */
    void trimBefore(long entry) {
      if (lease > 1 || coordinator.logs.size() == 1) {
        coordinatorLoop.execute(() -> coordinator.logs.get(lease).trimmedBefore = entry);
        long next = lastEntry;
        loop.schedule(Duration.ofSeconds(1), () -> trimBefore(next));
      }
    }

    void appendAtRandomTimes(double perSecond) {
      append();
      long pause = (long) (loop.random().nextExponential() * 1e9 / perSecond);
      loop.schedule(Duration.ofNanos(pause), () -> appendAtRandomTimes(perSecond));
    }

    void appendFlatOut() {
      append().thenRun(this::appendFlatOut);
    }

    CompletableFuture<?> append() {
      if (stopped) {
        return new CompletableFuture<>();
      }
      long start = loop.nanoTime();
      return writer
          .append(List.of(new LogRecord(loop.random().nextInt(REGIONS), 1, payload)))
          .thenAccept(entry -> {
            lastEntry = entry;
            latencies.add(loop.nanoTime() - start);
          });
    }
  }

  private void measure(Duration duration) throws InterruptedException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Thread.sleep(WARM_UP);
    latencies.clear();
    long processorBefore = system.getProcessCpuTime();
    double syncsBefore = syncs();
    Thread.sleep(duration);
    long processor = system.getProcessCpuTime() - processorBefore;
    stopped = true;
    long[] sorted = latencies.stream().mapToLong(Long::longValue).sorted().toArray();
    double perSecond = (double) sorted.length / duration.toSeconds();
    System.out.printf(
        "%.0f appends/s, %.0f MB/s, %.0f syncs/s, p50 %.2f ms, p99 %.2f ms, %.2f cores, %.0f us of CPU an append%n",
        perSecond,
        perSecond * payload.length / 1e6,
        (syncs() - syncsBefore) / duration.toSeconds(),
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        (double) processor / duration.toNanos(),
        processor / 1e3 / sorted.length);
  }

  /** Seals the first writer's log and reads all its regions at once, over new connections. */
  private void recover() throws Exception {
    Thread.sleep(1500);
    NettyLoop loop = new NettyLoop("recovery");
    Network network = listen(loop, FreePorts.next());
    ModelCoordinator.Log log = coordinator.logs.get(1L);
    long start = System.nanoTime();
    Segment sealed =
        on(
            loop,
            () ->
                new LogSealer(loop, network, _ -> null)
                    .seal(log.segments.getLast(), log.trimmedBefore, List.of()));
    long sealedAt = System.nanoTime();
    long first = Math.max(sealed.firstEntry(), log.trimmedBefore);
    LogSpan span = new LogSpan(1, first, sealed.endEntry(), List.of(sealed));
    SharedLog reader = new QuorumLog(loop, network, client(loop, network));
    AtomicLong records = new AtomicLong();
    on(
        loop,
        () ->
            CompletableFuture.allOf(
                LongStream.range(0, REGIONS)
                    .mapToObj(region -> count(reader, region, span, records))
                    .toArray(CompletableFuture<?>[]::new)));
    System.out.printf(
        "segment %d sealed in %.1f ms; %d records of %d regions read in %.1f ms%n",
        sealed.id(),
        (sealedAt - start) / 1e6,
        records.get(),
        REGIONS,
        (System.nanoTime() - sealedAt) / 1e6);
  }

  private static CompletableFuture<Done> count(
      SharedLog reader, long region, LogSpan span, AtomicLong records) {
    return reader
        .read(region, span, 2 << 20)
        .thenCompose(page -> {
          records.addAndGet(page.payloads().size());
          return page.rest() == null
              ? CompletableFuture.completedFuture(Done.DONE)
              : count(reader, region, page.rest(), records);
        });
  }

  private double syncs() {
    return disks.stream()
        .flatMap(disk -> disk.metrics().stream())
        .filter(metric -> metric.name().equals("tallow_disk_syncs_total"))
        .mapToDouble(Metric::value)
        .sum();
  }

  private Network listen(NettyLoop loop, Address address) throws IOException {
    NettyNetwork network = (copies == 1 ? shared : newTransport()).network(loop, address);
    network.listen(address.host());
    return network;
  }

  private CoordinatorClient client(Loop loop, Network network) {
    return new CoordinatorClient(loop, network, List.of(coordinatorAddress));
  }

  private static Transport newTransport() {
    Transport transport = new Transport(Optional.empty());
    transport.join("benchmark");
    return transport;
  }

  private static <T> T on(Loop loop, Supplier<CompletableFuture<T>> work) {
    return CompletableFuture.supplyAsync(work, loop).thenCompose(result -> result).join();
  }
}
