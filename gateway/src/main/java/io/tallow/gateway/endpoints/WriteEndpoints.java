package io.tallow.gateway.endpoints;

import io.tallow.gateway.http.BodyBuffer;
import io.tallow.gateway.http.Endpoint;
import io.tallow.gateway.http.Endpoints;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.HttpRefusal;
import io.tallow.gateway.http.Response;
import io.tallow.gateway.ingest.LineEncoder;
import io.tallow.gateway.ingest.RowSource;
import io.tallow.gateway.ingest.SampleEncoder;
import io.tallow.gateway.ingest.WriteOutcome;
import io.tallow.gateway.ingest.Writer;
import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.Precision;
import io.tallow.gateway.query.Latencies;
import io.tallow.influxql.plan.Scope;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.api.Backend.Access;
import io.tallow.wire.fair.Job;
import io.tallow.wire.fair.SharedWorkers;
import io.tallow.wire.runtime.Loop;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;

/** InfluxDB's write endpoints and Prometheus remote write, which share one write path. */
public final class WriteEndpoints {
  private static final int MAX_BODY_BYTES = 32 << 20;
  private static final int USUAL_COMPRESSION = 5;

  private final Writer writer;
  private final ParsingThreads threads;
  private final Latencies latencies;

  public WriteEndpoints(Loop loop, Writer writer, SharedWorkers workers, Latencies latencies) {
    this.latencies = latencies;
    this.writer = writer;
    this.threads = new ParsingThreads(loop, workers);
  }

  public void addTo(Endpoints endpoints) {
    endpoints.add(endpoint("/write", call -> writeLines(call, "ns")));
    endpoints.add(endpoint("/api/v2/write", call -> writeLines(call, "ns")));
    endpoints.add(endpoint("/api/v3/write_lp", this::writeAsInflux3));
    endpoints.add(endpoint("/api/v1/write", this::writeSamples));
  }

  private Endpoint endpoint(String path, Function<HttpCall, CompletableFuture<Response>> handler) {
    return new Endpoint("POST", path, Endpoint.Kind.DATA, MAX_BODY_BYTES, this::admit, handler);
  }

  private void admit(HttpCall call) {
    call.principal().require(databaseOf(call), Access.WRITE);
    // HTTP gives such a request no body, so the lines that follow would be acknowledged unread.
    if (call.header("Content-Length") == null && call.header("Transfer-Encoding") == null) {
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "a write needs Content-Length or Transfer-Encoding: chunked");
    }
    countBody(call, call.declaredLength());
  }

  private static void countBody(HttpCall call, long length) {
    long bytes =
        Math.min(length, MAX_BODY_BYTES)
            * (call.header("Content-Encoding") == null ? 1 : USUAL_COMPRESSION);
    call.job().received(Math.max(0, bytes - call.job().receivedBytes()));
  }

  private static String databaseOf(HttpCall call) {
    String database = call.database();
    return Scope.databaseOf(
        database == null ? call.required("db") : database, call.parameter("rp"));
  }

  private CompletableFuture<Response> writeAsInflux3(HttpCall call) {
    if ("false".equalsIgnoreCase(call.parameter("accept_partial"))) {
      throw new TallowException(
          ErrorCode.NOT_SUPPORTED,
          "accept_partial=false is not supported: a write's good lines are always stored");
    }
    return writeLines(call, "auto");
  }

  private CompletableFuture<Response> writeLines(HttpCall call, String usualPrecision) {
    Precision precision = precisionOf(call, usualPrecision);
    BodyBuffer sent = call.body();
    return switch (encodingOf(call, "identity")) {
      case "identity" -> write(call, lines(sent, precision), parserOfPlain(call));
      case "gzip" ->
          write(call, new PackedRows(sent, Decompression.GZIP, plain -> lines(plain, precision)));
      default -> throw HttpRefusal.unsupportedMedia("Content-Encoding must be gzip or absent");
    };
  }

  private static RowSource lines(BodyBuffer body, Precision precision) {
    return LineEncoder.of(new Body(body.bytes(), body.length()), precision);
  }

  private static Precision precisionOf(HttpCall call, String usual) {
    String name = Objects.requireNonNullElse(call.parameter("precision"), usual);
    return Precision.named(name)
        .orElseThrow(() ->
            new TallowException(
                ErrorCode.INVALID_VALUE, "precision must be ns, us, ms, s, m or h"));
  }

  /** A 415 makes vmagent fall back from zstd, and is what version 2.0 asks of older receivers. */
  private CompletableFuture<Response> writeSamples(HttpCall call) {
    String type = Objects.requireNonNullElse(call.header("Content-Type"), "");
    if (type.contains("proto=") && !type.contains("prometheus.WriteRequest")) {
      throw HttpRefusal.unsupportedMedia(
          "only remote write 1.0 (prometheus.WriteRequest) is supported");
    }
    if (!encodingOf(call, "snappy").equals("snappy")) {
      throw HttpRefusal.unsupportedMedia("Content-Encoding must be snappy");
    }
    return write(call, new PackedRows(call.body(), Decompression.SNAPPY, WriteEndpoints::samples));
  }

  private static RowSource samples(BodyBuffer body) {
    return SampleEncoder.of(body.bytes(), body.length());
  }

  private static String encodingOf(HttpCall call, String fallback) {
    return Objects.requireNonNullElse(call.header("Content-Encoding"), fallback)
        .toLowerCase(Locale.ROOT);
  }

  private Executor parserOfPlain(HttpCall call) {
    int length = call.body().length();
    return length <= ParsingThreads.TINY_BYTES
        ? Runnable::run
        : threads.of(call.job(), () -> length <= ParsingThreads.SMALL_BYTES);
  }

  private CompletableFuture<Response> write(HttpCall call, PackedRows rows) {
    return write(call, rows, threads.of(call.job(), rows::unpackIfSmall));
  }

  private CompletableFuture<Response> write(HttpCall call, RowSource rows, Executor encoder) {
    String database = databaseOf(call);
    Job job = call.job();
    call.atEnd(job::close);

    countBody(call, call.body().length());
    // Asked again at each plan, since the name may by then be another tenant's.
    RowSource permitted =
        plan -> {
          call.principal().require(database, Access.WRITE);
          plan.sentBy(call.principal().token().name());
          rows.encode(plan);
        };
    return latencies
        .timeWrite(database, () -> writer.write(job, database, permitted, encoder))
        .thenApply(outcome -> reply(call, outcome));
  }

  private static Response reply(HttpCall call, WriteOutcome outcome) {
    // Not after a failure, when a worker may still be parsing the body.
    call.body().recycle();
    if (outcome.refusals().count() > 0) {
      throw new TallowException(ErrorCode.INVALID_VALUE, outcome.refusals().describe());
    }
    if (!"regions".equals(call.header("Tallow-Trace"))) {
      return Response.noContent();
    }
    String regions =
        outcome.regions().stream()
            .distinct()
            .map(target -> target.regionId() + ":" + target.epoch())
            .collect(Collectors.joining(","));
    return Response.noContent().with("Tallow-Regions", regions);
  }
}
