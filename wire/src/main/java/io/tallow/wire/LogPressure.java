package io.tallow.wire;

import io.tallow.model.version.Since;

/**
 * What disk nodes whose journals have grown long ask of a log's writer.
 *
 * @param oldBefore the entries before this one should be flushed soon
 * @param urgentBefore those before this one take room that is short, and must be flushed at once
 * @param overLimit the writer must append nothing until its log has been trimmed
 */
@Since(5)
public record LogPressure(long oldBefore, long urgentBefore, boolean overLimit) {
  public static final LogPressure NONE = new LogPressure(0, 0, false);
}
