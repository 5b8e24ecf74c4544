package io.tallow.engine.codec;

/** How hard an encoder tries. Readers need not know which was used. */
public enum Effort {
  /** For data that a compaction will write again: entropy coding only where it saves much. */
  QUICK,
  /** For sums and the like, which seldom have few decimals: as QUICK, with no search for a form. */
  HASTY,
  THOROUGH
}
