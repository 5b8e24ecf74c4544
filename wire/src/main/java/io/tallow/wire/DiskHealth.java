package io.tallow.wire;

/**
 * A disk node's report on itself.
 *
 * @param slow a sync has lately taken over a second
 * @param caughtUp since its start it has compared all its duties with its peers, and lacks nothing
 * @param missingCopies the objects and log segments that it knows it lacks, or holds damaged
 * @param regionFolders how many regions it holds objects of; a drained node has none
 */
public record DiskHealth(
    boolean slow, boolean caughtUp, int missingCopies, int regionFolders, long freeBytes) {}
