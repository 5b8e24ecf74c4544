/** The coordinator: replicated cluster state, and the leader that changes it. */
@NullMarked
package io.tallow.coordinator;

import org.jspecify.annotations.NullMarked;
