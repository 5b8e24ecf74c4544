/** A control room's questions about one hour of a whole tenant. */
@NullMarked
package io.tallow.bench.tenant;

import org.jspecify.annotations.NullMarked;
