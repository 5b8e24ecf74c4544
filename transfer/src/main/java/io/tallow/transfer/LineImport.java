package io.tallow.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.gateway.lineprotocol.Body;
import io.tallow.gateway.lineprotocol.LineEnds;
import java.io.IOException;
import java.io.Reader;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Imports a file of line protocol. It only cuts the file between entries; the server parses. */
final class LineImport {
  /** How far ahead a string's end is looked for. That is far more than any good line takes. */
  private static final int LOOKAHEAD = 4 << 20;

  private static final Pattern COARSE_TIME = Pattern.compile(" (1\\d{9}((?:\\d{3}){0,2}))\\s*$");

  private final LineSender sender;
  private final boolean precisionGiven;
  private final Progress progress;
  private final InfluxDump dump = new InfluxDump();
  private long entryLine = 1;
  private boolean inEndlessLine;
  private long entries;

  LineImport(LineSender sender, boolean precisionGiven, Progress progress) {
    this.precisionGiven = precisionGiven;
    this.sender = sender;
    this.progress = progress;
  }

  /** Returns the number of entries. */
  long run(SourceFile file) throws IOException {
    char[] buffer = new char[1 << 16];
    var window = new StringBuilder();
    try (Reader text = file.open()) {
      for (int length; (length = text.read(buffer)) >= 0; ) {
        window.append(buffer, 0, length);
        if (window.length() >= 2 * LOOKAHEAD && !Character.isHighSurrogate(buffer[length - 1])) {
          takeEntries(window, LOOKAHEAD);
          progress.show("importing", entries, 0);
        }
      }
    }
    takeEntries(window, 0);
    sender.finish();
    return entries;
  }

  /** Takes entries out of the window until at most so many bytes are left. */
  private void takeEntries(StringBuilder window, int kept) throws IOException {
    Body body = Body.copyOf(window.toString().getBytes(UTF_8));
    byte[] bytes = body.bytes();
    var ends = new LineEnds(body);
    int start = 0;
    while (start < body.length() - kept) {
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
        take(text);
      }
      inEndlessLine = end >= body.length() - 1;
      entryLine += text.chars().filter(each -> each == '\n').count() + (inEndlessLine ? 0 : 1);
      start = inEndlessLine ? end : end + (bytes[end] == '\r' && bytes[end + 1] == '\n' ? 2 : 1);
      if (inEndlessLine) {
        break;
      }
    }
    window.setLength(0);
    window.append(new String(bytes, start, Math.max(0, body.length() - start), UTF_8));
  }

  private void take(String text) throws IOException {
    String bare = text.stripLeading();
    if (bare.startsWith("#")) {
      dump.observeComment(bare.strip(), entryLine);
    } else if (!bare.isEmpty() && !dump.isStatement(text)) {
      if (entries++ == 0 && !precisionGiven) {
        refuseCoarseTime(text);
      }
      sender.add(text + "\n", entryLine);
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
