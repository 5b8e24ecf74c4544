package io.tallow.cli.transfer;

import java.io.IOException;
import java.io.Reader;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Imports a file of line protocol. It only cuts the file between entries; the server parses. */
final class LineImport {
  private static final int LONGEST_ENTRY = 16 << 20;
  private static final Pattern COARSE_TIME = Pattern.compile(" (1\\d{9}((?:\\d{3}){0,2}))\\s*$");

  /** The parts of an entry. Only inside a string does a newline not end it. */
  private enum Place {
    START,
    COMMENT,
    KEY,
    FIELDS,
    VALUE_START,
    STRING
  }

  private final LineSender sender;
  private final boolean precisionGiven;
  private final Progress progress;
  private final InfluxDump dump = new InfluxDump();
  private final StringBuilder entry = new StringBuilder();
  private Place place = Place.START;
  private boolean escaped;
  private boolean afterReturn;
  private long line = 1;
  private long entryLine = 1;
  private long entries;

  LineImport(LineSender sender, boolean precisionGiven, Progress progress) {
    this.precisionGiven = precisionGiven;
    this.sender = sender;
    this.progress = progress;
  }

  /** Returns the number of entries. */
  long run(SourceFile file) throws IOException {
    char[] buffer = new char[1 << 16];
    try (Reader text = file.open()) {
      for (int length; (length = text.read(buffer)) >= 0; ) {
        int start = 0;
        for (int index = 0; index < length; index++) {
          if (endsEntry(buffer[index])) {
            buffer[index] = '\n';
            String rest = new String(buffer, start, index + 1 - start);
            start = index + 1;
            finishEntry(rest);
          }
        }
        if (entry.append(buffer, start, length - start).length() > LONGEST_ENTRY) {
          throw new TransferException("line " + entryLine + " does not end; is a quote missing?");
        }
        progress.show("importing", entries, 0);
      }
    }
    finishEntry("\n");
    sender.finish();
    return entries;
  }

  private void finishEntry(String rest) throws IOException {
    String text = entry.isEmpty() ? rest : entry + rest;
    if (place == Place.COMMENT) {
      dump.observeComment(text.strip(), entryLine);
    } else if (place != Place.START && !dump.isStatement(text)) {
      if (entries++ == 0 && !precisionGiven) {
        refuseCoarseTime(text);
      }
      sender.add(text, entryLine);
    }
    entry.setLength(0);
    entryLine = line;
    place = Place.START;
  }

  /** As nanoseconds, a time of this century in another unit would land in January 1970. */
  private void refuseCoarseTime(String text) throws TransferException {
    Matcher time = COARSE_TIME.matcher(text);
    if (time.find()) {
      throw new TransferException(
          "line %d: as nanoseconds, %s is in 1970; give --precision %s, or ns if that is meant"
              .formatted(
                  entryLine,
                  time.group(1),
                  List.of("s", "ms", "us").get(time.group(2).length() / 3)));
    }
  }

  private boolean endsEntry(char next) {
    // Outside strings a backslash does not escape a backslash.
    boolean plain = !escaped;
    escaped = next == '\\' && (plain || place != Place.STRING);
    boolean counted = afterReturn && next == '\n';
    afterReturn = next == '\r' && place != Place.STRING;
    if (next == '\n' || afterReturn) {
      line += counted ? 0 : 1;
      return place != Place.STRING;
    }
    place =
        switch (place) {
          case START -> next == '#' ? Place.COMMENT : next == ' ' ? place : Place.KEY;
          case COMMENT -> place;
          case KEY -> plain && next == ' ' ? Place.FIELDS : place;
          case FIELDS -> plain && next == '=' ? Place.VALUE_START : place;
          case VALUE_START -> next == '"' ? Place.STRING : Place.FIELDS;
          case STRING -> plain && next == '"' ? Place.FIELDS : place;
        };
    return false;
  }
}
