/** The replicated facts about the cluster, which change only by applying a {@code Change}. */
@NullMarked
package io.tallow.coordinator.state;

import org.jspecify.annotations.NullMarked;
