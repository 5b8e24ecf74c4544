/** One region's rows: memtable, objects, scans and compaction. It does no I/O of its own. */
@NullMarked
package io.tallow.engine;

import org.jspecify.annotations.NullMarked;
