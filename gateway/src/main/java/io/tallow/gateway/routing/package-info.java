/** Carries writes and scans to the regions' owners, through failovers, on one loop. */
@NullMarked
package io.tallow.gateway.routing;

import org.jspecify.annotations.NullMarked;
