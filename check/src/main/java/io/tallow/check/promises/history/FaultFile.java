package io.tallow.check.promises.history;

import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the times of faults that somebody else caused. A line is {@code START END KIND HOST...},
 * with times in Unix seconds or RFC 3339, and {@code -} for a fault that never ended.
 */
public final class FaultFile {
  private static final long NEVER = RunClock.micros(Instant.parse("2200-01-01T00:00:00Z"));

  private FaultFile() {}

  public static List<Fault> read(Path file) throws IOException {
    var faults = new ArrayList<Fault>();
    List<String> lines = Files.readAllLines(file);
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      try {
        faults.add(parse(List.of(line.split("\\s+", -1))));
      } catch (IllegalArgumentException | DateTimeParseException bad) {
        throw new IOException(
            "%s, line %d: expected START END KIND HOST..., with times in Unix seconds or RFC 3339: %s"
                .formatted(file, index + 1, bad.getMessage()),
            bad);
      }
    }
    return faults;
  }

  private static Fault parse(List<String> words) {
    if (words.size() < 4) {
      throw new IllegalArgumentException("the line has only " + words.size() + " words");
    }
    long start = time(words.get(0));
    long end = words.get(1).equals("-") ? NEVER : time(words.get(1));
    if (end < start) {
      throw new IllegalArgumentException("the fault ends before it starts");
    }
    return new Fault(words.get(2), words.subList(3, words.size()), List.of(), start, end);
  }

  private static long time(String text) {
    return text.contains("T")
        ? RunClock.micros(Instant.parse(text))
        : new BigDecimal(text).movePointRight(6).longValue();
  }
}
