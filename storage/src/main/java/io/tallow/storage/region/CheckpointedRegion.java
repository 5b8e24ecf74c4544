package io.tallow.storage.region;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.disk.SharedLog;
import io.tallow.engine.RegionStore;
import io.tallow.engine.object.RegionObjects;
import io.tallow.engine.object.Section;
import io.tallow.model.ErrorCode;
import io.tallow.model.ObjectName;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.wire.Archived;
import io.tallow.wire.Done;
import io.tallow.wire.LeaderTime;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionCheckpoint;
import io.tallow.wire.RegionRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a region as a checkpoint has it (S26), and flushes it into new objects. Any storage node
 * can do that, since it only reads the disk nodes or an archive. The region's owner takes no part.
 */
public final class CheckpointedRegion implements RegionObjects {
  private static final int PAGE_BYTES = 1 << 20;

  /**
   * However short memory is, a flush of less than this share of it would only make tiny objects.
   */
  private static final int LEAST_SHARE = 128;

  private static final int HELD_SHARE = 32;

  /**
   * No owner counts this far, so the new objects take no name that a backup holds or will hold.
   * Twice as much still has 18 digits, which is the most that a disk node reads in a file's name.
   */
  private static final long LEAST_SEQUENCE = 1L << 58;

  /**
   * A manifest with all of the region's rows.
   *
   * @param made those of its objects that are new, and still in memory
   * @param handedOn the sizes of the other new ones
   * @param wereRemote those that the checkpoint's manifest gave as remote
   */
  public record Flushed(
      RegionRequest.Exported contents,
      Map<ObjectName, byte[]> made,
      Map<ObjectName, Integer> handedOn,
      Archived.Remote wereRemote) {
    /** Those of its objects that the checkpoint had already. */
    public List<ObjectName> older() {
      return contents.objects().stream()
          .filter(name -> !made.containsKey(name) && !handedOn.containsKey(name))
          .toList();
    }
  }

  /**
   * Takes the new objects as they are made, once they pass a size. A larger node may have written
   * the log, so they need not fit in this one's memory. The manifest is never handed on.
   */
  public record Outlet(long afterBytes, BiFunction<ObjectName, byte[], CompletableFuture<?>> take) {
    /** Many regions are rebuilt at once, so each holds little. */
    public static Outlet storing(
        Services services, BiFunction<ObjectName, byte[], CompletableFuture<?>> store) {
      return new Outlet(services.config().unflushedLimit() / HELD_SHARE, store);
    }

    /**
     * For a question about the rows. It forgets none that a node of this size could have logged.
     */
    public static Outlet forgetting(Services services) {
      return new Outlet(services.config().unflushedLimit(), (_, _) -> completedFuture(Done.DONE));
    }
  }

  /** Where a checkpoint's objects and log records are read. Its futures complete on the loop. */
  public interface Origin {
    CompletableFuture<byte[]> object(ObjectName name, int offset, int length);

    /** The first records in what is left of the checkpoint's log with this number. */
    CompletableFuture<SharedLog.Page> records(int log, LogSpan left);

    default void openedWith(Archived.Remote remote) {}

    /** Which of these objects the new manifest gives as remote. */
    default Archived.Remote leftRemote(List<ObjectName> older) {
      return Archived.Remote.NONE;
    }

    /** Told of each stamp that decides whether a record counts. */
    default void met(long stamp) {}
  }

  private record OnDisks(Services services, RegionCheckpoint source, RemoteObjects remote)
      implements Origin {
    @Override
    public void openedWith(Archived.Remote places) {
      remote.learn(places);
    }

    @Override
    public CompletableFuture<byte[]> object(ObjectName name, int offset, int length) {
      return remote.has(name)
          ? remote.read(name, offset, length)
          : lost(
              services.objects().get(source.placement(), source.regionId(), name, offset, length));
    }

    @Override
    public CompletableFuture<SharedLog.Page> records(int log, LogSpan left) {
      return lost(services.log().read(source.regionId(), left, PAGE_BYTES));
    }

    /** The leader thus hears of a stamp that is ahead of its catalog. */
    @Override
    public void met(long stamp) {
      services.network().stamp().hear(stamp);
    }
  }

  private final Services services;
  private final Origin origin;
  private final RegionCheckpoint source;
  private final TableSchema withoutTtl;
  private final Map<ObjectName, byte[]> made = new TreeMap<>();
  private final Map<ObjectName, Integer> handedOn = new TreeMap<>();
  private final Outlet outlet;
  private long nextSequence;
  private @Nullable ObjectName manifest;
  private boolean isDirty;
  private volatile Archived.Remote wereRemote = Archived.Remote.NONE;

