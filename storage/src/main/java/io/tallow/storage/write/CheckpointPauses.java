package io.tallow.storage.write;

import io.tallow.wire.Done;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps new writes out of a lease's log while a checkpoint commits (S26). A pause ends by itself,
 * and a write may slip past it, so the checkpoint relies only on what was in fact logged.
 */
public final class CheckpointPauses {
  /** Longer than any coordinator waits for a commit. */
  private static final Duration REMEMBERED_FOR = Duration.ofSeconds(30);

  private static final class Pause {
    final CompletableFuture<Done> end = new CompletableFuture<>();
    long lowestStampLogged = Long.MAX_VALUE;
  }

  private final Loop loop;
  private final Map<Long, Pause> pauses = new LinkedHashMap<>();

  public CheckpointPauses(Loop loop) {
    this.loop = loop;
  }

  public Done begin(StorageRequest.PauseLog request) {
    var pause = new Pause();
    if (request.millis() > 0 && pauses.putIfAbsent(request.id(), pause) == null) {
      loop.schedule(Duration.ofMillis(request.millis()), () -> pause.end.complete(Done.DONE));
      loop.schedule(REMEMBERED_FOR, () -> pauses.remove(request.id(), pause));
    }
    return Done.DONE;
  }

  /** The request has brought the checkpoint's stamp, so no later record belongs to that. */
  public StorageRequest.Resumed end(StorageRequest.ResumeLog request) {
    Pause pause = pauses.remove(request.id());
    if (pause == null) {
      return new StorageRequest.Resumed(0);
    }
    var resumed = new StorageRequest.Resumed(pause.lowestStampLogged);
    pause.end.complete(Done.DONE);
    return resumed;
  }

  /** Completes once the present pauses have ended. It is null if there are none. */
  @Nullable CompletableFuture<?> present() {
    CompletableFuture<?> all = null;
    for (Pause pause : pauses.values()) {
      if (!pause.end.isDone()) {
        all = all == null ? pause.end : CompletableFuture.allOf(all, pause.end);
      }
    }
    return all;
  }

  void noteLogged(long stamp) {
    for (Pause pause : pauses.values()) {
      pause.lowestStampLogged = Math.min(pause.lowestStampLogged, stamp);
    }
  }
}
