package io.tallow.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.RegionObjects;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.scan.ScanPlan;
import io.tallow.wire.CoordinatorRequest.CheckVersions;
import io.tallow.wire.CoordinatorRequest.TableVersion;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.DiskRequest.Extent;
import io.tallow.wire.LogSpan;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest.HedgedScan;
import io.tallow.wire.StorageRequest.Outcome;
import io.tallow.wire.StorageRequest.Scanned;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers a scan for a silent owner (S17). The specs were read after the scan began. A quorum of
 * the open segment is then measured, and the heir answers only if the region has no record beyond
 * what the writer has told those replicas to be acknowledged. The version is checked after that.
 */
final class HedgedScans {
  private static final Duration LIMIT = Duration.ofSeconds(1);
  private static final int PAGE_BYTES = 2 << 20;

  private final Services services;

  HedgedScans(Services services) {
    this.services = services;
  }

  CompletableFuture<Scanned> scan(HedgedScan request) {
    List<RegionStore> stores = new ArrayList<>();
    Segment open = request.specs().getFirst().replay().getLast().segments().getLast();
    long now = services.clock().wallNanosOrOwn();
    return measure(open)
        .thenCompose(log ->
            CompletableFuture.allOf(
                Stream.concat(
                        request.specs().stream().map(spec -> rebuild(spec, log, stores)),
                        Stream.of(checkVersion(request)))
                    .toArray(CompletableFuture<?>[]::new)))
        .thenCompose(_ -> read(request, stores, now))
        .exceptionally(_ -> new Scanned(Outcome.NOT_SERVING, null))
        .whenComplete((_, _) -> stores.forEach(RegionStore::close));
  }

  private CompletableFuture<Extent> measure(Segment open) {
    CompletableFuture<Extent> measured = new CompletableFuture<>();
    List<Extent> heard = new ArrayList<>(List.of(new Extent(open.firstEntry(), open.firstEntry())));
    for (NodeIdentity replica : open.replicas()) {
      services
          .network()
          .call(
              replica.address(), new DiskRequest.MeasureLog(open.lease(), replica.bootId()), LIMIT)
          .thenAccept(extent -> {
            heard.add(extent);
            if (heard.size() - 1 > open.replicas().size() / 2) {
              measured.complete(
                  new Extent(
                      heard.stream().mapToLong(Extent::endEntry).max().orElseThrow(),
                      heard.stream().mapToLong(Extent::acknowledgedEnd).max().orElseThrow()));
            }
          });
    }
    services.loop().schedule(LIMIT, () -> measured.completeExceptionally(unsure()));
    return measured;
  }

  private CompletableFuture<?> checkVersion(HedgedScan request) {
    TableSchema schema = request.specs().getFirst().schema();
    long version = request.scan().targets().getFirst().version();
    return services
        .coordinator()
        .call(new CheckVersions(List.of(new TableVersion(schema.id(), version))), LIMIT)
        .thenAccept(
            versions -> require(schema.version() == version && !versions.unchanged().isEmpty()));
  }

  private CompletableFuture<?> rebuild(RegionSpec spec, Extent log, List<RegionStore> stores) {
    List<LogSpan> spans = new ArrayList<>(spec.replay());
    LogSpan own = spans.removeLast();
    long sure = Math.max(own.firstEntry(), Math.min(log.acknowledgedEnd(), log.endEntry()));
    spans.add(new LogSpan(own.epoch(), own.firstEntry(), sure, own.segments()));
    var doubtful = new LogSpan(own.epoch(), sure, Math.max(sure, log.endEntry()), own.segments());
    CompletableFuture<RegionStore> store =
        forEachBatch(spec, doubtful, _ -> require(false))
            .thenCompose(_ ->
                services
                    .loop()
                    .adopt(services.engine().open(spec.range(), spec.manifest(), objectsOf(spec))));
    CompletableFuture<?> replayed = store.thenAccept(stores::add);
    for (LogSpan span : spans) {
      replayed = replayed.thenCompose(_ -> forEachBatch(spec, span, store.join()::apply));
    }
    return replayed;
  }

  private CompletableFuture<Boolean> forEachBatch(
      RegionSpec spec, @Nullable LogSpan span, Consumer<byte[]> action) {
    if (span == null || span.firstEntry() >= span.endEntry()) {
      return completedFuture(true);
    }
    return services
        .inheritances()
        .peek(spec.regionId(), span, PAGE_BYTES)
        .thenCompose(page -> {
          page.payloads().forEach(action);
          return forEachBatch(spec, page.rest(), action);
        });
  }

  private RegionObjects objectsOf(RegionSpec spec) {
    return new RegionObjects() {
      @Override
      public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
        return completedFuture(new ObjectPart(name, offset, length))
            .thenComposeAsync(
                part -> {
                  byte[] held = services.inheritances().peek(spec.regionId(), part);
                  return held != null
                      ? completedFuture(held)
                      : services
                          .objects()
                          .get(spec.placement(), spec.regionId(), name, offset, length);
                },
                services.loop());
      }

      @Override
      public CompletableFuture<ObjectName> write(byte[] bytes) {
        throw new UnsupportedOperationException();
      }
    };
  }

  private CompletableFuture<Scanned> read(HedgedScan request, List<RegionStore> stores, long now) {
    ScanPlan plan =
        request.scan().plan().notBefore(request.specs().getFirst().schema().oldestLiveTime(now));
    List<RegionStore.Snapshot> snapshots = stores.stream().map(RegionStore::pin).toList();
    return services
        .loop()
        .adopt(services.engine().scan(plan, snapshots))
        .whenComplete((_, _) -> snapshots.forEach(RegionStore.Snapshot::close))
        .thenApply(result -> new Scanned(Outcome.DONE, result));
  }

  private static void require(boolean certain) {
    if (!certain) {
      throw unsure();
    }
  }

  private static TallowException unsure() {
    return new TallowException(ErrorCode.UNAVAILABLE, "the heir cannot be sure of its answer");
  }
}
