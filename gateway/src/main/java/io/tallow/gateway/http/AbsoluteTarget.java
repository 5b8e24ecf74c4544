package io.tallow.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request may name a whole URL in place of a path, as clients do when they talk to a proxy. */
final class AbsoluteTarget {
  private static final Pattern URL = Pattern.compile("(?i)https?://([^/?#@]+)(?:/|(?=\\?)|$)(.*)");

  private AbsoluteTarget() {}

  /** The URL's host takes the place of the Host header (RFC 9112, section 3.2.2). */
  static void makeRelative(HttpRequest request) {
    if (request.uri().startsWith("/")) {
      return;
    }
    Matcher url = URL.matcher(request.uri());
    if (url.matches()) {
      request.headers().set(HttpHeaderNames.HOST, url.group(1));
      request.setUri("/" + url.group(2));
    }
  }
}
