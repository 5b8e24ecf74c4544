package io.tallow.engine;

import io.tallow.engine.object.CacheRoom;
import io.tallow.engine.object.Manifest;
import io.tallow.engine.scan.Allotment;
import io.tallow.engine.scan.RegionView;
import io.tallow.engine.scan.Scanner;
import io.tallow.model.KeyRange;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.model.memory.Room;
import io.tallow.model.scan.Correction;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.model.scan.ScanStatistics;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Drives one region as a storage node does, deleting every object that it calls dead. */
final class TestRegion {
  final MemoryFolder folder;
  final ColumnarEngine engine;
  RegionStore store;
  RegionStore.StoredTotals storedTotals = RegionStore.StoredTotals.ROLLUP_AND_PRIMER;

  /** Unless it is 0, every scan passes a sieve of this size, as if it had been short of memory. */
  long sieveBytes;

  /** Unless it is null, scans leave their sequels here. Their snapshots must then stay open. */
  List<Engine.Sequel> sequels;

  private final List<byte[]> log = new ArrayList<>();
  private final ColumnarEngine.Resources resources;
  private final Scanner scanner;
  private ObjectName manifest;

  TestRegion(Executor workers, long cacheBytes, int objectBytes) {
    this(workers, cacheBytes, objectBytes, () -> 0);
  }

  TestRegion(Executor workers, long cacheBytes, int objectBytes, LongSupplier clock) {
    this(workers, cacheBytes, objectBytes, clock, Math.max(64 << 20, cacheBytes / 2));
  }

  TestRegion(
      Executor workers, long cacheBytes, int objectBytes, LongSupplier clock, long rewriteBytes) {
    this(
        workers,
        objectBytes,
        clock,
        new EngineMemory(
            Long.MAX_VALUE,
            cacheBytes / 4,
            cacheBytes / 16,
            cacheBytes,
            cacheBytes / 3,
            cacheBytes / 8,
            Math.max(64 << 20, cacheBytes),
            rewriteBytes));
  }

  TestRegion(Executor workers, int objectBytes, LongSupplier clock, EngineMemory limits) {
    folder = new MemoryFolder(workers);
    resources = ColumnarEngine.Resources.of(workers, limits, clock, objectBytes);
    engine = new ColumnarEngine(resources, 3);
    scanner = new Scanner(3, new CacheRoom(), 16 << 20);
    store = engine.open(KeyRange.ALL, null, folder).join();
  }

  TestRegion() {
    this(Runnable::run, 256 << 20, 8 << 20);
  }

  void apply(byte[] batch) {
    log.add(batch);
    store.apply(batch);
  }

  void flush(TableSchema schema, long now) {
    flush(schema, now, () -> {});
  }

  void flush(TableSchema schema, long now, Runnable meanwhile) {
    int flushed = log.size();
    run(store.flush(schema, now, storedTotals), meanwhile);
    log.subList(0, flushed).clear();
  }

  /** Lets something happen between the start of a flush and its first step. */
  void flushAfter(TableSchema schema, long now, Runnable first) {
    int flushed = log.size();
    RegionStore.Rewrite flush = store.flush(schema, now, storedTotals);
    first.run();
    run(flush, () -> {});
    log.subList(0, flushed).clear();
  }

  boolean compact(TableSchema schema, long now, boolean full) {
    RegionStore.Rewrite compaction = store.compact(schema, now, full);
    if (compaction != null) {
      run(compaction, () -> {});
    }
    return compaction != null;
  }

  boolean rollUp(TableSchema schema, long now, boolean full) {
    RegionStore.Rewrite step =
        store.rollUp(
            new RegionStore.Upkeep(schema, schema, now, full, Runnable::run),
            schema.oldestLiveTime(now));
    if (step != null) {
      run(step, () -> {});
    }
    return step != null;
  }

  void run(RegionStore.Rewrite rewrite, Runnable meanwhile) {
    CompletableFuture<ObjectName> written = rewrite.write();
    meanwhile.run();
    manifest = written.join();
    rewrite.install();
    collectGarbage();
  }

  /** Stages a correction of the flushed rows, and returns how many it changes. */
  long prepare(long id, Correction correction, TableSchema schema, long now, Runnable meanwhile) {
    var request =
        new RegionStore.Request(
            id,
            correction,
            null,
            schema,
            now,
            schema.oldestLiveTime(now),
            resources.workers(),
            () -> engine.scanMemory().open(""));
    try (RegionStore.Preparation preparation = store.prepare(request)) {
      meanwhile.run();
      while (!preparation.isComplete()) {
        preparation.advance().join();
        Optional.ofNullable(preparation.stage()).ifPresent(piece -> run(piece, () -> {}));
      }
      return preparation.rows();
    }
  }

