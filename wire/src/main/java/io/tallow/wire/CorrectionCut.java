package io.tallow.wire;

import io.tallow.model.version.Since;

/**
 * How far a table's corrections of several regions have got. Regions put such a correction into
 * effect one by one, and a statement that changes rows must not read it half done (S20).
 *
 * @param latest the id of the latest, or 0
 * @param latestMove that of the latest which has both deleted and added rows
 */
@Since(5)
public record CorrectionCut(long latest, long latestMove) {
  public static final CorrectionCut NONE = new CorrectionCut(0, 0);

  public boolean isBeyond(CorrectionCut other) {
    return latest > other.latest || latestMove > other.latestMove;
  }
}
