package io.tallow.gateway.ingest;

import io.tallow.gateway.lineprotocol.BadLine;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.batch.RowBuilder;
import io.tallow.sql.api.InsertedRows;
import io.tallow.sql.api.StaleSchemaException;
import io.tallow.wire.fair.Job;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Encodes the rows of an INSERT. If one of them is refused, none is stored. */
public record InsertEncoder(TableSchema planned, InsertedRows rows, Goal goal)
    implements RowSource {
  /** How far the rows go along the path of a write. */
  public enum Goal {
    /** They are checked, and take nothing from the quotas. */
    REHEARSE,
    /** They stop just short of being sent, since a correction or a block will store them. */
    ADMIT,
    STORE,
    /** They are Tallow's own record, which no quota may refuse. */
    RECORD
  }

  public CompletableFuture<?> writeTo(Writer writer, Job job, String database, Executor encoder) {
    return writer
        .write(job, database, this, encoder)
        .thenAccept(outcome -> {
          if (outcome.refusals().count() > 0) {
            String what =
                rows.rowsBefore() == 0
                    ? "INSERT stored nothing: "
                    : "counting from row " + (rows.rowsBefore() + 1) + ": ";
            throw new TallowException(ErrorCode.INVALID_VALUE, what + outcome.refusals().causes());
          }
        });
  }

  @Override
  public boolean isSent() {
    return goal == Goal.STORE || goal == Goal.RECORD;
  }

  @Override
  public boolean isMetered() {
    return goal != Goal.RECORD;
  }

  @Override
  public boolean isAllOrNothing() {
    return true;
  }

  @Override
  public boolean isInMicroseconds() {
    return rows.hasUnmatchedTimes();
  }

  @Override
  public int @Nullable [] clearedIds() {
    return rows.clearedIds();
  }

  @Override
  public int @Nullable [] nulledIds() {
    return rows.nulledIds();
  }

  @Override
  public void takeBack(byte[] batch) {
    rows.takeBack(batch);
  }

  @Override
  public void forgetStoredRows() {
    throw new StaleSchemaException();
  }

  @Override
  public boolean mayOutliveTruncation() {
    return !rows.areFromTables();
  }

  @Override
  public void encode(WritePlan plan) {
    TablePlan table = plan.table(planned.name());
    TableSchema current = table.schema();
    if (current == null || current.id() != planned.id() || current.version() != planned.version()) {
      throw new StaleSchemaException();
    }
    rows.columnsUsed().forEach(table::use);
    RowBuilder row = plan.newRow();
    for (int i = 0; i < rows.size(); i++) {
      try {
        long time = rows.fill(i, row);
        if (table.admits(time)) {
          table.appendAsDeclared(row, time);
        }
      } catch (BadLine bad) {
        plan.refusals().add("row", i + 1, String.valueOf(bad.getMessage()), planned.name());
        table.discardRows();
        return;
      } catch (TallowException refusal) {
        table.discardRows();
        throw refusal;
      }
    }
    if (goal == Goal.REHEARSE) {
      table.withholdRows();
    }
  }
}
