/** The messages between nodes, and their encoding. */
@NullMarked
package io.tallow.wire;

import org.jspecify.annotations.NullMarked;
