/** A handle on a cluster of local processes. */
@NullMarked
package io.tallow.check.cluster;

import org.jspecify.annotations.NullMarked;
