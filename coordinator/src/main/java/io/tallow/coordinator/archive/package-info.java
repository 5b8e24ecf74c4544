/** The continuous archive: its rounds, its pruning, and the reading of its checkpoints. */
@NullMarked
package io.tallow.coordinator.archive;

import org.jspecify.annotations.NullMarked;
