package io.tallow.storage.heir;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * What an heir may borrow from its node's caches.
 *
 * @param most how many bytes, at any moment
 * @param displaceCaches takes bytes from them, or gives them back if the number is negative
 */
public record Loan(LongSupplier most, LongConsumer displaceCaches) {}
