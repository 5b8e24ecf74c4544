package io.tallow.sql.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A small table that is made on demand.
 *
 * @param rows each value is null, a String, a Boolean, or a Number (nanoseconds for times)
 */
public record SystemTable(
    List<ResultColumn> columns, List<? extends List<? extends @Nullable Object>> rows) {}
