package io.tallow.sql.api;

import io.tallow.model.expression.ValueType;

/** A column of a result. Names may repeat. */
public record ResultColumn(String name, ValueType type) {}
