package io.tallow.sql.api;

import io.tallow.model.expression.Vector;
import java.util.List;

/**
 * Some rows of a result, column by column. Any page may be empty.
 *
 * @param last whether the result ends here
 */
public record Page(List<Vector> columns, int size, boolean last) {}
