package io.tallow.wire;

/**
 * One life of a node's process.
 *
 * @param host the failure domain; copies are spread over hosts
 * @param bootId random at each start, so that restarts can be told apart (S12)
 */
public record NodeIdentity(String name, Role role, String host, Address address, long bootId) {}
