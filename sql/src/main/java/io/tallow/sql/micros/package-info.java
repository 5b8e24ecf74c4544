/** Keeps rows with nanoseconds whole for PostgreSQL clients, which read only microseconds. */
@NullMarked
package io.tallow.sql.micros;

import org.jspecify.annotations.NullMarked;
