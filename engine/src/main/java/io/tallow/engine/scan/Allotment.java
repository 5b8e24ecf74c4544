package io.tallow.engine.scan;

import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one scan or rewrite may use.
 *
 * @param turns runs each of its turns but the first
 * @param nanoClock times those turns
 * @param pieceBytes about the most bytes of indexes, and of pages, that it holds for each worker
 * @param sieveBytes 0, or the size of a sieve that all stored rows pass. That is slow, but its
 *     memory depends neither on how many objects overlap nor on the length of their texts.
 * @param sequels takes work that only speeds up later scans. Without it, the scan does that first.
 */
public record Allotment(
    Executor turns,
    Reservation memory,
    LongSupplier nanoClock,
    long pieceBytes,
    long sieveBytes,
    @Nullable Consumer<Sequel> sequels) {
  /** Work on a scan's views, which may be done after its answer, or never. */
  public interface Sequel {
    CompletableFuture<?> run(Allotment own);
  }

  public Allotment withSequels(Consumer<Sequel> taker) {
    return new Allotment(turns, memory, nanoClock, pieceBytes, sieveBytes, taker);
  }

  public Allotment withSieve(long bytes) {
    return new Allotment(turns, memory, nanoClock, pieceBytes, bytes, sequels);
  }

  boolean sieves() {
    return sieveBytes > 0;
  }
}
