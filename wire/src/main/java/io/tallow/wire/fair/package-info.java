/** Shares a node's resources between tenants and between their requests, by one rule. */
@NullMarked
package io.tallow.wire.fair;

import org.jspecify.annotations.NullMarked;
