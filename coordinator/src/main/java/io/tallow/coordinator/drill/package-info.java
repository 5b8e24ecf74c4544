/** A failover on a make-believe cluster, so that the first real one finds its code ready. */
@NullMarked
package io.tallow.coordinator.drill;

import org.jspecify.annotations.NullMarked;
