package io.tallow.engine.scan;

import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * What one scan or rewrite may use.
 *
 * @param turns runs each of its turns but the first
 * @param nanoClock times those turns
 * @param pieceBytes about the most bytes of indexes, and of pages, that it holds for each worker
 * @param sieveBytes 0, or the size of a sieve that all stored rows pass. That is slow, but its
 *     memory depends neither on how many objects overlap nor on the length of their texts.
 */
public record Allotment(
    Executor turns, Reservation memory, LongSupplier nanoClock, long pieceBytes, long sieveBytes) {
  public Allotment withSieve(long bytes) {
    return new Allotment(turns, memory, nanoClock, pieceBytes, bytes);
  }

  boolean sieves() {
    return sieveBytes > 0;
  }
}
