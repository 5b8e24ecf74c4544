package io.tallow.acceptance.influxql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Json;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Sends statements about {@link Farms} in the ways of InfluxDB's clients, and to either policy. */
final class RandomRequests {
  private final Random random;

  /** Where a request has its parameters. */
  enum Carrier {
    GET,
    POSTED_URL,
    FORM,
    MULTIPART,
    UPLOADED_FILE
  }

  record Sent(Carrier carrier, Map<String, String> parameters, Map<String, String> headers) {
    String statement() {
      return parameters.get("q");
    }

    JsonNode to(TallowClient server) throws IOException {
      return Json.MAPPER.readTree(TallowClient.retrying(() -> send(server)).body());
    }

    private Reply send(TallowClient server) throws IOException {
      TallowClient client = server;
      for (var header : headers.entrySet()) {
        client = client.withHeader(header.getKey(), header.getValue());
      }
      String form =
          parameters.entrySet().stream()
              .map(each -> each.getKey() + "=" + InfluxQl.encoded(each.getValue()))
              .collect(Collectors.joining("&"));
      return switch (carrier) {
        case GET -> client.get("/query?" + form);
        case POSTED_URL -> client.post("/query?" + form, new byte[0]);
        case FORM -> post(client, "application/x-www-form-urlencoded", form);
        case MULTIPART -> post(client, "multipart/form-data; boundary=\"a-1\"", parts("q"));
        case UPLOADED_FILE ->
            post(client, "multipart/form-data; boundary=a-1", parts("\"q\"; filename=\"q.txt\""));
      };
    }

    private String parts(String nameOfStatement) {
      StringBuilder body = new StringBuilder();
      parameters.forEach((name, value) ->
          body.append(
              "--a-1\r\nContent-Type: text/plain; charset=utf-8\r\nContent-Disposition: form-data; name=%s\r\n\r\n%s\r\n"
                  .formatted(name.equals("q") ? nameOfStatement : name, value)));
      return body + "--a-1--\r\n";
    }

    private static Reply post(TallowClient client, String type, String body) throws IOException {
      return client.withHeader("Content-Type", type).post("/query", body.getBytes(UTF_8));
    }
  }

  RandomRequests(long seed) {
    random = new Random(seed);
  }

  static Sent plain(String statement) {
    return new Sent(Carrier.FORM, Map.of("db", "farms", "q", statement), Map.of());
  }

  Sent of(String statement) {
    Carrier carrier = Carrier.values()[random.nextInt(Carrier.values().length)];
    String qualifier = any("", "raw.", "autogen.", "farms..", "farms.raw.");
    Map<String, String> parameters = new TreeMap<>();
    parameters.put("q", statement.replaceFirst("FROM (?=turbines|grid|/)", "FROM " + qualifier));
    parameters.put("db", "farms");
    parameters.put("rp", any("", "raw", "raw", "autogen"));
    parameters.put("epoch", any("", "ms", "s", "ns"));
    parameters.put("chunked", any("", "false"));
    parameters.put("pretty", any("", "true"));
    parameters.put("params", any("", "{}", "{\"unused\": null}"));
    Map<String, String> headers = new HashMap<>();
    headers.put("Accept", any("*/*", "application/json", "text/csv; q=0.1, application/json"));
    if ((carrier == Carrier.GET || carrier == Carrier.POSTED_URL) && random.nextBoolean()) {
      headers.put("Content-Encoding", "gzip");
    }
    return new Sent(carrier, parameters, headers);
  }

  private String any(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
