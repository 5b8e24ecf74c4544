package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.client.Parallel;
import io.tallow.sql.api.SqlLimits;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file's rows, held to the rules by which the server would refuse a single row. */
final class AdmittedRows extends ForwardingRows {
  /** About the longest that a row can be on its way. */
  private static final Duration DELAY = Duration.ofMinutes(1);

  private final List<TableColumn> columns;
  private final int[] required;
  private final Predicate<Row> isTooLong;
  private final boolean skipsTimes;
  private long start;
  private Instant oldest = Instant.MIN;
  private WriteLimits limits = WriteLimits.NONE;

  /** {@code skipsTimes} leaves out the rows whose time the table refuses. */
  AdmittedRows(FileRows rows, Predicate<Row> isTooLong, boolean skipsTimes) {
    super(rows);
    this.skipsTimes = skipsTimes;
    this.isTooLong = isTooLong;
    columns = rows.shape().columns();
    int neverNull = rows.shape().time() == null ? rows.shape().tags().size() : 0;
    required =
        IntStream.range(0, columns.size())
            .filter(at -> at < neverNull || columns.get(at).refusesNull())
            .toArray();
  }

  /** Holds the rows to a TTL, at the server's time. */
  void expire(Duration ttl, Instant now) {
    start = System.nanoTime();
    oldest =
        now.minus(ttl)
            .plus(skipsTimes ? Collections.min(List.of(DELAY, ttl.dividedBy(10))) : Duration.ZERO);
  }

  void keepWithin(WriteLimits ofTable) {
    limits = ofTable;
  }

  @Override
  public <T> void forEach(Function<Row, T> preparation, Parallel.Action<List<Prepared<T>>> taker)
      throws IOException {
    rows.forEach(
        preparation,
        batch -> {
          Instant cut = skipsTimes ? oldest.plusNanos(System.nanoTime() - start) : oldest;
          var admitted = new ArrayList<Prepared<T>>(batch.size());
          for (Prepared<T> entry : batch) {
            String fault = faultOf(entry.row().time(), cut);
            if (fault == null) {
              check(entry);
              admitted.add(entry);
            } else if (!skipsTimes) {
              throw refusal(
                  entry,
                  "%s %s. --skip-bad-rows leaves such rows out"
                      .formatted(entry.row().time(), fault));
            }
          }
          taker.apply(admitted);
        });
  }

  private @Nullable String faultOf(Instant time, Instant oldestLive) {
    if (time.isBefore(oldestLive)) {
      return "is past the table's TTL";
    } else if (time.isBefore(limits.closedBefore())) {
      return "has expired before, so a materialized view could not count the row";
    } else if (time.isAfter(limits.closedAfter())) {
      return "is further ahead than the database's max_future";
    }
    return null;
  }

  private void check(Prepared<?> entry) throws TransferException {
    List<@Nullable String> values = entry.row().values();
    for (int at : required) {
      if (values.get(at) == null) {
        throw refusal(
            entry,
            columns.get(at).refusesNull()
                ? "column " + quote(columns.get(at).name()) + " has no value, but is NOT NULL"
                : "a column of its key has no value");
      }
    }
    if (isTooLong.test(entry.row())) {
      throw refusal(
          entry,
          "it is longer than a statement may be (%,d characters); load it with COPY"
              .formatted(SqlLimits.DEFAULT.statementLength()));
    }
  }

  private TransferException refusal(Prepared<?> entry, String reason) {
    return new TransferException(place() + " " + entry.line() + ": " + reason);
  }
}
