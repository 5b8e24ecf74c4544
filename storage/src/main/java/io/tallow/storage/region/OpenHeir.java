package io.tallow.storage.region;

import io.tallow.disk.SharedLog;
import io.tallow.engine.HeirStore;
import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBatchReader;
import io.tallow.model.memory.Room;
import io.tallow.storage.heir.Follower;
import io.tallow.wire.Briefing;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An opening that has begun before its orders. The heir opens the manifest that the owner last
 * named, and applies the acknowledged batches after it, just as a replay would. When orders come
 * for exactly that manifest and log, only the log's last seconds are left to read (S16).
 *
 * <p>It mirrors none of the owner's flushes, compactions or corrections. After each of those the
 * heir drops it and opens the new manifest, which the primer makes cheap.
 */
public final class OpenHeir implements Follower {
  private final Briefing.Origin origin;
  private final RegionFolder folder;
  private final RecentBatches recent;
  private final HeirStore store;
  private final Room room;
  private final AppliedLog applied;

  /** A region's parts as the heir has them, and the log that they lack. */
  record Takeover(
      RegionFolder folder, RecentBatches recent, RegionStore store, List<LogSpan> rest) {}

  private OpenHeir(
      Briefing.Hot hot, Briefing.Origin origin, RegionFolder folder, HeirStore store, Room room) {
    this.room = room;
    this.origin = origin;
    this.folder = folder;
    this.store = store;
    recent = new RecentBatches(origin.epoch() + 1);
    recent.load(store.section(Section.RECENT_BATCHES));
    List<LogSpan> spans = new ArrayList<>(hot.log());
    spans.removeIf(span -> span.epoch() >= origin.epoch());
    spans.add(new LogSpan(origin.epoch(), origin.flushedBefore(), Long.MAX_VALUE, List.of()));
    applied = new AppliedLog(spans);
  }

  public static CompletableFuture<Follower> open(
      Services services, long regionId, Briefing.Hot hot, Briefing.Origin origin, Room room) {
    var folder = new RegionFolder(services, regionId, origin.epoch() + 1, hot.placement());
    return services
        .loop()
        .adopt(services.engine().openAsHeir(origin.range(), origin.manifest(), folder, room))
        .thenCompose(store ->
            services
                .loop()
                .adopt(store.prime(Replay.besideTheLoop(services)))
                .thenApply(_ -> new OpenHeir(hot, origin, folder, store, room)));
  }

  @Override
  public LogSpan next() {
    return applied.next();
  }

  @Override
  public void apply(SharedLog.Page page) {
    LogSpan span = next();
    long reserved = 0;
    try {
      for (byte[] payload : page.payloads()) {
        reserved += reserve(Change.plainBytes(payload));
        Change change = Change.fromPayload(payload);
        reserved += reserve(RowBatchReader.weightOf(change.body()));
        Replay.apply(change, span, origin.range(), store::apply, recent);
      }
    } finally {
      room.giveBack(reserved);
    }
    applied.add(page);
  }

  private long reserve(long bytes) {
    if (!room.tryTake(bytes)) {
      throw new TallowException(ErrorCode.OVERLOADED, "an heir has no room for more rows");
    }
    return bytes;
  }

  /** Returns null, and closes, unless the orders are for what it has opened and applied. */
  @Nullable Takeover takeOver(RegionSpec spec) {
    List<LogSpan> rest =
        spec.epoch() == origin.epoch() + 1
                && spec.range().equals(origin.range())
                && Objects.equals(spec.manifest(), origin.manifest())
            ? applied.restOf(spec.replay())
            : null;
    if (rest == null) {
      close();
      return null;
    }
    return new Takeover(folder, recent, store.takeOver(), rest);
  }

  @Override
  public long heapBytes() {
    return store.heapBytes();
  }

  @Override
  public void close() {
    store.close();
  }
}
