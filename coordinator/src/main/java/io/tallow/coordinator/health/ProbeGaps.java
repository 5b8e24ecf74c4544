package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;

/** Tells, from the probes that a coordinator gets, for how long no leader has watched the nodes. */
public final class ProbeGaps {
  private final Loop loop;
  private final Health limits;
  private long lastAt;
  private long gapFrom;
  private long gapUntil;

  public ProbeGaps(Loop loop, CoordinatorConfig config) {
    this.loop = loop;
    limits = new Health(config.silence());
    lastAt = loop.nanoTime();
    gapFrom = lastAt;
    gapUntil = lastAt;
  }

  public void probed() {
    long now = loop.nanoTime();
    if (now - lastAt > limits.silence) {
      gapFrom = watchedUntil();
      gapUntil = now;
    }
    lastAt = now;
  }

  /** It knows nothing of the time before this process started. */
  public Duration unwatched() {
    return Duration.ofNanos(loop.nanoTime() - watchedUntil());
  }

  /** A leader that wakes from a stall sends a few probes before it learns that it is deposed. */
  private long watchedUntil() {
    return lastAt - gapUntil < limits.patience && gapUntil != gapFrom ? gapFrom : lastAt;
  }
}
