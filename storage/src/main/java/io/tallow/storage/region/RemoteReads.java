package io.tallow.storage.region;

import io.tallow.disk.backup.ArchiveFolder;
import io.tallow.disk.backup.Parcel;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Limits how long a node's regions wait for an attached archive (S29). A read holds a scan's memory
 * or a region's turn, and a store that hangs never fails. So once no read of a folder has moved for
 * a few seconds, all fail, and later ones fail at once until the folder answers again.
 */
public final class RemoteReads {
  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(3);
  private static final Duration LOOK_PERIOD = Duration.ofMillis(250);

  /** Each try may hang, and then keeps one of the folder's few threads. */
  private static final Duration TRIAL_PERIOD = Duration.ofSeconds(10);

  private final Loop loop;
  private final Map<String, Folder> folders = new HashMap<>();

  public RemoteReads(Loop loop) {
    this.loop = loop;
  }

  /** Any thread may call it. */
  CompletableFuture<byte[]> read(
      ArchiveFolder archive, Function<Parcel, CompletableFuture<byte[]>> read) {
    var result = new CompletableFuture<byte[]>();
    loop.execute(() ->
        folders
            .computeIfAbsent(archive.files().path(), _ -> new Folder(archive))
            .begin(read, result));
    return result;
  }

  private final class Folder {
    private final ArchiveFolder archive;
    private final Map<Parcel, CompletableFuture<byte[]>> waiting = new LinkedHashMap<>();
    private boolean isWatched;
    private boolean isSilent;
    private long movedAt;
    private long moved;
    private long triedAt;

    Folder(ArchiveFolder archive) {
      this.archive = archive;
    }

    void begin(Function<Parcel, CompletableFuture<byte[]>> read, CompletableFuture<byte[]> result) {
      long now = loop.nanoTime();
      if (isSilent) {
        result.completeExceptionally(away("it does not answer"));
        if (now - triedAt > TRIAL_PERIOD.toNanos()) {
          triedAt = now;
          archive.isArchive().whenComplete((_, _) -> answered());
        }
        return;
      }
      movedAt = waiting.isEmpty() ? now : movedAt;
      var parcel = new Parcel();
      waiting.put(parcel, result);
      read.apply(parcel)
          .exceptionallyCompose(this::explain)
          .whenComplete((bytes, failure) -> {
            waiting.remove(parcel);
            answered();
            var _ =
                failure == null ? result.complete(bytes) : result.completeExceptionally(failure);
          });
      if (!isWatched) {
        isWatched = true;
        loop.schedule(LOOK_PERIOD, this::look);
      }
    }

    /** A share that is not mounted lacks every file, but has lost none. */
    private CompletableFuture<byte[]> explain(Throwable failure) {
      TallowException error = TallowException.of(failure);
      return error.code().isTemporary()
          ? CompletableFuture.failedFuture(error)
          : archive
              .isAbsent()
              .thenApply(isAbsent -> {
                throw isAbsent ? away("it is not there on this node") : error;
              });
    }

    private void answered() {
      isSilent = false;
      movedAt = loop.nanoTime();
    }

    private void look() {
      long total = waiting.keySet().stream().mapToLong(Parcel::moved).sum();
      if (total != moved) {
        moved = total;
        movedAt = loop.nanoTime();
      }
      if (!waiting.isEmpty() && loop.nanoTime() - movedAt >= LONGEST_SILENCE.toNanos()) {
        isSilent = true;
        triedAt = loop.nanoTime();
        List<CompletableFuture<byte[]>> failed = List.copyOf(waiting.values());
        waiting.clear();
        failed.forEach(each -> each.completeExceptionally(away("it does not answer")));
      }
      isWatched = !waiting.isEmpty();
      if (isWatched) {
        loop.schedule(LOOK_PERIOD, this::look);
      }
    }

    private TallowException away(String why) {
      return new TallowException(
          ErrorCode.UNAVAILABLE,
          "some rows are still in the archive " + archive.files().path() + ", and " + why);
    }
  }
}
