package io.tallow.storage.upkeep;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.model.FlushMark;
import io.tallow.model.version.Feature;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.RegionExpiry;
import io.tallow.storage.region.Services;
import org.jspecify.annotations.Nullable;

/** Keeps a region's {@link FlushMark} true from one manifest to the next. */
final class FlushMarks {
  private FlushMarks() {}

  /** {@code flushedBefore} is null unless the rewrite is a flush. */
  static void putIn(
      RegionStore.Rewrite rewrite,
      RegionStore store,
      RegionExpiry expiry,
      @Nullable Long flushedBefore,
      Services services) {
    Region region = expiry.region();
    FlushMark mark = lastOf(store);
    // Until earlier owners' logs are flushed, the last manifest's place in them stays true.
    if (flushedBefore != null || !region.tail().isInherited()) {
      long entry = flushedBefore != null ? flushedBefore : region.tail().flushedBefore();
      mark = mark.at(region.spec().epoch(), entry);
    } else if (mark.equals(FlushMark.NONE) && region.folder().manifest() != null) {
      return;
    }
    mark =
        services.coordinator().isOn(Feature.FLUSHED_COLUMNS)
            ? mark.under(
                region.schema(),
                mark.expiry()
                    .next(
                        region.schema(),
                        expiry.keptSchema(),
                        expiry.rewriteTime(),
                        services.loop().wallNanos()))
            : mark.withDefaultsOf(region.schema());
    rewrite.put(Section.FLUSH_MARK, mark.toSection());
  }

  /** Whether it has a manifest from before cluster version 6. */
  static boolean lacksTypes(Region region) {
    return region.folder().manifest() != null && !lastOf(region.store()).hasTypes();
  }

  private static FlushMark lastOf(RegionStore store) {
    return FlushMark.of(store.section(Section.FLUSH_MARK));
  }
}
