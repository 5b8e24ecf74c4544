package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.Region;

/** What owners have lately reported of their regions. */
@FunctionalInterface
public interface RegionSizes {
  RegionSizes UNKNOWN = _ -> 0;

  /** The bytes of one copy, or 0 if they are not known. */
  long storedBytes(Region region);
}
