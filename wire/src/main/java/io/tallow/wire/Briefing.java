package io.tallow.wire;

import io.tallow.model.ObjectPart;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner tells a region's heir. It names only immutable data, so a briefing that is lost,
 * late or repeated costs at most time.
 *
 * @param hot null if it is as last time
 */
public record Briefing(long regionId, @Nullable Hot hot) {
  /**
   * What a new owner would read first.
   *
   * @param fields the codes of the fields that scans have lately read
   */
  public record Hot(Placement placement, int[] fields, List<ObjectPart> parts) {}
}
