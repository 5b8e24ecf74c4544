/** Turns text into statements, by hand and with PostgreSQL's precedence. */
@NullMarked
package io.tallow.sql.parse;

import org.jspecify.annotations.NullMarked;
