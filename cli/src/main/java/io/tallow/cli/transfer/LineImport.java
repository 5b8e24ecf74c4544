package io.tallow.cli.transfer;

import java.io.IOException;
import java.io.Reader;

/** Imports a file of line protocol. It only cuts the file between entries; the server parses. */
final class LineImport {
  private static final int LONGEST_ENTRY = 16 << 20;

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
  private final Progress progress;
  private final StringBuilder entry = new StringBuilder();
  private Place place = Place.START;
  private boolean escaped;
  private long line = 1;
  private long entryLine = 1;
  private long entries;

  LineImport(LineSender sender, Progress progress) {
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
    if (place != Place.START && place != Place.COMMENT) {
      sender.add(entry.isEmpty() ? rest : entry + rest, entryLine);
      entries++;
    }
    entry.setLength(0);
    entryLine = line;
    place = Place.START;
  }

  private boolean endsEntry(char next) {
    // Outside strings a backslash does not escape a backslash.
    boolean plain = !escaped;
    escaped = next == '\\' && (plain || place != Place.STRING);
    if (next == '\n') {
      line++;
      return place != Place.STRING;
    }
    place =
        switch (place) {
          case START ->
              next == '#' ? Place.COMMENT : next == ' ' || next == '\r' ? place : Place.KEY;
          case COMMENT -> place;
          case KEY -> plain && next == ' ' ? Place.FIELDS : place;
          case FIELDS -> plain && next == '=' ? Place.VALUE_START : place;
          case VALUE_START -> next == '"' ? Place.STRING : Place.FIELDS;
          case STRING -> plain && next == '"' ? Place.FIELDS : place;
        };
    return false;
  }
}
