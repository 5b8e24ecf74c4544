package io.tallow.transfer;

import io.tallow.client.Reply;
import io.tallow.client.Rows;
import io.tallow.client.Sql;
import io.tallow.client.TallowClient;
import io.tallow.model.ErrorCode;
import java.io.IOException;
import java.time.Instant;

/**
 * The times that a table refuses for reasons that its definition does not show.
 *
 * @param closedBefore a materialized view could not count an earlier row
 * @param closedAfter a later row is past the database's {@code max_future}
 */
record WriteLimits(Instant closedBefore, Instant closedAfter) {
  static final WriteLimits NONE = new WriteLimits(Instant.MIN, Instant.MAX);

  static WriteLimits of(TallowClient client, String database, String table) throws IOException {
    String query =
        "SELECT closed_before, closed_after FROM system.time_limits WHERE database = %s AND table_name = %s"
            .formatted(Sql.literal(database), Sql.literal(table));
    Reply reply = TallowClient.retrying(() -> client.sql(database, query));
    // Amid an upgrade, a gateway of 0.6.0 lacks that table.
    if (reply.code().equals(ErrorCode.UNKNOWN_TABLE.sqlState())) {
      return NONE;
    }
    Rows rows = reply.rows();
    return rows.size() == 0
        ? NONE
        : new WriteLimits(
            rows.cell(0, 0) == null ? Instant.MIN : rows.time(0, 0),
            rows.cell(0, 1) == null ? Instant.MAX : rows.time(0, 1));
  }

  boolean closesTimes() {
    return closedBefore.isAfter(Instant.MIN) || closedAfter.isBefore(Instant.MAX);
  }
}
