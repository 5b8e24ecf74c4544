package io.tallow.sql.api;

import io.tallow.model.expression.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * The value of a parameter such as {@code $1}.
 *
 * @param type null when the client leaves it to the statement
 * @param text null for NULL
 */
public record Argument(@Nullable ValueType type, @Nullable String text) {}
