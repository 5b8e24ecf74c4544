/** The storage node: it holds one lease, with one log, and serves that lease's regions. */
@NullMarked
package io.tallow.storage;

import org.jspecify.annotations.NullMarked;
