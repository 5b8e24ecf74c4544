package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.scan.Correction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The snapshots that statements keep of one region, and the pauses that precede them (S20). */
public final class Snapshots {
  private final Region region;
  private final Map<Long, Kept> byId = new HashMap<>();
  private final List<CompletableFuture<?>> pauses = new ArrayList<>(0);

  private record Kept(
      RegionStore.KeptSnapshot rows, MemoryBudget.Reservation account, long overtaken) {}

  Snapshots(Region region) {
    this.region = region;
  }

  /** Lets no new write or correction take effect until the future completes. */
  public void pauseUntil(CompletableFuture<?> end) {
    pauses.removeIf(CompletableFuture::isDone);
    pauses.add(end);
  }

  /** Returns the end of the present pauses, or null if there is none. */
  public @Nullable CompletableFuture<?> pause() {
    pauses.removeIf(CompletableFuture::isDone);
    return pauses.isEmpty()
        ? null
        : CompletableFuture.allOf(pauses.toArray(CompletableFuture<?>[]::new));
  }

  /** Returns what drops the snapshot. */
  public Runnable take(long id, MemoryBudget.Reservation account, boolean isCorrected) {
    var kept =
        new Kept(
            region.store().keep(account, isCorrected), account, region.deletions().overtaken());
    byId.put(id, kept);
    return () -> {
      byId.remove(id);
      kept.rows.close();
    };
  }

  /** Fails so that the statement runs again, if this epoch never had it or has given it up. */
  public RegionStore.KeptSnapshot require(long id) {
    return kept(id).rows;
  }

  private Kept kept(long id) {
    Kept kept = byId.get(id);
    if (kept == null || kept.account.isStopped()) {
      throw new TallowException(
          ErrorCode.SERIALIZATION_FAILURE,
          "region " + region.spec().regionId() + " no longer has the statement's snapshot");
    }
    return kept;
  }

  public boolean isEmpty() {
    return byId.isEmpty();
  }

  /** Call it once a correction has changed rows. */
  public void noteSettled(long id, Correction correction) {
    byId.values().stream()
        .filter(kept -> kept.overtaken == id)
        .forEach(kept -> kept.rows.noteMissed(correction));
  }

  /** See {@link RegionStore.KeptSnapshot#noteReader}. */
  public void noteReader(Correction reader, boolean changedRows, long heapBytes) {
    byId.values().forEach(kept -> kept.rows.noteReader(reader, changedRows, heapBytes));
  }
}
