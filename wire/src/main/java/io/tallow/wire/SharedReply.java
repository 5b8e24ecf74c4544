package io.tallow.wire;

/**
 * A reply that may be large, or go to many callers. It is encoded once, off the loop, so it must
 * not change after it is given. It holds no arrays.
 */
public interface SharedReply {}
