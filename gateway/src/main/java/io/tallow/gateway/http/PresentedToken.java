package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Finds the token in a request, wherever the various collectors put it. */
final class PresentedToken {
  private PresentedToken() {}

  static @Nullable String in(RequestHead head, Map<String, List<String>> parameters) {
    String header = head.header("Authorization");
    if (header == null) {
      List<String> password = parameters.get("p");
      return password == null ? null : password.getFirst();
    }
    String[] parts = header.strip().split(" ", 2);
    String value = parts.length == 2 ? parts[1].stripLeading() : "";
    return switch (parts[0].toLowerCase(Locale.ROOT)) {
      case "bearer" -> value;
      case "token" -> withoutUser(value);
      case "basic" -> withoutUser(decode(value));
      default -> null;
    };
  }

  private static String withoutUser(String credentials) {
    return credentials.substring(credentials.indexOf(':') + 1);
  }

  private static String decode(String base64) {
    try {
      return new String(Base64.getDecoder().decode(base64), UTF_8);
    } catch (IllegalArgumentException _) {
      return "";
    }
  }
}
