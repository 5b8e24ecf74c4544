package io.tallow.coordinator.health;

import io.tallow.wire.Address;

/**
 * The last that a coordinator heard of the previous leader. If that leader's host has failed, its
 * other nodes have been silent for as long, and need not be given a whole new period.
 *
 * @param heardAt by this coordinator's monotonic clock
 */
public record Predecessor(Address address, long heardAt) {}
