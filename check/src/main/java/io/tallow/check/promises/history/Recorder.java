package io.tallow.check.promises.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.client.Json;
import java.io.BufferedWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;

/** Appends events to a history file, one JSON object a line. Thread-safe. */
public final class Recorder implements Closeable {
  private final Writer file;

  public Recorder(Path path) throws IOException {
    var compressed = new GZIPOutputStream(Files.newOutputStream(path), 1 << 16);
    file = new BufferedWriter(new OutputStreamWriter(compressed, UTF_8));
  }

  public void add(Event event) {
    String line = Json.MAPPER.writeValueAsString(event) + "\n";
    try {
      file.write(line);
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot record the history", failure);
    }
  }

  /** Records a broken promise. */
  public void report(Promise promise, String text) {
    add(new Event.Finding(RunClock.now(), promise, text));
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
