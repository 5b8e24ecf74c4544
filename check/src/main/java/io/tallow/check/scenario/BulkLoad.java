package io.tallow.check.scenario;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.RunClock;
import io.tallow.client.Rows;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Batches that are too large to record row by row. Each has a time of its own, and is checked by
 * its count and sum.
 */
final class BulkLoad {
  private static final int DEVICES = 500;
  private static final int FIELDS = 20;
  static final int SAMPLES_PER_BATCH = DEVICES * FIELDS;
  private static final int FARMS = 8;
  private static final int VARIANTS = 17;
  private static final String DATABASE = "bulk";

  private final Run run;
  private final Duration timeToLive;
  private final List<List<String>> fieldsByVariant;
  private final AtomicLong lastTime = new AtomicLong();
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong stored = new AtomicLong();
  private final Queue<Long> unchecked = new ConcurrentLinkedQueue<>();

  BulkLoad(Run run, Duration timeToLive) throws IOException {
    this.run = run;
    this.timeToLive = timeToLive;
    fieldsByVariant = IntStream.range(0, VARIANTS).mapToObj(BulkLoad::lines).toList();
    String fields =
        IntStream.range(0, FIELDS)
            .mapToObj(field -> "f" + field + " DOUBLE PRECISION, ")
            .collect(Collectors.joining());
    run.gateways().execute(null, "CREATE DATABASE " + DATABASE);
    run.gateways()
        .execute(
            DATABASE,
            "CREATE TABLE readings (time TIMESTAMP, farm TEXT, device TEXT, %sPRIMARY KEY (farm, device, time)) WITH (regions = 6, ttl = '%d seconds')"
                .formatted(fields, timeToLive.toSeconds()));
  }

  long sentBatches() {
    return sent.get();
  }

  long storedBatches() {
    return stored.get();
  }

  /** Starts batches at a steady rate, as far as the limit on unanswered ones allows. */
  void offer(double batchesPerSecond, int inFlight, Duration length) {
    var slots = new Semaphore(inFlight);
    long start = System.nanoTime();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long batch = 0; System.nanoTime() - start < length.toNanos(); batch++) {
        LockSupport.parkNanos(start + (long) (batch * 1e9 / batchesPerSecond) - System.nanoTime());
        slots.acquireUninterruptibly();
        threads.execute(() -> {
          try {
            send();
          } finally {
            slots.release();
          }
        });
      }
    }
  }

  /** Checks the batches acknowledged since the last call, and that nothing outlives the TTL. */
  void check() throws IOException {
    var owed = new HashSet<Long>();
    for (Long time = unchecked.poll(); time != null; time = unchecked.poll()) {
      owed.add(time);
    }
    long from = owed.stream().mapToLong(Long::longValue).min().orElse(RunClock.now());
    Rows batches =
        run.gateways()
            .execute(
                DATABASE,
                "SELECT time, count(*), sum(f0) FROM readings WHERE time >= '%s' GROUP BY time"
                    .formatted(RunClock.instant(from)));
    for (int row = 0; row < batches.size(); row++) {
      long time = RunClock.micros(batches.time(row, 0));
      if (batches.integer(row, 1) == DEVICES
          && batches.real(row, 2) == (double) DEVICES * (time % VARIANTS)) {
        owed.remove(time);
      }
    }
    if (!owed.isEmpty()) {
      run.recorder()
          .report(
              Promise.DURABLE_WRITES,
              owed.size()
                  + " acknowledged batches are missing or wrong, such as that of "
                  + RunClock.instant(owed.iterator().next()));
    }
    long expired = RunClock.now() - (timeToLive.toSeconds() + 1) * RunClock.SECOND;
    long survivors =
        run.gateways()
            .execute(
                DATABASE,
                "SELECT count(*) FROM readings WHERE time < '%s'"
                    .formatted(RunClock.instant(expired)))
            .integer(0, 0);
    run.expect(survivors == 0, survivors + " rows were returned after their TTL");
  }

  private void send() {
    long time = lastTime.accumulateAndGet(RunClock.now(), (last, now) -> Math.max(last + 1, now));
    String head = "readings,farm=f" + sent.getAndIncrement() % FARMS;
    String tail = " " + time * 1000 + "\n";
    String body =
        head + String.join(tail + head, fieldsByVariant.get((int) (time % VARIANTS))) + tail;
    Call call =
        run.gateways().once(run.gateways().next(), client -> client.write(DATABASE, body)).call();
    if (call.succeeded()) {
      stored.incrementAndGet();
      unchecked.add(time);
    } else if (call.status() != 503 && call.status() != Call.NO_REPLY) {
      run.recorder().report(Promise.RECOVERY, "a batch was refused for good: " + call.describe());
    }
  }

  /** The middle of each device's line. Its first field names the variant. */
  private static List<String> lines(int variant) {
    var random = new SplittableRandom(variant);
    return IntStream.range(0, DEVICES)
        .mapToObj(device ->
            IntStream.range(1, FIELDS)
                .mapToObj(field -> ",f" + field + "=" + random.nextInt(10_000) / 10.0)
                .collect(Collectors.joining("", ",device=d" + device + " f0=" + variant, "")))
        .toList();
  }
}
