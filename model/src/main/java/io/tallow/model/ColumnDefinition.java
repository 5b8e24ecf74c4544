package io.tallow.model;

/** A column that is asked for and has no id yet. */
public record ColumnDefinition(String name, ColumnType type, ColumnRole role) {}
