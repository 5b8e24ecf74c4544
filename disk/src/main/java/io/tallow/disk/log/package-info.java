/** A disk node's copies of logs: the journal that stores them, and the index that finds them. */
@NullMarked
package io.tallow.disk.log;

import org.jspecify.annotations.NullMarked;
