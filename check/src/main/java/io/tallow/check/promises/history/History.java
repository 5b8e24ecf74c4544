package io.tallow.check.promises.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** The events of a run, in order of their start. */
public record History(List<Event> events) {
  public static final String FILE_NAME = "history.jsonl.gz";

  public History {
    events = events.stream().sorted(Comparator.comparingLong(Event::start)).toList();
  }

  public static History read(Path file) throws IOException {
    try (var lines =
        new BufferedReader(
            new InputStreamReader(new GZIPInputStream(Files.newInputStream(file)), UTF_8))) {
      return new History(
          lines.lines().map(line -> Json.MAPPER.readValue(line, Event.class)).toList());
    }
  }

  public History with(List<? extends Event> more) {
    return new History(Stream.<Event>concat(events.stream(), more.stream()).toList());
  }

  public <T extends Event> List<T> all(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
