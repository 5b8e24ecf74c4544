package io.tallow.cli.common;

import io.tallow.client.Json;
import io.tallow.client.Rows;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints rows as an aligned table, or as JSON for scripts. */
public final class Output {
  @Option(names = "--json", description = "Print JSON instead of a table.")
  boolean json;

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init") // Picocli sets it.
  CommandSpec command;

  public void print(Rows rows) {
    out()
        .println(
            json ? Json.MAPPER.writeValueAsString(rows) : table(rows.columnNames(), rows.rows()));
  }

  /** Prints rows that have no types. As JSON, each is an object. */
  public void print(List<String> names, List<List<@Nullable Object>> rows) {
    List<Map<String, @Nullable Object>> objects = new ArrayList<>();
    for (List<@Nullable Object> row : rows) {
      Map<String, @Nullable Object> object = new LinkedHashMap<>();
      names.forEach(name -> object.put(name, row.get(object.size())));
      objects.add(object);
    }
    out().println(json ? Json.MAPPER.writeValueAsString(objects) : table(names, rows));
  }

  /** Prints a line for people, which would only get in a script's way. */
  public void remark(String line) {
    if (!json) {
      out().println(line);
    }
  }

  public void warn(String line) {
    command.commandLine().getErr().println(line);
  }

  public boolean isJson() {
    return json;
  }

  public PrintWriter out() {
    return command.commandLine().getOut();
  }

  public static String table(
      List<String> names, List<? extends List<? extends @Nullable Object>> rows) {
    List<List<String>> cells =
        rows.stream().map(row -> row.stream().map(Output::text).toList()).toList();
    List<String> header = names.stream().map(Output::text).toList();
    int[] widths = header.stream().mapToInt(String::length).toArray();
    for (List<String> row : cells) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
    }
    List<String> lines = new ArrayList<>();
    lines.add(line(header, names, widths));
    lines.add(Arrays.stream(widths).mapToObj("-"::repeat).collect(Collectors.joining("  ")));
    for (int row = 0; row < rows.size(); row++) {
      lines.add(line(cells.get(row), rows.get(row), widths));
    }
    return String.join("\n", lines);
  }

  private static String line(
      List<String> cells, List<? extends @Nullable Object> values, int[] widths) {
    List<String> padded = new ArrayList<>();
    for (int column = 0; column < widths.length; column++) {
      String cell = cells.get(column);
      String padding = " ".repeat(widths[column] - cell.length());
      padded.add(values.get(column) instanceof Number ? padding + cell : cell + padding);
    }
    return String.join("  ", padded).stripTrailing();
  }

  /** Control characters are spelled out, so that stored text cannot steer the terminal. */
  private static String text(@Nullable Object value) {
    var shown = new StringBuilder();
    Objects.toString(value, "")
        .codePoints()
        .forEach(point ->
            shown.append(
                Character.isISOControl(point)
                    ? "\\x%02x".formatted(point)
                    : Character.toString(point)));
    return shown.toString();
  }
}
