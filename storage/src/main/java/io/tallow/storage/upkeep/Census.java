package io.tallow.storage.upkeep;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.model.ColumnRole;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.RegionRequest.RegionLoad;
import io.tallow.wire.StorageRequest.Measure;
import io.tallow.wire.StorageRequest.RegionState;
import io.tallow.wire.StorageRequest.Size;
import io.tallow.wire.StorageRequest.Sizes;
import io.tallow.wire.Token;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Measures regions. Counting series takes a scan, so a count is kept until its region changes, and
 * a request that runs out of time leaves the rest to the next one.
 */
public final class Census {
  private static final Duration LIMIT = Duration.ofMillis(1500);

  /** Any write, flush, correction, expiry or schema change alters one of these. */
  private record Contents(long writtenBytes, @Nullable ObjectName manifest, long version) {}

  private record Count(long series, Contents of, long atNanos) {}

  private final Services services;
  private final Regions regions;
  private final Map<Region, Count> counts = new HashMap<>();
  private final Set<Region> counting = new HashSet<>();

  public Census(Services services, Regions regions) {
    this.services = services;
    this.regions = regions;
  }

  public CompletableFuture<Sizes> measure(Measure request) {
    counts.keySet().removeIf(region -> !isServing(region));
    List<Region> wanted =
        regions.all().stream()
            .filter(Census::isServing)
            .filter(region ->
                request.databaseId() == Token.ALL_DATABASES
                    || request.databaseId() == region.schema().databaseId())
            .sorted(
                Comparator.comparing(
                    counts::get, Comparator.nullsFirst(Comparator.comparingLong(Count::atNanos))))
            .toList();
    var ended = new CompletableFuture<Boolean>();
    Loop.Timer timer = services.loop().schedule(LIMIT, () -> ended.complete(false));
    countInTurn(wanted.iterator(), request.tenant(), ended);
    return ended.thenApply(_ -> {
      timer.cancel();
      return new Sizes(wanted.stream().filter(Census::isServing).map(this::sizeOf).toList());
    });
  }

  private void countInTurn(
      Iterator<Region> waiting, String tenant, CompletableFuture<Boolean> ended) {
    while (!ended.isDone() && waiting.hasNext()) {
      Region region = waiting.next();
      if (isServing(region) && !isCounted(region) && counting.add(region)) {
        count(region, tenant)
            .whenComplete((_, _) -> {
              counting.remove(region);
              countInTurn(waiting, tenant, ended);
            });
        return;
      }
    }
    ended.complete(true);
  }

  private CompletableFuture<?> count(Region region, String tenant) {
    Loop loop = services.loop();
    Contents contents = contentsOf(region);
    ScanPlan plan = seriesOf(region.schema());
    RegionStore.Snapshot snapshot = region.store().pin();
    var job = new Job(loop, tenant, 0, services.engine().scanMemory());
    Executor workers = services.workers().of(job);
    return completedFuture(plan)
        .thenComposeAsync(
            _ -> services.engine().scan(plan, List.of(snapshot), workers, job.memory()), workers)
        .whenCompleteAsync(
            (found, _) -> {
              snapshot.close();
              job.close();
              if (found instanceof ScanResult.Partial groups) {
                counts.put(region, new Count(groups.size(), contents, loop.nanoTime()));
              }
            },
            loop);
  }

  /** The latest time of each series, which the engine finds without reading its history. */
  private ScanPlan seriesOf(TableSchema schema) {
    List<Expression> tags =
        schema.columns().stream()
            .filter(column -> column.role() == ColumnRole.TAG)
            .<Expression>map(column -> new Expression.Column(column.id(), ValueType.TEXT))
            .toList();
    // Without any key there would be one group, also in a region without rows.
    List<Expression> keys = tags.isEmpty() ? List.of(Expression.Constant.TRUE) : tags;
    var time = new Expression.Column(schema.timeColumn().id(), ValueType.TIMESTAMP);
    var groups =
        new ScanPlan.Groups(
            keys, List.of(new Aggregate(Aggregate.Function.MAX, time, null)), Integer.MAX_VALUE);
    long oldest = schema.oldestLiveTime(services.clock().agreedNanos());
    return ScanPlan.of(schema, oldest, Long.MAX_VALUE, List.of(), null, null, groups);
  }

  private boolean isCounted(Region region) {
    Count count = counts.get(region);
    return count != null && count.of().equals(contentsOf(region));
  }

  private Size sizeOf(Region region) {
    RegionLoad load = region.load();
    Count count = counts.get(region);
    return new Size(
        load.regionId(),
        load.epoch(),
        load.storedBytes(),
        region.tail().unflushedBytes(),
        count == null ? null : count.series());
  }

  private static Contents contentsOf(Region region) {
    RegionLoad load = region.load();
    return new Contents(load.writtenBytes(), region.folder().manifest(), region.schema().version());
  }

  private static boolean isServing(Region region) {
    return region.state() == RegionState.SERVING;
  }
}
