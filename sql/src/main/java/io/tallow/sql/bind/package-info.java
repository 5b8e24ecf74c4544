/** Resolves names and types, turning syntax into expressions and plans. */
@NullMarked
package io.tallow.sql.bind;

import org.jspecify.annotations.NullMarked;
