/** What the coordinator needs from a consensus protocol, and nothing more. */
@NullMarked
package io.tallow.coordinator.consensus;

import org.jspecify.annotations.NullMarked;
