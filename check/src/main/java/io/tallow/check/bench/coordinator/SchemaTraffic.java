package io.tallow.check.bench.coordinator;

import io.tallow.check.bench.load.WrongAnswerException;
import io.tallow.client.Pause;
import io.tallow.model.AlterAction;
import io.tallow.model.ColumnDefinition;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.Database;
import io.tallow.model.SchemaChange;
import io.tallow.wire.CoordinatorRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Makes the tables, and then changes them in an open loop, noting what was acknowledged. */
final class SchemaTraffic implements AutoCloseable {
  private static final int REGIONS_A_TABLE = 8;
  private static final int TABLES_A_DATABASE = 20;
  private static final int FIELDS = 30;
  private static final int CREATES_AT_ONCE = 64;

  private final Coordinators coordinators;
  private final int tables;
  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private final Recorder latencyMicros = new Recorder(3);
  private final AtomicInteger keys = new AtomicInteger();
  private final AtomicInteger unanswered = new AtomicInteger();
  private final Set<String> acknowledgedColumns = ConcurrentHashMap.newKeySet();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long sent;

  SchemaTraffic(Coordinators coordinators, int regions) {
    this.coordinators = coordinators;
    tables = Math.ceilDiv(regions, REGIONS_A_TABLE);
  }

  void createTables() {
    IntStream.range(0, Math.ceilDiv(tables, TABLES_A_DATABASE))
        .mapToObj(i -> databaseOf(i * TABLES_A_DATABASE))
        .map(name -> send(new SchemaChange.CreateDatabase(name, Database.Options.DEFAULT, false)))
        .toList()
        .forEach(CompletableFuture::join);
    Semaphore room = new Semaphore(CREATES_AT_ONCE);
    for (int table = 0; table < tables; table++) {
      room.acquireUninterruptibly();
      send(create(databaseOf(table), "table" + table)).whenComplete((_, _) -> room.release());
    }
    room.acquireUninterruptibly(CREATES_AT_ONCE);
  }

  void start(int changesAMinute) {
    long gap = TimeUnit.MINUTES.toNanos(1) / changesAMinute;
    long start = System.nanoTime();
    clock.scheduleAtFixedRate(() -> change(start + gap * sent++), 0, gap, TimeUnit.NANOSECONDS);
  }

  /** The latencies since the last call, from each change's intended send time. */
  Histogram takeLatencies() {
    return latencyMicros.getIntervalHistogram();
  }

  /** Adds a column to a table, and completes once that is acknowledged. */
  CompletableFuture<?> addColumn(int table) {
    String column = "added" + keys.incrementAndGet();
    List<AlterAction> actions = List.of(new AlterAction.AddColumn(field(column), false));
    return send(new SchemaChange.AlterTable(databaseOf(table), "table" + table, actions, false))
        .thenRun(() -> acknowledgedColumns.add(column));
  }

  /** Stops, and waits for the changes that are still under way. */
  void finish() throws IOException {
    clock.close();
    Pause.until("the last schema changes", Duration.ofMinutes(2), () -> unanswered.get() == 0);
    if (!failures.isEmpty()) {
      throw new WrongAnswerException(
          failures.size() + " schema changes failed: " + failures.peek());
    }
  }

  Set<String> acknowledgedColumns() {
    return acknowledgedColumns;
  }

  @Override
  public void close() {
    clock.shutdownNow();
  }

  /** One in ten makes a table and one drops it again, so that the region count stays level. */
  private void change(long intendedAt) {
    int table = random.nextInt(tables);
    long round = sent / 10;
    CompletableFuture<?> answer =
        switch ((int) (sent % 10)) {
          case 1 -> send(create(databaseOf(0), "brief" + round));
          case 2 -> send(new SchemaChange.DropTable(databaseOf(0), "brief" + (round - 20), true));
          case 3 -> send(new SchemaChange.TruncateTable(databaseOf(table), "table" + table));
          default -> addColumn(table);
        };
    answer.thenRun(
        () -> latencyMicros.recordValue(Math.max(0, System.nanoTime() - intendedAt) / 1000));
  }

  private CompletableFuture<?> send(SchemaChange change) {
    unanswered.incrementAndGet();
    return coordinators
        .ask(new CoordinatorRequest.ChangeSchema(change, "change " + keys.incrementAndGet()))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            failures.add(failure);
          }
          unanswered.decrementAndGet();
        });
  }

  private static SchemaChange create(String database, String table) {
    List<ColumnDefinition> columns = new ArrayList<>();
    columns.add(new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME));
    columns.add(new ColumnDefinition("farm", ColumnType.TEXT, ColumnRole.TAG));
    IntStream.range(0, FIELDS).forEach(i -> columns.add(field("signal" + i)));
    return new SchemaChange.CreateTable(
        database, table, columns, "farm", REGIONS_A_TABLE, 0, false);
  }

  private static ColumnDefinition field(String name) {
    return new ColumnDefinition(name, ColumnType.DOUBLE, ColumnRole.FIELD);
  }

  private static String databaseOf(int table) {
    return "tenant" + table / TABLES_A_DATABASE;
  }
}
