package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.LineEnds;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Imports a file of line protocol. It only cuts the file between entries. The server parses, and so
 * refuses just the lines whose bytes are no UTF-8.
 */
final class LineImport {
  /** How far ahead a string's end is looked for. That is far more than any good line takes. */
  private static final int LOOKAHEAD = 4 << 20;

  private static final Pattern COARSE_TIME = Pattern.compile(" (1\\d{9}((?:\\d{3}){0,2}))\\s*$");

  private final LineSender sender;
  private final @Nullable String writtenTable;
  private final boolean precisionGiven;
  private final Progress progress;
  private final InfluxDump dump = new InfluxDump();
  private long entryLine = 1;
  private boolean inEndlessLine;
  private long entries;

  LineImport(LineSender sender, @Nullable String table, boolean precisionGiven, Progress progress) {
    this.writtenTable = table == null ? null : LineWriter.escapeTable(table);
    this.precisionGiven = precisionGiven;
    this.sender = sender;
    this.progress = progress;
  }

  /** Returns the number of entries. */
  long run(SourceFile file) throws IOException {
    try (InputStream bytes = file.openBytes()) {
      byte[] window = new byte[2 * LOOKAHEAD + Body.PADDING];
      int length = bytes.readNBytes(window, 0, 2 * LOOKAHEAD);
      while (length == 2 * LOOKAHEAD) {
        int taken = Math.min(length, takeEntries(new Body(window, length), LOOKAHEAD));
        progress.show("importing", entries, 0);
        length -= taken;
        System.arraycopy(window, taken, window, 0, length);
        length += bytes.readNBytes(window, length, taken);
      }
      takeEntries(new Body(window, length), 0);
    }
    sender.finish();
    return entries;
  }

  /** Takes entries until at most {@code kept} bytes are left, and returns where those begin. */
  private int takeEntries(Body body, int kept) throws IOException {
    byte[] bytes = body.bytes();
    var ends = new LineEnds(body);
    int start = 0;
    while (start < body.length() - kept) {
      start = ends.skipByteOrderMark(start);
      int end = ends.find(start);
      if (end == LineEnds.UNKNOWN) {
        end = ends.endOfDoubt(start);
        if (kept > 0 && end >= body.length() - 1) {
          // What follows the window may be text or lines.
          sender.flush();
          throw new TransferException(
              "line %d: %s; the import stopped before this line, so mend or remove it"
                  .formatted(entryLine, LineEnds.WHY_UNKNOWN));
        }
      }
      String text = new String(bytes, start, end - start, UTF_8);
      // The server refuses the start of a line that outgrows the window, and the rest is no line.
      if (!inEndlessLine) {
        take(text, Arrays.copyOfRange(bytes, start, end));
      }
      inEndlessLine = end >= body.length() - 1;
      entryLine += text.chars().filter(each -> each == '\n').count() + (inEndlessLine ? 0 : 1);
      start = inEndlessLine ? end : end + (bytes[end] == '\r' && bytes[end + 1] == '\n' ? 2 : 1);
      if (inEndlessLine) {
        break;
      }
    }
    return start;
  }

  private void take(String text, byte[] entry) throws IOException {
    String bare = text.stripLeading();
    if (bare.startsWith("#")) {
      dump.observeComment(bare.strip(), entryLine);
    } else if (!bare.isEmpty() && !dump.isStatement(text)) {
      requireTable(bare);
      if (entries++ == 0 && !precisionGiven) {
        refuseCoarseTime(text);
      }
      sender.add(entry, entryLine);
    }
  }

  /** A user who names a copy must not overwrite the table that the lines were exported from. */
  private void requireTable(String entry) throws IOException {
    if (writtenTable != null
        && !entry.startsWith(writtenTable + ",")
        && !entry.startsWith(writtenTable + " ")) {
      sender.flush();
      throw new TransferException(
          ("line %d is not for --table, and line protocol names its own table; the import stopped"
                  + " before this line. Leave out --table, or use CSV to fill another table")
              .formatted(entryLine));
    }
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
}
