/** The time by which rows expire, and how far the storage nodes may delete by it. */
@NullMarked
package io.tallow.coordinator.time;

import org.jspecify.annotations.NullMarked;
