package io.tallow.storage.region;

import io.tallow.engine.object.RegionObjects;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.ObjectPart;
import io.tallow.model.TallowException;
import io.tallow.model.version.Feature;
import io.tallow.wire.Archived;
import io.tallow.wire.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's view of a region's objects: where they are, how they are named, which are garbage.
 */
public final class RegionFolder implements RegionObjects {
  private final Services services;
  private final long regionId;
  private final long epoch;
  private final Map<ObjectPart, byte[]> inherited;
  private final RemoteObjects remote;
  private Placement placement;
  private Placement rewritePlacement;
  private boolean rewriteFreesRoom;
  private volatile boolean takesSmallPages;
  private volatile boolean takesChunkSummaries;
  private @Nullable ObjectName manifest;
  private final Map<ObjectName, CompletableFuture<?>> puts = new TreeMap<>();
  private long nextSequence;
  private long firstOfRewrite;
  private long writtenBytes;

  /** The objects of rewrites whose commits were refused since the last accepted one. */
  private final List<ObjectName> inDoubt = new ArrayList<>();

  private @Nullable ObjectName garbageBound;
  private @Nullable List<ObjectName> retained;

  public RegionFolder(Services services, long regionId, long epoch, Placement placement) {
    this.services = services;
    inherited = services.inheritances().partsOf(regionId);
    remote = new RemoteObjects(services.loop(), services.remoteReads());
    this.regionId = regionId;
    this.epoch = epoch;
    this.placement = placement;
    this.rewritePlacement = placement;
  }

  public void learn(Placement newer) {
    if (newer.version() >= placement.version()) {
      placement = newer;
      abortOutdatedPuts();
    }
  }

  public Placement placement() {
    return placement;
  }

  public RemoteObjects remote() {
    return remote;
  }

  public long writtenBytes() {
    return writtenBytes;
  }

  /** Whether the latest rewrite was one that full disks take. */
  public boolean hasFreedRoom() {
    return rewriteFreesRoom;
  }

  public @Nullable ObjectName manifest() {
    return manifest;
  }

  /** Fixes the placement that all of a rewrite's objects go to, and returns its version (S14). */
  public long beginRewrite(boolean onlyFreesRoom) {
    rewriteFreesRoom = onlyFreesRoom;
    takesSmallPages = services.coordinator().isOn(Feature.SMALL_PAGES);
    takesChunkSummaries = services.coordinator().isOn(Feature.CHUNK_SUMMARIES);
    rewritePlacement = placement;
    firstOfRewrite = nextSequence;
    return placement.version();
  }

  /** Notes the committed manifest. No later one can add an object that is named by now. */
  public void committed(@Nullable ObjectName current) {
    manifest = current;
    garbageBound = current == null ? null : new ObjectName(epoch, nextSequence);
    retained = null;
    inDoubt.clear();
  }

  /**
   * A refusal proves nothing, since an earlier try of that commit may have been accepted and then
   * built on by the next owner.
   */
  public void refused() {
    LongStream.range(firstOfRewrite, nextSequence)
        .forEach(sequence -> inDoubt.add(new ObjectName(epoch, sequence)));
  }

  /** No commit of the rewrite was or can be accepted, so no manifest will list its objects. */
  public void failed() {
    garbageBound = new ObjectName(epoch, nextSequence);
    retained = null;
  }

  /** Deletes what neither a manifest nor a running scan may need. */
  public void collectGarbage(List<ObjectName> inUse) {
    remote.retain(inUse);
    List<ObjectName> live = Stream.concat(inUse.stream(), inDoubt.stream()).toList();
    if (garbageBound == null || live.equals(retained)) {
      return;
    }
    retained = live;
    services
        .objects()
        .retain(placement, regionId, live, garbageBound)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            retained = null;
          }
        });
  }

  @Override
  public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
    byte[] held = held(new ObjectPart(name, offset, length));
    return held != null
        ? CompletableFuture.completedFuture(held)
        : onLoop(() ->
            remote.has(name)
                ? remote.read(name, offset, length)
                : services.objects().get(placement, regionId, name, offset, length));
  }

  @Override
  public void openedWith(byte[] section) {
    remote.learn(Archived.Remote.ofSection(section));
  }

  @Override
  public boolean isRemote(ObjectName name) {
    return remote.has(name);
  }

  @Override
  public String describe(ObjectName name) {
    return remote.describe(name);
  }

  @Override
  public byte @Nullable [] held(ObjectPart part) {
    return inherited.get(part);
  }

  @Override
  public boolean takesSmallPages() {
    return takesSmallPages;
  }

  @Override
  public boolean takesChunkSummaries() {
    return takesChunkSummaries;
  }

  @Override
  public CompletableFuture<ObjectName> write(byte[] bytes) {
    return onLoop(() -> put(bytes));
  }

  private CompletableFuture<ObjectName> put(byte[] bytes) {
    ObjectName name = new ObjectName(epoch, nextSequence++);
    writtenBytes += bytes.length;
    CompletableFuture<?> stored =
        rewriteFreesRoom
            ? services.objects().putToFreeRoom(rewritePlacement, regionId, name, bytes)
            : services.objects().put(rewritePlacement, regionId, name, bytes);
    CompletableFuture<ObjectName> put = stored.thenApply(_ -> name);
    puts.put(name, put);
    put.whenComplete((_, _) -> puts.remove(name));
    abortOutdatedPuts();
    return put;
  }

  /** Their rewrite can no longer commit, and must not hold others up by waiting for dead disks. */
  private void abortOutdatedPuts() {
    if (placement.version() != rewritePlacement.version()) {
      for (CompletableFuture<?> put : List.copyOf(puts.values())) {
        put.completeExceptionally(
            new TallowException(ErrorCode.UNAVAILABLE, "the region has got other disks"));
      }
    }
  }

  private <T> CompletableFuture<T> onLoop(Supplier<CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(call, services.loop()).thenCompose(reply -> reply);
  }
}
