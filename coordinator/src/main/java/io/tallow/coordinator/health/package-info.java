/**
 * What the leader has lately heard from each node. None of it is replicated, and no right answer
 * depends on it. Its probes also carry the cluster's time, which belongs to the package {@code
 * time}.
 */
@NullMarked
package io.tallow.coordinator.health;

import org.jspecify.annotations.NullMarked;
