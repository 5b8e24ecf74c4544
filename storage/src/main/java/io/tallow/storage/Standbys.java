package io.tallow.storage;

import io.tallow.wire.Done;
import io.tallow.wire.RegionSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps standbys for a few seconds, until their regions are either assigned here or not. */
final class Standbys {
  private static final Duration LIFETIME = Duration.ofSeconds(6);

  private final Services services;
  private final Map<Long, Standby> byRegion = new HashMap<>();

  Standbys(Services services) {
    this.services = services;
  }

  void begin(List<RegionSpec> specs) {
    List<Standby> begun = new ArrayList<>();
    for (RegionSpec spec : specs) {
      if (!byRegion.containsKey(spec.regionId())) {
        begun.add(Standby.begin(services, spec));
        byRegion.put(spec.regionId(), begun.getLast());
      }
    }
    CompletableFuture<?> previous =
        CompletableFuture.allOf(
            begun.stream().map(Standby::store).toArray(CompletableFuture<?>[]::new));
    for (Standby standby : begun) {
      previous = previous.thenComposeAsync(_ -> warm(standby), services.loop());
    }
    services.loop().schedule(LIFETIME, () -> begun.forEach(this::expire));
  }

  /** Hands over the region's standby, if there is one and it suits the spec. */
  @Nullable Standby take(RegionSpec spec) {
    Standby standby = byRegion.remove(spec.regionId());
    if (standby != null && !standby.suits(spec)) {
      standby.discard();
      return null;
    }
    return standby;
  }

  /** Once a region is taken, its queries load what they need first. */
  private CompletableFuture<?> warm(Standby standby) {
    return standby.equals(byRegion.get(standby.spec().regionId()))
        ? standby.store().join().warm(services.loop().wallNanos())
        : CompletableFuture.completedFuture(Done.DONE);
  }

  private void expire(Standby standby) {
    if (byRegion.remove(standby.spec().regionId(), standby)) {
      standby.discard();
    }
  }
}
