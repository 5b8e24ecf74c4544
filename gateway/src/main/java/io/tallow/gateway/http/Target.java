package io.tallow.gateway.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a request asks for: a path and its parameters. A client's requests often share one. */
final class Target {
  private static final Pattern URL = Pattern.compile("(?i)https?://([^/?#@]+)(?:/|(?=\\?)|$)(.*)");
  private static final Pattern DEFAULT_POLICY = Pattern.compile("/(autogen|default)?$");

  /** As it was sent. */
  final String text;

  /** It is there if the request named a whole URL, as clients do when they talk to a proxy. */
  final @Nullable String host;

  final String path;
  final Map<String, List<String>> parameters;

  /** By InfluxDB's first or second spelling. */
  final @Nullable String database;

  Target(String text) {
    this.text = text;
    Matcher url = text.startsWith("/") ? null : URL.matcher(text);
    QueryStringDecoder decoder;
    if (url != null && url.matches()) {
      host = url.group(1);
      decoder = new QueryStringDecoder("/" + url.group(2));
    } else {
      host = null;
      decoder = new QueryStringDecoder(text);
    }
    path = decoder.rawPath();
    parameters = HttpServer.parametersOf(decoder);
    String bucket = parameter("bucket");
    database = bucket == null ? parameter("db") : DEFAULT_POLICY.matcher(bucket).replaceFirst("");
  }

  @Nullable String parameter(String name) {
    List<String> values = parameters.get(name);
    return values == null || values.getFirst().isEmpty() ? null : values.getFirst();
  }
}
