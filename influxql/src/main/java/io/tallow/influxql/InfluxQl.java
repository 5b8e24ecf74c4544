package io.tallow.influxql;

import io.tallow.influxql.plan.KeptSelects;
import io.tallow.sql.Reads;
import io.tallow.sql.api.SqlLimits;

/** Answers InfluxQL. One serves all of a gateway's requests. */
public final class InfluxQl {
  private final SqlLimits limits;
  private final KeptSelects kept = new KeptSelects();

  public InfluxQl(SqlLimits limits) {
    this.limits = limits;
  }

  /** Nothing runs until the reply's first piece is asked for. */
  public Reply answer(Request request, Reads reads, Databases databases) {
    return new Reply(request, reads, databases, limits, kept);
  }
}
