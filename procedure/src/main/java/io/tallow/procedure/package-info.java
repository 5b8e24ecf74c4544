/** Durable procedures: checkpointed steps, named locks, fair admission and rollback. */
@NullMarked
package io.tallow.procedure;

import org.jspecify.annotations.NullMarked;
