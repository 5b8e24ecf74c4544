package io.tallow.engine.scan;

import io.tallow.engine.series.Selection;

/**
 * Some keys and times of one region. The pieces of a scan cover its selection and never overlap.
 */
public sealed interface Piece permits Tile, Slice {
  RegionView view();

  Selection selection();

  /** Returns roughly how many values reading it decodes. */
  long work();
}
