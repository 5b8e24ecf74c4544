package io.tallow.wire.simulated;

import java.util.ArrayList;
import java.util.List;

/**
 * One task on a thread. Its code runs first and says what it costs. What it sends, or hands to
 * other threads, leaves once the thread has had that much processor time.
 */
final class Turn {
  private final Code code;
  private final double slowness;
  private final List<Runnable> effects = new ArrayList<>(0);
  private long nanos;

  Turn(Code code, double slowness) {
    this.code = code;
    this.slowness = slowness;
  }

  void spend(Object kind, long warmNanos) {
    nanos += (long) ((double) warmNanos * code.run(kind) * slowness);
  }

  long nanos() {
    return nanos;
  }

  void atEnd(Runnable effect) {
    effects.add(effect);
  }

  void end() {
    effects.forEach(Runnable::run);
  }
}
