/** Consensus on Apache Ratis, over Tallow's own connections and behind the guard of rule S15. */
@NullMarked
package io.tallow.coordinator.raft;

import org.jspecify.annotations.NullMarked;
