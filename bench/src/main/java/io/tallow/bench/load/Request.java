package io.tallow.bench.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;

/** An HTTP POST. The body is not copied, so it must not change while the request is in use. */
public final class Request {
  final String target;
  final Map<String, String> headers;
  final byte[] body;
  final int length;

  private Request(String target, Map<String, String> headers, byte[] body, int length) {
    this.target = target;
    this.headers = headers;
    this.body = body;
    this.length = length;
  }

  public static Request post(String target, byte[] body, int length) {
    return new Request(target, Map.of(), body, length);
  }

  public static Request post(String target, byte[] body) {
    return post(target, body, body.length);
  }

  public static Request post(String target, String body) {
    return post(target, body.getBytes(UTF_8));
  }

  public static Request sql(String database, String statement) {
    return post("/sql?db=" + database, statement);
  }

  public Request with(String header, String value) {
    var extended = new HashMap<>(headers);
    extended.put(header, value);
    return new Request(target, extended, body, length);
  }
}
