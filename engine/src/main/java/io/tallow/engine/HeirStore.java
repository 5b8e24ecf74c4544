package io.tallow.engine;

import io.tallow.engine.object.Section;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The rows of a region that another node owns. It can only take batches: it answers no scan and
 * writes no object until it is taken over. The engine's limits do not count its rows and totals.
 */
public interface HeirStore {
  /** See {@link RegionStore#prime}. */
  CompletableFuture<?> prime(Executor large);

  byte[] section(Section section);

  void apply(byte[] batch);

  /**
   * Returns the memory of its rows. Its totals reserve their own, from the room that it was given.
   */
  long heapBytes();

  /** Gives the store that opening the region and applying the same batches would have given. */
  RegionStore takeOver();

  void close();
}
