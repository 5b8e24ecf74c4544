package io.tallow.procedure;

import org.jspecify.annotations.Nullable;

/**
 * How an unfinished procedure is getting on, as only the leader knows.
 *
 * @param error why it rolls back, or else why its step last had to be tried again
 */
public record Progress(
    Status status, boolean holdsLocks, @Nullable String waitingFor, @Nullable String error) {}
