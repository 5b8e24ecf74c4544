package io.tallow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.http.HttpHeaders;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/** An HTTP reply of any status. */
public final class Reply {
  private final int status;
  private final HttpHeaders headers;
  private final byte[] body;

  public Reply(int status, HttpHeaders headers, byte[] body) {
    this.status = status;
    this.headers = headers;
    this.body = body;
  }

  /** The reply as it would have been, had an error come before its status. */
  public Reply failedLate(int errorStatus, byte[] error) {
    return new Reply(errorStatus, headers, error);
  }

  public int status() {
    return status;
  }

  public boolean succeeded() {
    return status / 100 == 2;
  }

  /** Whether the failure is temporary, so that the same request may be sent again. */
  public boolean retryable() {
    return status == 503;
  }

  public Optional<String> header(String name) {
    return headers.firstValue(name);
  }

  public byte[] body() {
    return body;
  }

  public String text() {
    return new String(body, UTF_8);
  }

  /** The server's error message, or the whole body if it has none. */
  public String error() {
    return field("error").orElseGet(this::text);
  }

  /** The SQLSTATE of a failed statement, or the empty string. */
  public String code() {
    return field("code").orElse("");
  }

  /** What the server says about the outcome of a statement without rows. */
  public Optional<String> notice() {
    return field("notice");
  }

  /** Returns this reply if it succeeded, and throws otherwise. */
  public Reply orThrow() throws RefusedException {
    if (!succeeded()) {
      throw new RefusedException(this);
    }
    return this;
  }

  /** The result of a statement, to be shown or saved: no numeric is rounded. */
  public Rows exactRows() throws RefusedException {
    return ExactRows.read(orThrow().body);
  }

  /** The result of a statement, with fractions as doubles. */
  public Rows rows() throws RefusedException {
    return Json.MAPPER.readValue(orThrow().body, Rows.class);
  }

  private Optional<String> field(String name) {
    try {
      return Json.MAPPER.readTree(body).path(name).stringValueOpt();
    } catch (JacksonException notJson) {
      return Optional.empty();
    }
  }

  @Override
  public String toString() {
    return succeeded() ? "HTTP " + status : "HTTP " + status + ": " + error();
  }
}
