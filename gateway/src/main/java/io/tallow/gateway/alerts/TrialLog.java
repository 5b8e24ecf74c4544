package io.tallow.gateway.alerts;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many {@linkplain Trials trials} of each alert this gateway has begun and not ended. The file
 * need only outlive the process, so it is not synced, and no alert waits long for a bad disk.
 */
final class TrialLog {
  private static final Logger LOG = LoggerFactory.getLogger(TrialLog.class);
  private static final String FILE = "alert-trials";
  private static final int BYTES_OF_AN_ENTRY = Long.BYTES + Integer.BYTES;
  private static final Duration PATIENCE = Duration.ofMillis(500);

  private final Loop loop;
  private final Volume volume;
  private final Map<Long, Integer> counts = new LinkedHashMap<>();
  private @Nullable CompletableFuture<Void> loaded;
  private CompletableFuture<?> latestWrite = completedFuture(null);
  private boolean isWriteWaiting;

  TrialLog(Loop loop, Volume volume) {
    this.loop = loop;
    this.volume = volume;
  }

  CompletableFuture<Integer> deathsOf(long alert) {
    if (loaded == null) {
      latestWrite = loop.offload(this::read).thenAccept(read -> read.forEach(counts::putIfAbsent));
      loaded = briefly(latestWrite);
    }
    return loaded.thenApply(_ -> counts.getOrDefault(alert, 0));
  }

  /** Changes that come together share a write. */
  CompletableFuture<Void> set(long alert, int count) {
    counts.compute(alert, (_, _) -> count == 0 ? null : count);
    if (!isWriteWaiting) {
      isWriteWaiting = true;
      latestWrite =
          latestWrite.thenCompose(_ -> {
            isWriteWaiting = false;
            ByteBuffer bytes = ByteBuffer.allocate(BYTES_OF_AN_ENTRY * counts.size());
            counts.forEach((each, number) -> bytes.putLong(each).putInt(number));
            return loop.offload(() -> write(bytes.flip()));
          });
    }
    return briefly(latestWrite);
  }

  private CompletableFuture<Void> briefly(CompletableFuture<?> work) {
    return CompletableFuture.anyOf(work, loop.sleep(PATIENCE)).thenRun(() -> {});
  }

  private Map<Long, Integer> read() {
    Map<Long, Integer> read = new LinkedHashMap<>();
    try (Volume.File file = volume.open(FILE)) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
      file.read(0, bytes);
      bytes.flip();
      while (bytes.remaining() >= BYTES_OF_AN_ENTRY) {
        read.put(bytes.getLong(), Math.max(0, bytes.getInt()));
      }
    } catch (NoSuchFileException none) {
      // No alert has run here yet.
    } catch (IOException failure) {
      LOG.warn("{} could not be read: {}", FILE, failure.toString());
    }
    return read;
  }

  private Done write(ByteBuffer bytes) {
    try {
      try (Volume.File file = volume.create(FILE + ".new")) {
        file.write(0, bytes);
      }
      volume.rename(FILE + ".new", FILE);
    } catch (IOException failure) {
      LOG.warn("{} could not be written: {}", FILE, failure.toString());
    }
    return Done.DONE;
  }
}
