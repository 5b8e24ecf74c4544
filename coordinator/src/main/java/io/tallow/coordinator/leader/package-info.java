/** What only the leader does: it answers requests, runs procedures and gives nodes their orders. */
@NullMarked
package io.tallow.coordinator.leader;

import org.jspecify.annotations.NullMarked;
