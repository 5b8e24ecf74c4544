/** Real coordinators under stand-in nodes: the one benchmark that speaks the internal protocol. */
@NullMarked
package io.tallow.bench.coordinator;

import org.jspecify.annotations.NullMarked;
