package io.tallow.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.client.Json;
import io.tallow.client.Rows;
import io.tallow.influxql.Reply;
import io.tallow.simulation.TextClient.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Reads the reply to one statement of InfluxQL as rows: each has its tags, then its columns. */
final class InfluxQlRows {
  private InfluxQlRows() {}

  static CompletableFuture<Answer> of(Reply reply) {
    return text(reply, "").thenApply(InfluxQlRows::parse);
  }

  private static CompletableFuture<String> text(Reply reply, String soFar) {
    return reply.isEnded()
        ? completedFuture(soFar)
        : reply.next().thenCompose(piece -> text(reply, soFar + UTF_8.decode(piece)));
  }

  private static Answer parse(String json) {
    JsonNode result = Json.MAPPER.readTree(json).at("/results/0");
    List<Rows.Column> columns = new ArrayList<>();
    List<List<Object>> rows = new ArrayList<>();
    for (JsonNode series : result.path("series")) {
      columns.clear();
      series.path("tags").propertyNames().forEach(tag -> columns.add(new Rows.Column(tag, "")));
      series.path("columns").forEach(name -> columns.add(new Rows.Column(name.asString(), "")));
      for (JsonNode values : series.path("values")) {
        List<Object> row = new ArrayList<>();
        series.path("tags").forEach(tag -> row.add(tag.asString()));
        values.forEach(value -> row.add(cell(value)));
        rows.add(row);
      }
    }
    String error = result.path("error").asString("");
    return new Answer(error.isEmpty() ? 200 : 400, new Rows(columns, rows), error);
  }

  private static Object cell(JsonNode value) {
    if (value.isNull()) {
      return null;
    }
    return value.isIntegralNumber() ? (Object) value.asLong() : value.asString();
  }
}
