/** The clock, network and files that a node is given, so that a simulator can give it others. */
@NullMarked
package io.tallow.wire.runtime;

import org.jspecify.annotations.NullMarked;
