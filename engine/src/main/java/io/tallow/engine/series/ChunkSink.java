package io.tallow.engine.series;

import io.tallow.model.scan.Summary;
import java.util.Arrays;

/** Takes whole chunks of one series by their summaries, oldest first, in place of their rows. */
public abstract class ChunkSink {
  /** The current chunk's rows. Its bounds are their first and last time. */
  public final Summary rows = new Summary();

  /** The same for each selected field, all of which must be doubles. */
  public final Summary[] fields;

  /** For each field, whether its summary must have bounds, which cost more to find than its sum. */
  public final boolean[] needsBounds;

  private long chunks;
  private long lastTime;
  private long rowsDecoded;

  protected ChunkSink(int fieldCount) {
    fields = new Summary[fieldCount];
    needsBounds = new boolean[fieldCount];
    Arrays.setAll(fields, _ -> new Summary());
  }

  /** Tells whether it would now take a chunk that lies between two times. */
  public abstract boolean wants(long minTime, long maxTime);

  protected abstract void addSummaries();

  /** Takes the current chunk, once its summaries are filled in. */
  public final void add(boolean wasDecoded) {
    chunks++;
    lastTime = rows.greatest;
    rowsDecoded += wasDecoded ? rows.count : 0;
    addSummaries();
  }

  public final long chunks() {
    return chunks;
  }

  /** Returns how many rows its chunks had to decode, for lack of stored summaries. */
  public final long rowsDecoded() {
    return rowsDecoded;
  }

  /** Returns the last time of the last chunk. */
  final long lastTime() {
    return lastTime;
  }
}
