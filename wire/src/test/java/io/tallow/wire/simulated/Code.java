package io.tallow.wire.simulated;

import java.util.HashMap;
import java.util.Map;

/** How far a process has compiled its code. Each kind of work warms by itself, by being done. */
final class Code {
  private static final double COLDEST = 5;

  /** The extra cost halves in a hundred runs. The JVM compiles a method after 200. */
  private static final double KEPT_EACH_RUN = Math.pow(0.5, 1.0 / 100);

  private final Map<Object, double[]> extraCosts = new HashMap<>();
  private boolean warm;

  void setWarm(boolean wholly) {
    warm = wholly;
    extraCosts.clear();
  }

  /** Returns how many times its warm cost this run takes. */
  double run(Object kind) {
    if (warm || kind.equals(World.NATIVE_CODE)) {
      return 1;
    }
    double[] extra = extraCosts.computeIfAbsent(kind, _ -> new double[] {COLDEST - 1});
    double times = 1 + extra[0];
    extra[0] = extra[0] < 0.001 ? 0 : extra[0] * KEPT_EACH_RUN;
    return times;
  }
}
