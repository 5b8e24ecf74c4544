package io.tallow.sql.template;

import io.tallow.model.ColumnUse;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A query that is ready to run.
 *
 * @param use null for all columns
 */
public record Planned(Plan plan, List<ResultColumn> columns, @Nullable ColumnUse use) {}
