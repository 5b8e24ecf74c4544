/** The coordinator node, which applies the log and leads when it is elected. */
@NullMarked
package io.tallow.coordinator.node;

import org.jspecify.annotations.NullMarked;
