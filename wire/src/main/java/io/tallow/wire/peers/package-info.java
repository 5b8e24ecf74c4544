/** What a node sees of the nodes that it calls, and how it reaches those that it is cut from. */
@NullMarked
package io.tallow.wire.peers;

import org.jspecify.annotations.NullMarked;
