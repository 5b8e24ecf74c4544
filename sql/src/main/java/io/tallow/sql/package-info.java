/** Runs SQL statements: {@link io.tallow.sql.SqlEngine} is the way in. */
@NullMarked
package io.tallow.sql;

import org.jspecify.annotations.NullMarked;
