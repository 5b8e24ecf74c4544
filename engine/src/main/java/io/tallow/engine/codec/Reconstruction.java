package io.tallow.engine.codec;

/**
 * How residuals become values, walking back from the anchor: each is added to the center,
 * multiplied by the factor, and taken from the anchor or, if chained, from the value after it.
 *
 * @param chainMask all ones if chained, else zero
 */
record Reconstruction(long anchor, long center, long factor, long chainMask) {}
