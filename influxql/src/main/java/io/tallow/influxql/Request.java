package io.tallow.influxql;

import io.tallow.influxql.reply.CsvSeries;
import io.tallow.influxql.reply.JsonSeries;
import io.tallow.influxql.reply.SeriesEncoder;
import io.tallow.model.expression.Timestamps;
import io.tallow.sql.syntax.Errors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks of {@code /query}.
 *
 * @param parameters a JSON object
 * @param epochNanos the unit in which times are counted, or 0 for RFC 3339
 * @param chunkRows the most rows in a chunk, or 0 for one document
 * @param accept the Accept header, which InfluxDB heeds only if it is exactly one media type
 */
public record Request(
    String text,
    @Nullable String parameters,
    @Nullable String database,
    @Nullable String policy,
    long epochNanos,
    long chunkRows,
    @Nullable String accept) {
  private static final long USUAL_CHUNK_ROWS = 10_000;

  /**
   * Reads InfluxDB's parameters, of which an absent or empty one is null, and the Accept header.
   */
  public static Request of(Function<String, @Nullable String> parameters, @Nullable String accept) {
    String text = parameters.apply("q");
    if (text == null || text.isBlank()) {
      throw Errors.invalid("missing required parameter \"q\"");
    }
    String size = parameters.apply("chunk_size");
    long chunkRows =
        size != null && size.matches("[1-9]\\d{0,17}") ? Long.parseLong(size) : USUAL_CHUNK_ROWS;
    return new Request(
        text,
        parameters.apply("params"),
        parameters.apply("db"),
        parameters.apply("rp"),
        unitOf(parameters.apply("epoch")),
        "true".equals(parameters.apply("chunked")) ? chunkRows : 0,
        accept);
  }

  /** InfluxDB takes any other word for nanoseconds, and some clients count on that. */
  private static long unitOf(@Nullable String epoch) {
    return switch (epoch) {
      case null -> 0;
      case "u" -> Timestamps.MICROSECOND;
      case "ms" -> 1000 * Timestamps.MICROSECOND;
      case "s" -> Timestamps.SECOND;
      case "m" -> Timestamps.MINUTE;
      case "h" -> Timestamps.HOUR;
      default -> 1;
    };
  }

  SeriesEncoder encoder() {
    return "application/csv".equals(accept) || "text/csv".equals(accept)
        ? new CsvSeries(epochNanos)
        : new JsonSeries(epochNanos, chunkRows);
  }

  /**
   * InfluxDB's Python client asks for MessagePack, and when it gets chunks of JSON it takes a
   * statement's error for the end of the rows. For it, an error must fail the whole request.
   */
  boolean overlooksErrors() {
    return chunkRows > 0 && "application/x-msgpack".equals(accept);
  }
}
