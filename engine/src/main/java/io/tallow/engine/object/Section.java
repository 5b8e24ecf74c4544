package io.tallow.engine.object;

import io.tallow.model.ErrorCode;
import io.tallow.model.FlushMark;
import io.tallow.model.ObjectName;
import io.tallow.model.TallowException;

/**
 * A kind of contents that a manifest may hold beside its objects. Only builds of cluster version 5
 * can open a manifest that has any. A tag is never used for anything else, and a reader refuses one
 * that it does not know, since a section may change what the objects mean.
 */
public enum Section {
  /** The ids of the batches that the latest flushes covered. */
  RECENT_BATCHES(1),
  /** See {@link Corrections}. The engine keeps this one itself. */
  CORRECTIONS(2),

  /** See {@link StoredRollup}. The engine keeps this one itself. */
  ROLLUPS(3),

  /**
   * Eight bytes: the latest clock time by which the region has treated rows as expired. They lie in
   * a field that 0.5.0 skips, and not under this tag, which it would refuse.
   */
  EXPIRY_TIME(4),

  /** A {@link FlushMark}. It has no tag either, so a manifest of any version may have one. */
  FLUSH_MARK(5),

  /** A table's id, and those of two corrections that have taken effect. See {@link SettledMark}. */
  SETTLED(6),

  /** See {@link Primer}. The engine keeps this one itself, and it needs cluster version 6. */
  PRIMER(7),
  /** Where those objects lie that the disk nodes lack. It needs cluster version 6. */
  REMOTE(8);

  final int tag;

  Section(int tag) {
    this.tag = tag;
  }

  static Section withTag(int tag, ObjectName manifest) {
    for (Section section : values()) {
      if (section.tag == tag) {
        return section;
      }
    }
    throw new TallowException(
        ErrorCode.CORRUPT, manifest + " has a section with tag " + tag + ", which is unknown");
  }
}
