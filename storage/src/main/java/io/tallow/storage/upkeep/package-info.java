/** Background work: flushes, compaction, trimming the log and keeping heirs ready. */
@NullMarked
package io.tallow.storage.upkeep;

import org.jspecify.annotations.NullMarked;
