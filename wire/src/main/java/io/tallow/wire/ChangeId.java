package io.tallow.wire;

/**
 * Names one change to one region. Every try of the change carries the same id, and the owner logs
 * it, so that a later owner can tell a repeat from a new change (S9).
 *
 * @param sender for rows, the boot id of the gateway
 * @param serial never used twice by that sender
 */
public record ChangeId(long sender, long serial) {}
