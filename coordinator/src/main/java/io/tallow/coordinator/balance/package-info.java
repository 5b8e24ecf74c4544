/** Moves and splits regions without being asked, so that storage nodes carry like loads. */
@NullMarked
package io.tallow.coordinator.balance;

import org.jspecify.annotations.NullMarked;
