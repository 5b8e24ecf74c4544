/** The procedures that empty a node and remove it. */
@NullMarked
package io.tallow.coordinator.drain;

import org.jspecify.annotations.NullMarked;
