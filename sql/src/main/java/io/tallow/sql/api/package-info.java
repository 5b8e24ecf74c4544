/** What passes between the SQL engine and the gateway that hosts it. */
@NullMarked
package io.tallow.sql.api;

import org.jspecify.annotations.NullMarked;
