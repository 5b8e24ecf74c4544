package io.tallow.sql;

import io.tallow.sql.syntax.Statement;
import org.jspecify.annotations.Nullable;

/**
 * An INSERT that lists its rows.
 *
 * @param sources null, unless a query has run ahead and given the values
 */
public record ListedRows(Statement.Insert insert, @Nullable Sources sources) {}
