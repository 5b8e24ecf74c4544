package io.tallow.wire.runtime;

/** Everything outside a node that its logic may touch. */
public record Environment(Loop loop, Network network, Volume volume) {}
