package io.tallow.storage.region;

import io.tallow.model.scan.Correction;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of a region's times a correction may be about to delete. Until that is settled, a row
 * that is stored there may be gone for any write that comes now (S23).
 */
public final class Deletions {
  private final Region region;
  private long latestId;
  private boolean isPreparing;
  private Correction.@Nullable Where deleted;
  private long begun;
  private long bytesWrittenBefore;
  private Filling filling = Filling.UNKNOWN;
  private final Set<Consumer<Filling>> watchers = new LinkedHashSet<>();

  Deletions(Region region) {
    this.region = region;
  }

  /** Call it before the correction's place among the writes is fixed. */
  public void preparationBegan(long id, Correction correction) {
    latestId = id;
    isPreparing = true;
    bytesWrittenBefore = region.writtenBytes();
    deleted = correction.deletesRows() ? correction.where() : null;
    begun += deleted == null ? 0 : 1;
    filling = Filling.of(correction);
    watchers.forEach(watcher -> watcher.accept(filling));
  }

  public void preparationEnded(long id) {
    isPreparing &= id != latestId;
  }

  /**
   * Tells of the correction that has its place among the writes and is not yet settled, and then of
   * each that begins. Returns what ends this.
   */
  public Runnable watchFillings(Consumer<Filling> watcher) {
    OptionalLong staged = region.store().stagedCorrection();
    if (staged.isPresent() && staged.getAsLong() != latestId) {
      watcher.accept(Filling.UNKNOWN);
    } else if (isPreparing || staged.isPresent()) {
      watcher.accept(filling);
    }
    watchers.add(watcher);
    return () -> watchers.remove(watcher);
  }

  /** Gives the id of an unsettled correction that a write may have overtaken, or 0. */
  long overtaken() {
    long id = isPreparing ? latestId : region.store().stagedCorrection().orElse(0);
    return id == latestId && region.writtenBytes() == bytesWrittenBefore ? 0 : id;
  }

  /** Returns how many have begun on this owner. */
  public long begun() {
    return begun;
  }

  /** What an earlier owner has staged may reach any time. */
  public boolean mayReach(long minTime, long maxTime) {
    OptionalLong staged =
        region.store().hasForeignStage(region.schema())
            ? OptionalLong.empty()
            : region.store().stagedCorrection();
    if (staged.isPresent() && staged.getAsLong() != latestId) {
      return true;
    }
    return (isPreparing || staged.isPresent())
        && deleted != null
        && deleted.minTime() <= maxTime
        && minTime <= deleted.maxTime();
  }
}
