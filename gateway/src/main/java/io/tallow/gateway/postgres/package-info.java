/** Serves SQL over version 3 of the PostgreSQL wire protocol. */
@NullMarked
package io.tallow.gateway.postgres;

import org.jspecify.annotations.NullMarked;
