/** Rows that are not flushed yet, in blocks where they come in order, and read without locks. */
@NullMarked
package io.tallow.engine.memtable;

import org.jspecify.annotations.NullMarked;