  private CheckpointedRegion(
      Services services, RegionCheckpoint source, Origin origin, Outlet outlet) {
    this.outlet = outlet;
    this.origin = origin;
    this.services = services;
    this.source = source;
    withoutTtl = source.schema().withEachExpiry(each -> each.withExpiry(0, each.expiredBefore()));
    nextSequence = services.loop().random().nextLong(LEAST_SEQUENCE, 2 * LEAST_SEQUENCE);
    manifest = source.manifest();
  }

  /** Completes on the loop. It fails as {@link #lost} says if the disk nodes lack something. */
  public static CompletableFuture<Flushed> rebuild(
      Services services, RegionCheckpoint source, Outlet outlet) {
    return rebuild(
        services,
        source,
        new OnDisks(services, source, new RemoteObjects(services.loop())),
        outlet);
  }

  public static CompletableFuture<Flushed> rebuild(
      Services services, RegionCheckpoint source, Origin origin, Outlet outlet) {
    var region = new CheckpointedRegion(services, source, origin, outlet);
    return services
        .loop()
        .adopt(services.engine().open(source.range(), source.manifest(), region))
        .thenCompose(store -> region.fill(store).whenComplete((_, _) -> store.close()));
  }

  /** Marks a failed read from the disk nodes, after which a later checkpoint may do better. */
  public static <T> CompletableFuture<T> lost(CompletableFuture<T> read) {
    return read.exceptionally(failure -> {
      throw new TallowException(
          ErrorCode.SERIALIZATION_FAILURE,
          String.valueOf(TallowException.of(failure).getMessage()));
    });
  }

  private CompletableFuture<Flushed> fill(RegionStore store) {
    CompletableFuture<Done> filled = settle(store);
    for (int i = 0; i < source.logs().size(); i++) {
      int log = i;
      filled = filled.thenCompose(_ -> replay(store, log, source.logs().get(log)));
    }
    byte[] rows = source.blockRows();
    return filled
        .thenCompose(done -> rows == null ? completedFuture(done) : apply(store, List.of(rows)))
        .thenCompose(_ -> flush(store))
        .thenCompose(_ -> services.loop().adopt(store.listsLostObjects()))
        .thenCompose(
            listsLost -> run(listsLost ? store.relist(withoutTtl, source.nowNanos()) : null))
        .thenCompose(_ -> recordRemote(store))
        .thenApply(_ -> {
          List<ObjectName> objects = store.liveObjects().stream().distinct().toList();
          made.keySet().retainAll(objects);
          return new Flushed(
              new RegionRequest.Exported(manifest, objects),
              made,
              handedOn,
              wereRemote.only(objects));
        });
  }

  private CompletableFuture<Done> recordRemote(RegionStore store) {
    List<ObjectName> older =
        store.newestObjectsFirst().stream()
            .filter(name -> !made.containsKey(name) && !handedOn.containsKey(name))
            .toList();
    byte[] section = origin.leftRemote(older).toSection();
    if (Arrays.equals(section, store.section(Section.REMOTE))) {
      return completedFuture(Done.DONE);
    }
    RegionStore.Rewrite revision = store.revise();
    revision.put(Section.REMOTE, section);
    return run(revision);
  }

  private CompletableFuture<Done> settle(RegionStore store) {
    OptionalLong staged = store.stagedCorrection();
    if (staged.isEmpty()) {
      return completedFuture(Done.DONE);
    }
    boolean hasCommitted =
        staged.getAsLong() == source.correction() && !store.hasForeignStage(source.schema());
    return run(store.settle(staged.getAsLong(), hasCommitted, source.nowNanos()));
  }

  private CompletableFuture<Done> replay(RegionStore store, int log, @Nullable LogSpan span) {
    if (span == null) {
      return completedFuture(Done.DONE);
    }
    return origin
        .records(log, span)
        .thenCompose(page ->
            applyInSteps(
                    store,
                    page.payloads().stream().filter(payload -> belongs(span, payload)).toList())
                .thenCompose(_ -> replay(store, log, page.rest())));
  }

