package io.tallow.storage.region;

import io.tallow.wire.CorrectionCut;

/**
 * Where a region stands among its table's corrections of several regions.
 *
 * @param settled as far as this epoch has put them into effect
 * @param staged the id of a correction that it has yet to settle, or 0
 */
public record SpreadCorrections(CorrectionCut settled, long staged) {
  /** A correction that one region has settled is staged in all others that it reaches. */
  public boolean isBehind(CorrectionCut cut) {
    return staged != 0 && staged == cut.latest();
  }
}
