/** Statements that overlap at a chosen moment. The checker and the simulator both run them. */
@NullMarked
package io.tallow.check.overlaps;

import org.jspecify.annotations.NullMarked;
