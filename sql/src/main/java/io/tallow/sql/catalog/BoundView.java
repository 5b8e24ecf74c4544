package io.tallow.sql.catalog;

import io.tallow.model.Column;
import io.tallow.model.View;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A new view, and the id that each of its sources had when its query was bound.
 *
 * @param tagOutputs the names of its columns that show stored tags
 */
public record BoundView(
    View view,
    List<Long> sourceIds,
    @Nullable String rollupQuery,
    @Nullable List<Column> rollupColumns,
    List<String> tagOutputs) {}
