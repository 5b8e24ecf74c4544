/** The bytes of messages between nodes: each record's components in order, without names. */
@NullMarked
package io.tallow.wire.layout;

import org.jspecify.annotations.NullMarked;
