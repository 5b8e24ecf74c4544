package io.tallow.gateway.http;

import io.tallow.model.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All that a gateway serves over HTTP. */
public final class Endpoints {
  private final Map<String, Map<String, Endpoint>> byPath = new HashMap<>();

  public void add(Endpoint endpoint) {
    byPath.computeIfAbsent(endpoint.path(), _ -> new TreeMap<>()).put(endpoint.method(), endpoint);
  }

  public List<Endpoint> all() {
    return new TreeMap<>(byPath)
        .values().stream().flatMap(methods -> methods.values().stream()).toList();
  }

  /** Finds the endpoint, or else one that explains why there is none. */
  Endpoint find(String method, String path) {
    Map<String, Endpoint> methods = byPath.getOrDefault(path, Map.of());
    Endpoint endpoint = methods.get(method.equals("HEAD") ? "GET" : method);
    if (endpoint != null) {
      return endpoint;
    }
    if (methods.isEmpty()) {
      throw new HttpRefusal(
          Response.error(ErrorCode.UNKNOWN_OBJECT, "there is no endpoint " + path));
    }
    String allowed = String.join(", ", methods.keySet());
    throw new HttpRefusal(
        Response.error(405, ErrorCode.NOT_SUPPORTED, path + " takes " + allowed)
            .with("Allow", allowed));
  }
}
