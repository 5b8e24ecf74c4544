package io.tallow.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ObjectName;
import io.tallow.wire.Address;
import io.tallow.wire.Briefing;
import io.tallow.wire.Placement;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What one heir has been told of one region, and what it has yet to hear. */
final class Bequest {
  private final Services services;
  private final Region region;
  final Address heir;

  /** What the list of hot parts depends on. Null while the heir is not known to have one. */
  private @Nullable Basis told;

  private record Basis(@Nullable ObjectName manifest, Placement placement, BitSet fields) {}

  Bequest(Services services, Region region, Address heir) {
    this.services = services;
    this.region = region;
    this.heir = heir;
  }

  long regionId() {
    return region.spec().regionId();
  }

  /** Whether the heir would have to read objects that it does not know of. */
  boolean isOutdated() {
    return told == null || !Objects.equals(told.manifest, region.folder().manifest());
  }

  void forget() {
    told = null;
  }

  CompletableFuture<Briefing> next() {
    BitSet fields = (BitSet) region.hotFields().at(services.loop().nanoTime()).clone();
    Basis basis = new Basis(region.folder().manifest(), region.spec().placement(), fields);
    if (basis.equals(told)) {
      return completedFuture(new Briefing(regionId(), null));
    }
    told = basis;
    return services
        .loop()
        .adopt(region.store().hotParts(services.loop().wallNanos(), fields))
        .handle((parts, failure) -> {
          if (failure != null) {
            forget();
            return new Briefing(regionId(), null);
          }
          var hot = new Briefing.Hot(basis.placement, fields.stream().toArray(), parts);
          return new Briefing(regionId(), hot);
        });
  }
}
