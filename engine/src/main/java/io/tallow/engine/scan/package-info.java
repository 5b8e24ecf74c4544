/** Reads a snapshot in slices of bounded size, and turns its series into rows or groups. */
@NullMarked
package io.tallow.engine.scan;

import org.jspecify.annotations.NullMarked;
