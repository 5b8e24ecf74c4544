package io.tallow.gateway.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.json.JsonMapper;

/** A reply. If {@code rest} is there, the content is only its beginning. */
public record Response(
    int status, Map<String, String> headers, ByteBuffer content, @Nullable Rest rest) {
  static final String RETRY_AFTER = "Retry-After";

  private static final Logger LOG = LoggerFactory.getLogger(Response.class);
  private static final Map<String, String> JSON_TYPE = Map.of("Content-Type", "application/json");
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .build();

  /** Telegraf drops a batch, or creates its database, on reading these, whatever the status. */
  private static final Pattern TELEGRAF_TRIGGERS =
      Pattern.compile(
          "partial write|unable to parse|points beyond retention policy|retention policy not found"
              + "|hinted handoff queue not empty|database not found");

  /** The remainder of a long reply. It is pulled only as fast as the client reads. */
  public interface Rest {
    /** Gives the next piece, or nothing at the end. */
    CompletableFuture<Optional<ByteBuffer>> next();
  }

  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record ErrorBody(String error, String code, @Nullable String message) {}

  public static Response noContent() {
    return new Response(204, Map.of(), ByteBuffer.allocate(0), null);
  }

  public static Response json(int status, Object value) {
    return new Response(status, JSON_TYPE, ByteBuffer.wrap(JSON.writeValueAsBytes(value)), null);
  }

  static Response error(ErrorCode code, String message) {
    return error(code.httpStatus(), code, message);
  }

  static Response error(int status, ErrorCode code, String message) {
    return error(status, code, message, false);
  }

  private static Response error(int status, ErrorCode code, String message, boolean asInfluxV2) {
    String text =
        code == ErrorCode.UNKNOWN_DATABASE
            ? message
            : TELEGRAF_TRIGGERS
                .matcher(message)
                .replaceAll(found -> found.group().replace(' ', '-'));
    Response response =
        json(status, new ErrorBody(text, code.sqlState(), asInfluxV2 ? text : null));
    if (code == ErrorCode.UNAUTHENTICATED) {
      return response.with("WWW-Authenticate", "Bearer realm=\"tallow\"");
    }
    return code.isTemporary() ? response.with(RETRY_AFTER, "1") : response;
  }

  /** InfluxDB 2's clients show only what an error has under "message". */
  static Response of(Throwable failure, boolean asInfluxV2) {
    Throwable cause = TallowException.unwrap(failure);
    if (cause instanceof HttpRefusal refusal) {
      return refusal.response();
    }
    if (!(cause instanceof TallowException)) {
      LOG.error("a request failed", cause);
    }
    TallowException error = TallowException.of(cause);
    return error(error.code().httpStatus(), error.code(), error.getMessage(), asInfluxV2);
  }

  /**
   * Makes a failure of the rest end the message properly, with the error on a line of its own. A
   * browser drops what came just before a broken connection.
   */
  public Response endingInItsError() {
    return rest == null ? this : new Response(status, headers, content, new InlineError(rest));
  }

  private static final class InlineError implements Rest {
    private final Rest rest;
    private boolean failed;

    InlineError(Rest rest) {
      this.rest = rest;
    }

    @Override
    public CompletableFuture<Optional<ByteBuffer>> next() {
      return failed
          ? CompletableFuture.completedFuture(Optional.empty())
          : rest.next().exceptionally(this::line);
    }

    private Optional<ByteBuffer> line(Throwable failure) {
      failed = true;
      ByteBuffer error = of(failure, false).content();
      return Optional.of(
          ByteBuffer.allocate(1 + error.remaining()).put((byte) '\n').put(error).flip());
    }
  }

  public Response with(String header, String value) {
    Map<String, String> more = new LinkedHashMap<>(headers);
    more.put(header, value);
    return new Response(status, more, content, rest);
  }
}
