package io.tallow.wire;

import io.tallow.model.Database;
import io.tallow.model.TableSchema;
import java.util.List;

/**
 * The visible catalog entries that changed after some index, as they stand at {@code index}. Hidden
 * regions and uncommitted tables never appear.
 *
 * @param complete true when this is the whole catalog, and replaces what the receiver has
 * @param removed the ids of databases, tables, regions and tokens that are gone; they share one
 *     sequence
 */
public record CatalogDelta(
    long index,
    boolean complete,
    List<Database> databases,
    List<TableSchema> tables,
    List<Route> routes,
    List<Token> tokens,
    List<Long> removed)
    implements SharedReply {}
