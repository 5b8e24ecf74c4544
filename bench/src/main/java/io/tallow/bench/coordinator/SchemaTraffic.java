package io.tallow.bench.coordinator;

import io.tallow.bench.load.WrongAnswerException;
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
  /** The size of a table. */
  record Shape(int regions, int fields) {}

  /** Of the tables that come and go. */
  private static final Shape BRIEF = new Shape(8, 30);

  private static final int TABLES_A_DATABASE = 12;
  private static final int CREATES_AT_ONCE = 8;

  private final Coordinators coordinators;
  private final int tables;
  private final Shape shape;
  private final ScheduledExecutorService clock = Executors.newSingleThreadScheduledExecutor();
  private final Recorder latencyMicros = new Recorder(3);
  private final AtomicInteger keys = new AtomicInteger();
  private final AtomicInteger unanswered = new AtomicInteger();
  private final Set<String> acknowledgedColumns = ConcurrentHashMap.newKeySet();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private long sent;

  SchemaTraffic(Coordinators coordinators, int regions, Shape shape) {
    this.coordinators = coordinators;
    this.shape = shape;
    tables = Math.ceilDiv(regions, shape.regions());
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
      send(create(databaseOf(table), "table" + table, shape))
          .whenComplete((_, _) -> room.release());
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
    return alter(table, new AlterAction.AddColumn(field(column), false))
        .thenRun(() -> acknowledgedColumns.add(column));
  }

  private CompletableFuture<?> alter(int table, AlterAction action) {
    return send(
        new SchemaChange.AlterTable(databaseOf(table), "table" + table, List.of(action), false));
  }

  /** Whether no more changes are under way than are sent in a quarter of a second. */
  boolean hasNoBacklog(int changesAMinute) {
    return unanswered.get() <= Math.ceilDiv(changesAMinute, 240);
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
          case 1 -> send(create(databaseOf(0), "brief" + round, BRIEF));
          case 2 -> send(new SchemaChange.DropTable(databaseOf(0), "brief" + (round - 20), true));
          case 3 -> alter(table, new AlterAction.SetTtl(TimeUnit.DAYS.toNanos(1 + round)));
          case 4, 5, 6 ->
              alter(
                  table,
                  new AlterAction.DropColumn(
                      "signal" + random.nextInt(shape.fields()), true, false));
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

  private static SchemaChange create(String database, String table, Shape shape) {
    List<ColumnDefinition> columns = new ArrayList<>();
    columns.add(new ColumnDefinition("time", ColumnType.TIMESTAMP, ColumnRole.TIME));
    columns.add(new ColumnDefinition("farm", ColumnType.TEXT, ColumnRole.TAG));
    IntStream.range(0, shape.fields()).forEach(i -> columns.add(field("signal" + i)));
    return new SchemaChange.CreateTable(
        database, table, columns, "farm", shape.regions(), 0, false);
  }

  private static ColumnDefinition field(String name) {
    return new ColumnDefinition(name, ColumnType.DOUBLE, ColumnRole.FIELD);
  }

  private static String databaseOf(int table) {
    return "tenant" + table / TABLES_A_DATABASE;
  }
}
