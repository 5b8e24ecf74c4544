/** Chooses storage nodes for regions, and disk nodes for their copies. */
@NullMarked
package io.tallow.coordinator.placement;

import org.jspecify.annotations.NullMarked;
