package io.tallow.sql.syntax;

import io.tallow.model.expression.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * A type as written.
 *
 * @param name PostgreSQL's short name for it, such as float8
 * @param scale the decimal places of {@code numeric(p, s)}
 */
public record TypeName(String name, ValueType type, @Nullable Integer scale) {}
