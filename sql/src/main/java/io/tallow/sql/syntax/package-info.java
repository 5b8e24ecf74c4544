/** Statements as they were written, before any name or type is resolved. */
@NullMarked
package io.tallow.sql.syntax;

import org.jspecify.annotations.NullMarked;
