/** The immutable columnar objects that hold flushed rows, their manifest and their cache. */
@NullMarked
package io.tallow.engine.object;

import org.jspecify.annotations.NullMarked;
