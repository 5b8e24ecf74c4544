package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.bytes.ByteInterner;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Reads the names that the parser could not predict. Equal names come back as one object. */
final class Names {
  static final int MAX_NAME_BYTES = 255;
  static final int MAX_NAMES = 100_000;

  private static final long BYTES_PER_NAME = 192;

  /** As written, as a text, and three times while the array of all names doubles. */
  private static final long COPIES_OF_A_NAME = 5;

  /** As InfluxDB 1 reads them, and as its export writes them. */
  private static final String ESCAPED_IN_NAMES = ", =\"";

  private static final String ESCAPED_IN_TAGS = ", =";

  private final byte[] bytes;
  private final TextScanner text;
  private final LongConsumer charge;
  private final Known tables = new Known();
  private final Known keys = new Known();

  /**
   * Names by their bytes. The seed keeps senders from choosing collisions, and changes no result.
   */
  private static final class Known {
    final ByteInterner numbers = new ByteInterner(ThreadLocalRandom.current().nextLong());

    /** Null where the bytes turned out not to be a valid name. */
    final List<@Nullable Name> byNumber = new ArrayList<>();
  }

  /** {@code charge} is told of the memory that each new name is about to take. */
  Names(Body body, TextScanner text, LongConsumer charge) {
    this.charge = charge;
    this.bytes = body.bytes();
    this.text = text;
  }

  Name table(int start) {
    int end = text.endOfToken(start, false);
    if (end == start) {
      throw new BadLine("the table name is missing");
    }
    return intern(tables, start, end, end, ESCAPED_IN_NAMES);
  }

  /** Reads a key and its equals sign. {@code kind} is "tag" or "field". */
  Name key(int start, String kind) {
    int end = text.endOfToken(start, true);
    if (end == start) {
      throw new BadLine("a " + kind + " name is missing");
    }
    if (bytes[end] != '=') {
      throw new BadLine(kind + " " + text.quote(start, end) + " has no value");
    }
    return intern(
        keys, start, end, end + 1, kind.equals("tag") ? ESCAPED_IN_TAGS : ESCAPED_IN_NAMES);
  }

  private Name intern(Known known, int start, int end, int writtenEnd, String escaped) {
    if (known.byNumber.size() > MAX_NAMES) {
      throw new BadLine("the request has more than " + MAX_NAMES + " different names");
    }
    if (end - start > 2 * MAX_NAME_BYTES) {
      throw tooLong(start, end);
    }
    // Such bytes spell one name for a tag and another for a field, so they are never predicted.
    boolean hasEscapedQuote = hasEscapedQuote(start, end);
    int keyEnd = hasEscapedQuote && escaped.equals(ESCAPED_IN_TAGS) ? end : writtenEnd;
    int number = known.numbers.intern(bytes, start, keyEnd - start);
    if (number == known.byNumber.size()) {
      charge.accept(BYTES_PER_NAME + COPIES_OF_A_NAME * (end - start));
      known.byNumber.add(null);
    }
    Name name = known.byNumber.get(number);
    if (name == null) {
      byte[] written = Arrays.copyOfRange(bytes, start, writtenEnd);
      name = new Name(decode(start, end, escaped), written, number, !hasEscapedQuote);
      known.byNumber.set(number, name);
    }
    return name;
  }

  private boolean hasEscapedQuote(int start, int end) {
    for (int at = start + 1; at < end; at++) {
      if (bytes[at] == '"' && bytes[at - 1] == '\\') {
        return true;
      }
    }
    return false;
  }

  private String decode(int start, int end, String escaped) {
    for (int i = start; i < end; i++) {
      if ((bytes[i] >= 0 && bytes[i] < ' ') || bytes[i] == 0x7f) {
        throw new BadLine("the name " + text.quote(start, end) + " has a control character");
      }
    }
    text.requireUtf8(start, end);
    byte[] plain = new byte[end - start];
    int length = text.unescape(start, end, escaped, plain, 0);
    if (length > MAX_NAME_BYTES) {
      throw tooLong(start, end);
    }
    return new String(plain, 0, length, UTF_8);
  }

  private BadLine tooLong(int start, int end) {
    return new BadLine(
        "the name " + text.quote(start, end) + " is longer than " + MAX_NAME_BYTES + " bytes");
  }
}
