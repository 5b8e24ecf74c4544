/** Bounds what requests may hold, and shares memory and threads fairly between tenants. */
@NullMarked
package io.tallow.gateway.admission;

import org.jspecify.annotations.NullMarked;
