package io.tallow.storage;

import io.tallow.disk.LogRecord;
import io.tallow.disk.LogWriter;
import io.tallow.disk.ObjectStore;
import io.tallow.disk.SharedLog;
import io.tallow.engine.ColumnarEngine;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchWriter;
import io.tallow.model.batch.RowBuilder;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.storage.config.HeapShare;
import io.tallow.storage.config.StorageConfig;
import io.tallow.wire.Address;
import io.tallow.wire.Caller;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.CoordinatorRequest.CommitManifest;
import io.tallow.wire.Done;
import io.tallow.wire.LogPressure;
import io.tallow.wire.LogSpan;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.OpenLog;
import io.tallow.wire.Placement;
import io.tallow.wire.Probe;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Request;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.RegionStatus;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One real storage node, whose log, objects and coordinator a test controls. */
final class Bench implements SharedLog, LogWriter, ObjectStore {
  static final long BOOT_ID = 1;
  static final long REGION = 7;
  private static final long TABLE = 2;
  private static final Placement PLACEMENT = new Placement(1, List.of());

  final World world = new World(1);
  final List<Request<?>> asked = new ArrayList<>();
  final Map<ObjectName, byte[]> objects = new TreeMap<>();
  CompletableFuture<Done> disksAnswer = CompletableFuture.completedFuture(Done.DONE);
  CompletableFuture<Done> objectsAreStored = CompletableFuture.completedFuture(Done.DONE);
  int roomForObjects = Integer.MAX_VALUE;
  Predicate<CommitManifest> acceptsCommit = _ -> true;
  boolean neverAccepted;
  CompletableFuture<Done> coordinatorAnswers = CompletableFuture.completedFuture(Done.DONE);
  long currentVersion = 1;
  long commandedVersion = 1;
  long lease;
  long ttlNanos;
  boolean vouched;
  List<ScanPlan.TagFilter> tagFilters = List.of();
  LogPressure pressure = LogPressure.NONE;
  List<LogSpan> replay = List.of();

  /** What a replay reads: one payload for each entry. */
  final List<byte[]> earlierLog = new ArrayList<>();

  long mostUnflushedBytes;
  int logReads;
  boolean permitsRewrites = true;

  final CoordinatorClient coordinator;
  final ColumnarEngine engine;
  private final StorageNode storage;

  private static final long HEAP = 512 << 20;

  private final Address node = world.machine("storage").address();
  private final Network caller;
  private CompletableFuture<Done> ended;
  long entries;

  Bench(long unflushedLimit) {
    this(unflushedLimit, _ -> {});
  }

  Bench(long unflushedLimit, Consumer<World> beforeBoot) {
    beforeBoot.accept(world);
    caller = world.machine("coordinator").boot().network();
    caller.serve(request -> {
      Object answer = answer(request);
      return coordinatorAnswers.thenApply(_ -> answer);
    });
    Environment environment = world.machine("storage").boot();
    Loop loop = environment.loop();
    coordinator =
        new CoordinatorClient(
            loop, environment.network(), List.of(world.machine("coordinator").address()));
    engine = new ColumnarEngine(loop.workers(), 1, HeapShare.ofEngine(HEAP), loop::nanoTime);
    storage =
        new StorageNode(
            environment,
            new StorageConfig(
                new NodeIdentity("storage", Role.STORAGE, "host", node, BOOT_ID),
                HEAP,
                unflushedLimit,
                StorageConfig.DEFAULT_FLUSH_AGE,
                32 << 20,
                2,
                10_000),
            coordinator,
            this,
            this,
            engine,
            new SharedWorkers(loop, 1));
    storage.start();
    world.runFor(Duration.ofMillis(100));
  }

  double metric(String name) {
    return storage.metrics().stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElseThrow()
        .value();
  }

  private Object answer(Request<?> request) {
    asked.add(request);
    return switch (request) {
      case CoordinatorRequest.AcquireLease _ -> new CoordinatorRequest.Lease(++lease, 1, false);
      case CommitManifest commit ->
          new CoordinatorRequest.Committed(acceptsCommit.test(commit), PLACEMENT, neverAccepted);
      case CoordinatorRequest.BeginRewrite _ -> new CoordinatorRequest.Permit(permitsRewrites);
      case CoordinatorRequest.CheckVersions _ ->
          new CoordinatorRequest.Versions(List.of(), List.of(schema(currentVersion)));
      default -> Done.DONE;
    };
  }

  static TableSchema schema(long version) {
    return schema(version, 0);
  }

  private static TableSchema schema(long version, long ttlNanos) {
    List<Column> columns =
        List.of(
            new Column(0, "time", ColumnType.TIMESTAMP, ColumnRole.TIME),
            new Column(1, "power", ColumnType.BIGINT, ColumnRole.FIELD));
    return new TableSchema(
        TABLE,
        1,
        "turbines",
        version,
        version,
        columns,
        TableSchema.NO_TAG,
        2,
        ttlNanos,
        Long.MIN_VALUE);
  }

  <R> CompletableFuture<R> send(Request<R> request) {
    return caller.call(node, request, Duration.ofSeconds(30));
  }

  CompletableFuture<RegionStatus> command(long index, RegionSpec.Goal goal, RegionSpec.Mark mark) {
    RegionSpec spec =
        new RegionSpec(
            REGION,
            1,
            index,
            goal,
            KeyRange.ALL,
            schema(commandedVersion, ttlNanos),
            mark,
            PLACEMENT,
            null,
            replay,
            null);
    return send(new StorageRequest.ApplyRegions(lease, List.of(spec), List.of(), List.of()))
        .thenApply(applied -> applied.regions().getFirst());
  }

