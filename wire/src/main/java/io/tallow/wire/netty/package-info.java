/** The runtime of real processes: Netty's event loops and sockets, and real files. */
@NullMarked
package io.tallow.wire.netty;

import org.jspecify.annotations.NullMarked;
