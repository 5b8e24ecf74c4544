/** Tallow beside other time-series databases, on the same bytes, queries and cores. */
@NullMarked
package io.tallow.bench.peers;

import org.jspecify.annotations.NullMarked;
