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
 */
public record Allotment(
    Executor turns, Reservation memory, LongSupplier nanoClock, long pieceBytes) {}
