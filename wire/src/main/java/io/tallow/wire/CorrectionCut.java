package io.tallow.wire;

import io.tallow.model.version.Since;

/**
 * How far a table's corrections have got. Regions put a correction into effect one by one, and a
 * statement that changes rows must not read it half done (S20).
 *
 * @param latest the id of the latest that reached several regions, or 0
 * @param latestOfAll the same, counting those of one region too
 */
@Since(5)
public record CorrectionCut(long latest, long latestOfAll) {
  public static final CorrectionCut NONE = new CorrectionCut(0, 0);

  public boolean isBeyond(CorrectionCut other) {
    return latest > other.latest || latestOfAll > other.latestOfAll;
  }
}
