/** Turns text into statements: queries through JSqlParser, Tallow's own commands directly. */
@NullMarked
package io.tallow.sql.parse;

import org.jspecify.annotations.NullMarked;
