package io.tallow.transfer;

import io.tallow.client.Parallel;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/**
 * Sends line protocol in order, one part while the next is being made, and reports refused lines
 * under their numbers in the file.
 */
final class LineSender {
  private static final int PART_SIZE = 1 << 20;
  private static final int REFUSALS_SHOWN = 10;
  private static final Pattern SOME_REFUSED = Pattern.compile("\\d refused, the rest stored: ");
  private static final Pattern NOT_TEXT = Pattern.compile("not valid UTF-8|control character");
  private static final Pattern LINE_NUMBER = Pattern.compile("\\bline (\\d{1,9}):");

  private final TallowClient client;
  private final String database;
  private final String precision;
  private final Progress progress;
  private final ByteArrayOutputStream part = new ByteArrayOutputStream();
  private LongList fileLines = new LongArrayList();
  private Future<?> sending = CompletableFuture.completedFuture(null);
  private int refusedParts;
  private boolean metOtherEncoding;

  LineSender(TallowClient client, String database, String precision, Progress progress) {
    this.client = client;
    this.database = database;
    this.precision = precision;
    this.progress = progress;
  }

  /**
   * Adds one entry, with or without its line end. It spans several lines if a string in it does.
   */
  void add(byte[] entry, long fileLine) throws IOException {
    part.writeBytes(entry);
    long line = fileLine;
    for (byte each : entry) {
      if (each == '\n') {
        fileLines.add(line++);
      }
    }
    if (entry[entry.length - 1] != '\n') {
      part.write('\n');
      fileLines.add(line);
    }
    if (part.size() >= PART_SIZE) {
      send();
    }
  }

  /** Returns when all that was added has been answered. */
  void flush() throws IOException {
    if (part.size() > 0) {
      send();
    }
    Parallel.join(sending);
  }

  void finish() throws IOException {
    flush();
    if (refusedParts > 0) {
      throw new TransferException(
          "the server refused some lines, and has stored all the others"
              + (metOtherEncoding
                  ? "; give --encoding only if the whole file is not in UTF-8"
                  : ""));
    }
  }

  private void send() throws IOException {
    byte[] body = part.toByteArray();
    LongList numbers = fileLines;
    part.reset();
    fileLines = new LongArrayList();
    Parallel.join(sending);
    sending = Parallel.start(() -> post(body, numbers));
  }

  private Reply post(byte[] body, LongList numbers) throws IOException {
    Reply reply = TallowClient.retrying(() -> client.write(database, precision, body));
    // Any other 400, such as for the precision, has stored nothing.
    if (reply.status() != 400 || !SOME_REFUSED.matcher(reply.error()).find()) {
      return reply.orThrow();
    }
    metOtherEncoding |= NOT_TEXT.matcher(reply.error()).find();
    if (++refusedParts <= REFUSALS_SHOWN) {
      progress.note(
          LINE_NUMBER
              .matcher(reply.error())
              .replaceAll(found -> {
                int index = Math.clamp(Long.parseLong(found.group(1)), 1, numbers.size()) - 1;
                return "line " + numbers.getLong(index) + ":";
              }));
    }
    return reply;
  }
}
