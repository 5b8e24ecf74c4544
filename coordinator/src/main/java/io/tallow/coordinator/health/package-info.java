/**
 * What the leader has lately heard from each node. None of it is replicated, and no right answer
 * depends on it.
 */
@NullMarked
package io.tallow.coordinator.health;

import org.jspecify.annotations.NullMarked;