  /** A compressed page may hold far more than there is room for. */
  private CompletableFuture<Done> applyInSteps(RegionStore store, List<byte[]> payloads) {
    int count = 0;
    for (long bytes = 0; count < payloads.size() && bytes < PAGE_BYTES; count++) {
      bytes += Change.plainBytes(payloads.get(count));
    }
    List<byte[]> rest = payloads.subList(count, payloads.size());
    return apply(store, payloads.subList(0, count))
        .thenCompose(done -> crowdsOutWrites(store) ? flush(store) : completedFuture(done))
        .thenCompose(done -> rest.isEmpty() ? completedFuture(done) : applyInSteps(store, rest));
  }

  /** An earlier owner's log had ended before the checkpoint, whatever its stamps say. */
  private boolean belongs(LogSpan span, byte[] payload) {
    if (span.epoch() < source.epoch()) {
      return true;
    }
    long stamp = Change.stampOf(payload);
    origin.met(stamp);
    return stamp < source.stamp() && precedesCut(Change.timeOf(payload));
  }

  /**
   * A record without a time on the cut's clock was logged before its owner heard of that clock,
   * unless its stamp rules it out.
   */
  private boolean precedesCut(@Nullable LeaderTime time) {
    LeaderTime cut = source.cut();
    return time == null || time.clock() != cut.clock() || time.nanos() < cut.nanos();
  }

  /** Its rows count among the node's, which refuses writes at a limit. */
  private boolean crowdsOutWrites(RegionStore store) {
    long limit = services.config().unflushedLimit();
    return services.engine().memtableBytes() > limit / 2
        && store.unflushedBytes() > limit / LEAST_SHARE;
  }

  private CompletableFuture<Done> apply(RegionStore store, List<byte[]> payloads) {
    if (payloads.isEmpty()) {
      return completedFuture(Done.DONE);
    }
    isDirty = true;
    boolean mayBeAncestors = source.logs().stream().anyMatch(span -> span.ancestor() != 0);
    return services
        .loop()
        .offload(() -> {
          for (byte[] payload : payloads) {
            Change change = Change.fromPayload(payload);
            (mayBeAncestors ? change.within(source.range()) : change).applyTo(store);
          }
          return Done.DONE;
        });
  }

  private CompletableFuture<Done> flush(RegionStore store) {
    RegionStore.Rewrite flush =
        isDirty ? store.flush(withoutTtl, source.nowNanos(), RegionStore.StoredTotals.NONE) : null;
    isDirty = false;
    return run(flush).thenCompose(_ -> handOnIfLarge(store));
  }

  private CompletableFuture<Done> handOnIfLarge(RegionStore store) {
    made.keySet().retainAll(Set.copyOf(store.liveObjects()));
    CompletableFuture<Done> taken = completedFuture(Done.DONE);
    if (made.values().stream().mapToLong(bytes -> bytes.length).sum() <= outlet.afterBytes) {
      return taken;
    }
    for (ObjectName name : List.copyOf(made.keySet())) {
      if (!name.equals(manifest)) {
        taken =
            taken
                .thenCompose(_ -> outlet.take.apply(name, requireNonNull(made.get(name))))
                .thenApply(_ -> {
                  handedOn.put(name, requireNonNull(made.remove(name)).length);
                  return Done.DONE;
                });
      }
    }
    return taken;
  }

  private CompletableFuture<Done> run(RegionStore.@Nullable Rewrite rewrite) {
    if (rewrite == null) {
      return completedFuture(Done.DONE);
    }
    return services
        .loop()
        .adopt(rewrite.write())
        .whenComplete((written, failure) -> {
          if (failure != null) {
            rewrite.abandon();
          } else {
            rewrite.install();
            manifest = written;
          }
        })
        .thenApply(_ -> Done.DONE);
  }

  @Override
  public CompletableFuture<byte[]> read(ObjectName name, int offset, int length) {
    return completedFuture(name)
        .thenComposeAsync(
            _ -> {
              byte[] own = made.get(name);
              return own != null
                  ? completedFuture(
                      Arrays.copyOfRange(own, offset, length < 0 ? own.length : offset + length))
                  : origin.object(name, offset, length);
            },
            services.loop());
  }

  @Override
  public void openedWith(byte[] section) {
    wereRemote = Archived.Remote.ofSection(section);
    origin.openedWith(wereRemote);
  }

  @Override
  public CompletableFuture<ObjectName> write(byte[] bytes) {
    return CompletableFuture.supplyAsync(
        () -> {
          var name = new ObjectName(source.epoch(), nextSequence++);
          made.put(name, bytes);
          return name;
        },
        services.loop());
  }
}
