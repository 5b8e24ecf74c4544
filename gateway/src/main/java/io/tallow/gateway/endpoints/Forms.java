package io.tallow.gateway.endpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.multipart.DefaultHttpDataFactory;
import io.netty.handler.codec.http.multipart.HttpData;
import io.netty.handler.codec.http.multipart.HttpPostMultipartRequestDecoder;
import io.netty.handler.codec.http.multipart.InterfaceHttpData;
import io.tallow.gateway.http.HttpCall;
import io.tallow.gateway.http.HttpRefusal;
import io.tallow.gateway.http.HttpServer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.io.EOFException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the parameters of a request from its URL and the form in its body, as InfluxDB does. */
final class Forms {
  /** It is decoded on the loop, and slowly if it is made of headers. */
  private static final int MOST_MULTIPART_BYTES = 1 << 20;

  private Forms() {}

  /** An absent or empty parameter is null. */
  static Function<String, @Nullable String> parametersOf(HttpCall call) {
    if (call.body().length() == 0) {
      // Some clients name an encoding in every request.
      return call::parameter;
    }
    if (call.header("Content-Encoding") != null) {
      throw HttpRefusal.unsupportedMedia("a statement cannot be compressed");
    }
    // A body that is no UTF-8 is refused here, whatever its form.
    String body = call.text();
    String type = call.header("Content-Type");
    if (type != null && type.toLowerCase(Locale.ROOT).startsWith("multipart/form-data")) {
      Map<String, String> parts = partsOf(call, type, body);
      return name -> either(call.parameter(name), parts.get(name));
    }
    Map<String, List<String>> form = HttpServer.parametersOf(new QueryStringDecoder(body, false));
    return name -> either(form.getOrDefault(name, List.of("")).getFirst(), call.parameter(name));
  }

  private static @Nullable String either(@Nullable String first, @Nullable String second) {
    String value = first == null || first.isEmpty() ? second : first;
    return value == null || value.isEmpty() ? null : value;
  }

  private static Map<String, String> partsOf(HttpCall call, String type, String body) {
    if (call.body().length() > MOST_MULTIPART_BYTES) {
      throw new TallowException(
          ErrorCode.LIMIT_EXCEEDED, "a multipart form may have 1 MiB; send a URL-encoded one");
    }
    var content = Unpooled.wrappedBuffer(call.body().bytes(), 0, call.body().length());
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/", content);
    try {
      request.headers().set("Content-Type", type);
      var decoder = new HttpPostMultipartRequestDecoder(new DefaultHttpDataFactory(false), request);
      try {
        // The decoder leaves out a part that was cut off, which may be the policy.
        if (decoder.currentPartialHttpData() != null || !body.stripTrailing().endsWith("--")) {
          throw new EOFException();
        }
        Map<String, String> parts = new HashMap<>();
        for (InterfaceHttpData part : decoder.getBodyHttpDatas()) {
          parts.putIfAbsent(part.getName(), new String(((HttpData) part).get(), UTF_8));
        }
        return parts;
      } finally {
        decoder.destroy();
      }
    } catch (IOException | RuntimeException _) {
      // The library has no one exception for bad input.
      throw new TallowException(
          ErrorCode.INVALID_VALUE, "the multipart form is malformed, or has too many parts");
    }
  }
}
