package io.tallow.storage.region;

import io.tallow.engine.RegionStore;
import io.tallow.engine.object.Section;
import io.tallow.wire.CorrectionCut;
import java.nio.ByteBuffer;

/**
 * Where a region stands among its table's corrections. Its manifest records both parts, so a new
 * owner knows them too.
 *
 * @param staged the id of a correction that it has yet to settle, or 0
 */
public record SpreadCorrections(CorrectionCut settled, long staged) {
  /** What came with another table's objects, as from a backup, does not count. */
  public static SpreadCorrections of(Region region) {
    RegionStore store = region.store();
    ByteBuffer section = ByteBuffer.wrap(store.section(Section.SETTLED));
    return new SpreadCorrections(
        section.hasRemaining() && section.getLong() == region.schema().id()
            ? new CorrectionCut(section.getLong(), section.getLong())
            : CorrectionCut.NONE,
        store.hasForeignStage(region.schema()) ? 0 : store.stagedCorrection().orElse(0));
  }

  /** Gives {@link Section#SETTLED} for the manifest that puts a correction into effect. */
  public static byte[] sectionAfter(Region region, long id, boolean reachesOthers) {
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(region.schema().id())
        .putLong(reachesOthers ? id : of(region).settled().latest())
        .putLong(id)
        .array();
  }

  /** A correction that one region has settled is staged in all others that it reaches. */
  public boolean isBehind(CorrectionCut cut) {
    return staged != 0 && staged == cut.latest();
  }
}
