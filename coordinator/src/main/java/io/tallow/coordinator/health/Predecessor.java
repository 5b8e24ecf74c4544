package io.tallow.coordinator.health;

import java.util.concurrent.CompletableFuture;

/**
 * What a follower knows of the previous leader's host. If that has failed with the leader, its
 * other nodes have been silent for as long, and need not be given a whole new period.
 *
 * @param silentFrom by this coordinator's monotonic clock
 * @param missed completes when an observer has tried all of the host's nodes in vain
 */
public record Predecessor(String host, long silentFrom, CompletableFuture<?> missed) {}
