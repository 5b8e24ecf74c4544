package io.tallow.model;

/** One column. Stored data is keyed by {@code id}, which its table never reuses. */
public record Column(int id, String name, ColumnType type, ColumnRole role) {}
