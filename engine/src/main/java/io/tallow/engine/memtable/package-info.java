/** Rows that are not flushed yet, kept as they arrived and read without locks. */
@NullMarked
package io.tallow.engine.memtable;

import org.jspecify.annotations.NullMarked;