  RegionStatus serve(long index) {
    return world.await(command(index, RegionSpec.Goal.SERVE, RegionSpec.Mark.NONE));
  }

  void closeRegion(long index) {
    world.await(
        send(
            new StorageRequest.ApplyRegions(
                lease, List.of(), List.of(new StorageRequest.Closure(REGION, index)), List.of())));
  }

  CompletableFuture<Outcome> write(long epoch, long version) {
    var call = sendWrite(epoch, version);
    return Network.passCancel(call.thenApply(written -> written.outcomes().getFirst()), call);
  }

  CompletableFuture<StorageRequest.Written> sendWrite(long epoch, long version) {
    RowBuilder row = new RowBuilder();
    row.integerField(1, entries);
    RowBatchWriter rows = new RowBatchWriter(TableSchema.NO_TAG, 64);
    rows.append(row, world.wallNanos());
    StorageRequest.Target target = new StorageRequest.Target(REGION, epoch, TABLE, version);
    return send(
        new StorageRequest.Write(List.of(new StorageRequest.Batch(target, rows.toBytes()))));
  }

  CompletableFuture<Outcome> scan(long version) {
    return countRows(version).thenApply(StorageRequest.Scanned::outcome);
  }

  CompletableFuture<StorageRequest.Scanned> countRows(long version) {
    ScanPlan.Output count =
        new ScanPlan.Groups(
            List.of(), List.of(new Aggregate(Aggregate.Function.COUNT, null, null)), 1);
    ScanPlan plan =
        ScanPlan.of(schema(version), 0, Long.MAX_VALUE - 1, tagFilters, null, null, count);
    return send(new StorageRequest.Scan(targets(version), plan, Caller.NONE, vouched));
  }

  /** Tells the node the time, as the leader's probes do. */
  void confirmTime() {
    confirmTime(Duration.ZERO);
  }

  void confirmTime(Duration ahead) {
    Address leader = world.machine("coordinator").address();
    world.await(send(new Probe(leader, 0, lease, 1, world.wallNanos() + ahead.toNanos())));
  }

  Outcome flush() {
    return world.await(send(new StorageRequest.Flush(targets(1), false)));
  }

  private static List<StorageRequest.Target> targets(long version) {
    return List.of(new StorageRequest.Target(REGION, 1, TABLE, version));
  }

  <T> List<T> asked(Class<T> type) {
    return asked.stream().filter(type::isInstance).map(type::cast).toList();
  }

  @Override
  public LogWriter openWriter(long lease) {
    ended = new CompletableFuture<>();
    return this;
  }

  @Override
  public CompletableFuture<Entries> readAll(List<Segment> segments, long first, long end) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CompletableFuture<Page> read(long regionId, LogSpan span, int bytes) {
    mostUnflushedBytes = Math.max(mostUnflushedBytes, engine.unflushedBytes());
    logReads++;
    long entry = span.firstEntry();
    return CompletableFuture.completedFuture(
        entry < earlierLog.size()
            ? new Page(
                List.of(earlierLog.get((int) entry)), new long[] {entry}, span.from(entry + 1))
            : new Page(List.of(), new long[0], null));
  }

  @Override
  public CompletableFuture<Long> append(List<LogRecord> records, long holdNanos) {
    long entry = entries++;
    return disksAnswer.thenApply(_ -> entry);
  }

  @Override
  public OpenLog openLog() {
    return null;
  }

  @Override
  public CompletableFuture<Done> confirmOpen() {
    return disksAnswer;
  }

  @Override
  public long pendingBytes() {
    return 0;
  }

  @Override
  public boolean lacksRoom() {
    return false;
  }

  @Override
  public LogPressure pressure() {
    return pressure;
  }

  @Override
  public void learn(List<Segment> committed) {}

  @Override
  public List<Segment> segments() {
    return List.of();
  }

  @Override
  public boolean isReplicated() {
    return true;
  }

  @Override
  public boolean reachesDisks() {
    return true;
  }

  @Override
  public CompletableFuture<Done> ended() {
    return ended;
  }

  @Override
  public void close() {
    ended.complete(Done.DONE);
    disksAnswer.completeExceptionally(new TallowException(ErrorCode.UNAVAILABLE, "fenced"));
  }

  @Override
  public CompletableFuture<Done> put(
      Placement placement, long regionId, ObjectName name, byte[] bytes) {
    if (objects.size() >= roomForObjects) {
      return CompletableFuture.failedFuture(
          new TallowException(ErrorCode.UNAVAILABLE, "the disk is full"));
    }
    objects.put(name, bytes);
    return objectsAreStored.copy();
  }

  @Override
  public CompletableFuture<byte[]> get(
      Placement placement, long regionId, ObjectName name, int offset, int length) {
    byte[] bytes = objects.get(name);
    return CompletableFuture.completedFuture(
        Arrays.copyOfRange(bytes, offset, length < 0 ? bytes.length : offset + length));
  }

  @Override
  public CompletableFuture<Done> retain(
      Placement placement, long regionId, List<ObjectName> live, ObjectName bound) {
    objects.keySet().removeIf(name -> name.compareTo(bound) < 0 && !live.contains(name));
    return CompletableFuture.completedFuture(Done.DONE);
  }

  @Override
  public CompletableFuture<Done> link(
      Placement placement, long parentId, long childId, List<ObjectName> names) {
    throw new UnsupportedOperationException();
  }
}
