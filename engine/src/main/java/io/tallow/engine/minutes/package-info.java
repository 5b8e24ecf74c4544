/** The last hour of a region's rollup by minute, which is kept in memory as rows arrive. */
@NullMarked
package io.tallow.engine.minutes;

import org.jspecify.annotations.NullMarked;