  void settle(long id, boolean takesEffect, long now) {
    Optional.ofNullable(store.settle(id, takesEffect, now))
        .ifPresent(rewrite -> run(rewrite, () -> {}));
  }

  long correct(Correction correction, TableSchema schema, long now) {
    flush(schema, now);
    long rows = prepare(1, correction, schema, now, () -> {});
    settle(1, true, now);
    return rows;
  }

  void collectGarbage() {
    folder.objects.keySet().retainAll(store.retainedObjects());
  }

  /** Opens its flushed rows on a node with other memory. */
  TestRegion movedTo(int objectBytes, EngineMemory limits) {
    var other = new TestRegion(resources.workers(), objectBytes, resources.nanoClock(), limits);
    other.folder.takeOver(folder);
    other.manifest = manifest;
    other.reopen(KeyRange.ALL);
    return other;
  }

  HeirStore openAsHeir(Room room) {
    HeirStore heir = engine.openAsHeir(KeyRange.ALL, manifest, folder, room).join();
    heir.prime(Runnable::run).join();
    return heir;
  }

  void reopen(KeyRange range) {
    store.close();
    store = engine.open(range, manifest, folder).join();
    store.prime(Runnable::run).join();
    log.forEach(store::apply);
  }

  /** Returns the whole answer, over as many pages as it takes. */
  List<List<Object>> query(ScanPlan plan) {
    try (RegionStore.Snapshot snapshot = store.pin()) {
      return query(plan, snapshot);
    }
  }

  List<List<Object>> query(ScanPlan plan, RegionStore.Snapshot snapshot) {
    List<List<Object>> rows = new ArrayList<>();
    Deque<ScanPlan> left = new ArrayDeque<>(List.of(plan));
    while (!left.isEmpty()) {
      ScanResult result = scan(left.pop(), snapshot);
      ScanResult.Page page = ScanResults.finish(plan, List.of(result));
      rows.addAll(rowsOf(page));
      page.unfinished().reversed().forEach(resume -> left.push(plan.resuming(resume)));
    }
    return rows;
  }

  ScanResult scan(ScanPlan plan, RegionStore.Snapshot snapshot) {
    if (sequels != null) {
      try (Reservation memory = engine.scanMemory().open("")) {
        return engine
            .scan(plan, List.of(snapshot), resources.workers(), memory, sequels::add)
            .join();
      }
    } else if (sieveBytes == 0) {
      return engine.scan(plan, List.of(snapshot)).join();
    }
    try (Reservation memory = engine.scanMemory().open("")) {
      RegionView view = ((ViewedSnapshot) snapshot).viewFor(memory);
      Allotment allotment = resources.allot(resources.workers(), memory).withSieve(sieveBytes);
      return scanner.scan(plan, List.of(view), allotment).join();
    }
  }

  Manifest manifest() {
    try (RegionStore.Snapshot snapshot = store.pin();
        Reservation memory = engine.scanMemory().open("")) {
      return ((ViewedSnapshot) snapshot).viewFor(memory).manifest();
    }
  }

  long bytesOfMinutes() {
    return resources.minutes().heapBytes();
  }

  long rowsRead(ScanPlan plan) {
    return statistics(plan).rows();
  }

  ScanStatistics statistics(ScanPlan plan) {
    try (RegionStore.Snapshot snapshot = store.pin()) {
      return engine.scan(plan, List.of(snapshot)).join().statistics();
    }
  }

  static List<List<Object>> rowsOf(ScanResult.Page page) {
    return IntStream.range(0, page.size()).mapToObj(row -> rowOf(page, row)).toList();
  }

  private static List<Object> rowOf(ScanResult.Page page, int row) {
    List<Object> values = new ArrayList<>();
    for (Vector column : page.columns()) {
      values.add(
          switch (column) {
            case Vector any when any.isNull(row) -> null;
            case Vector.Longs longs -> Long.valueOf(longs.values()[row]);
            case Vector.Doubles doubles -> Double.valueOf(doubles.values()[row]);
            case Vector.Texts texts -> texts.get(row);
          });
    }
    return values;
  }
}
