package io.tallow.wire.node;

import io.tallow.wire.Done;
import io.tallow.wire.runtime.Environment;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/** Times a small sync now and then, to judge a disk that other nodes cannot see at work. */
public final class SyncTimer {
  /** A disk whose syncs usually take less is never held to be slow. */
  public static final Duration SLOW = Duration.ofMillis(100);

  private static final String FILE = "sync-timer";
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int SAMPLES = 7;

  private final Loop loop;
  private final Volume volume;
  private final long[] millis = new long[SAMPLES];
  private int next;
  private boolean wanted;
  private boolean running;

  public SyncTimer(Environment environment) {
    loop = environment.loop();
    volume = environment.volume();
  }

  public void setRunning(boolean on) {
    wanted = on;
    if (on && !running) {
      sample();
    }
  }

  /** The median of the last few, or 0 while the timer does not run. */
  public long usualMillis() {
    return running ? Arrays.stream(millis).sorted().skip(SAMPLES / 2).findFirst().orElse(0) : 0;
  }

  private void sample() {
    running = wanted;
    if (!running) {
      Arrays.fill(millis, 0);
      return;
    }
    long began = loop.nanoTime();
    loop.offload(this::sync)
        .whenComplete((_, _) -> {
          millis[next] = Duration.ofNanos(loop.nanoTime() - began).toMillis();
          next = (next + 1) % SAMPLES;
          loop.schedule(PAUSE, this::sample);
        });
  }

  private Done sync() throws IOException {
    try (Volume.File file = volume.create(FILE)) {
      file.write(0, ByteBuffer.allocate(1));
      file.sync();
    }
    return Done.DONE;
  }
}
