package io.tallow.acceptance.influxql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Json;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URLEncoder;
import tools.jackson.databind.JsonNode;

/** Asks one database of Tallow or of InfluxDB. */
record InfluxQl(TallowClient client, String database) {

  /** The options follow the other parameters, as in {@code &epoch=s}. */
  Reply send(String query, String options) throws IOException {
    String form = "db=" + encoded(database) + "&q=" + encoded(query) + options;
    return TallowClient.retrying(() ->
        client
            .withHeader("Content-Type", "application/x-www-form-urlencoded")
            .post("/query", form.getBytes(UTF_8)));
  }

  JsonNode ask(String query) throws IOException {
    return Json.MAPPER.readTree(send(query, "").body());
  }

  /** The rows of the first series, with times in seconds. */
  String values(String query) throws IOException {
    JsonNode result =
        Json.MAPPER.readTree(send(query, "&epoch=s").orThrow().body()).at("/results/0");
    return result.has("error") ? result.toString() : result.at("/series/0/values").toString();
  }

  /** The error of the request or of its first statement, or the empty text. */
  String error(String query) throws IOException {
    return errorIn(ask(query));
  }

  static String errorIn(JsonNode reply) {
    return reply.path("error").asString("") + reply.at("/results/0/error").asString("");
  }

  static String encoded(String text) {
    return URLEncoder.encode(text, UTF_8);
  }
}
