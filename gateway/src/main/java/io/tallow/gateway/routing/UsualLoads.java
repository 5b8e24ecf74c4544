package io.tallow.gateway.routing;

import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * How many requests each tenant usually sends through one lane of the door. After an outage each
 * has a backlog of that size, so turns in that proportion let all catch up together.
 *
 * <p>Only calm seconds count, so a flood teaches it nothing. A tenant that it does not know weighs
 * as much as the median one, as all do on a gateway that has just started. Use it on its loop.
 */
final class UsualLoads {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();

  /** The loads are averages over about so many calm seconds. */
  private static final int SECONDS_AVERAGED = 120;

  /** However large a tenant is, a round of turns stays short for the others. */
  private static final int MOST_WEIGHT = 16;

  /** A tenant that sends fewer requests a second is forgotten. */
  private static final double LEAST_RATE = 0.001;

  private static final class Load {
    int inThisSecond;
    double usual;
  }

  private final Loop loop;
  private final BooleanSupplier isBehind;
  private final Map<String, Load> byTenant = new HashMap<>();
  private double median;
  private long secondStart;

  /** {@code isBehind} says whether requests have been waiting at the door for long. */
  UsualLoads(Loop loop, BooleanSupplier isBehind) {
    this.isBehind = isBehind;
    this.loop = loop;
    secondStart = loop.nanoTime();
  }

  void noteRequest(String tenant) {
    if (loop.nanoTime() - secondStart >= SECOND) {
      endSecond();
    }
    byTenant.computeIfAbsent(tenant, _ -> new Load()).inThisSecond++;
  }

  int weightOf(String tenant) {
    Load load = byTenant.get(tenant);
    return load == null || median == 0
        ? 1
        : Math.clamp(Math.round(load.usual / median), 1, MOST_WEIGHT);
  }

  private void endSecond() {
    boolean isCalm = !isBehind.getAsBoolean();
    for (Load load : byTenant.values()) {
      load.usual += isCalm ? (load.inThisSecond - load.usual) / SECONDS_AVERAGED : 0;
      load.inThisSecond = 0;
    }
    byTenant.values().removeIf(load -> load.usual < LEAST_RATE);
    double[] all = byTenant.values().stream().mapToDouble(load -> load.usual).sorted().toArray();
    median = all.length == 0 ? 0 : all[(all.length - 1) / 2];
    secondStart = loop.nanoTime();
  }
}
