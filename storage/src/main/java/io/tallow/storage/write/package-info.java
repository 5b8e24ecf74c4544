/** The path of a write, through its checks and the log to the memtables. */
@NullMarked
package io.tallow.storage.write;

import org.jspecify.annotations.NullMarked;
