/** The coordinator's procedures, one to a file, each a sealed set of steps. */
@NullMarked
package io.tallow.coordinator.procedures;

import org.jspecify.annotations.NullMarked;
