/** The disk node, which puts the log, the objects and their upkeep together. */
@NullMarked
package io.tallow.disk.node;

import org.jspecify.annotations.NullMarked;
