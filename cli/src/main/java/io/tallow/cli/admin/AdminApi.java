package io.tallow.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.GatewayOptions;
import io.tallow.client.Json;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import io.tallow.wire.Reports.Procedure;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.PropertyNamingStrategies;

/** A gateway's {@code /admin} endpoints, and the options of the commands that call them. */
public final class AdminApi {
  private static final ObjectMapper MAPPER =
      Json.MAPPER.rebuild().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();
  private static final int PROGRESS_SECONDS = 2;

  @Mixin GatewayOptions gateway = new GatewayOptions();

  /**
   * Asks for a path with query parameters given as name, value, name, value. Nulls are left out.
   */
  Reply get(String path, @Nullable Object... parameters) throws IOException {
    TallowClient client = gateway.client();
    return TallowClient.retrying(() -> client.get(target(path, parameters))).orThrow();
  }

  Reply post(String path, @Nullable Object... parameters) throws IOException {
    TallowClient client = gateway.client().withNewKey();
    return TallowClient.retrying(() -> client.post(target(path, parameters), new byte[0]))
        .orThrow();
  }

  static <T> T read(Reply reply, Class<T> type) {
    return MAPPER.readValue(reply.body(), type);
  }

  /** Starts a procedure, and reports its progress until it ends. */
  void run(String path, @Nullable Object... parameters) throws IOException {
    List<@Nullable Object> withoutWait = new ArrayList<>();
    Collections.addAll(withoutWait, parameters);
    withoutWait.addAll(List.of("wait", 0));
    Procedure procedure = read(post(path, withoutWait.toArray()), Procedure.class);
    String shown = "";
    while (procedure.finishedAtMillis() == 0) {
      procedure =
          read(
              get("procedures/show", "id", procedure.id(), "wait", PROGRESS_SECONDS),
              Procedure.class);
      String progress =
          procedure.step()
              + (procedure.waitingFor() == null ? "" : ", waiting for " + procedure.waitingFor())
              + (procedure.error() == null ? "" : " (" + procedure.error() + ")");
      if (procedure.finishedAtMillis() == 0 && !progress.equals(shown)) {
        System.err.println("procedure " + procedure.id() + ": " + progress);
        shown = progress;
      }
    }
    if (!procedure.state().equals("succeeded")) {
      throw new IOException(
          "procedure " + procedure.id() + " " + procedure.state() + ": " + procedure.error());
    }
    if (procedure.error() != null) {
      throw new IOException("procedure " + procedure.id() + ": " + procedure.error());
    }
    System.out.println(procedure.type() + " of " + procedure.target() + " succeeded");
  }

  private static String target(String path, @Nullable Object[] parameters) {
    List<String> query = new ArrayList<>();
    for (int i = 0; i < parameters.length; i += 2) {
      Object value = parameters[i + 1];
      if (value != null) {
        query.add(parameters[i] + "=" + URLEncoder.encode(value.toString(), UTF_8));
      }
    }
    return "/admin/" + path + "?" + String.join("&", query);
  }
}
