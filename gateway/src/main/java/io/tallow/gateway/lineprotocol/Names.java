package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Reads the names that the parser could not predict. Equal names come back as one object. */
final class Names {
  static final int MAX_NAME_BYTES = 255;
  static final int MAX_NAMES = 100_000;

  private final byte[] bytes;
  private final TextScanner text;
  private final ByteBuffer probe;
  private final Map<ByteBuffer, Name> tables = new HashMap<>();
  private final Map<ByteBuffer, Name> keys = new HashMap<>();

  Names(Body body, TextScanner text) {
    this.bytes = body.bytes();
    this.text = text;
    this.probe = ByteBuffer.wrap(bytes);
  }

  Name table(int start) {
    int end = text.endOfToken(start, false);
    if (end == start) {
      throw new BadLine("the table name is missing");
    }
    return intern(tables, start, end, end);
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
    return intern(keys, start, end, end + 1);
  }

  private Name intern(Map<ByteBuffer, Name> known, int start, int end, int writtenEnd) {
    Name name = known.get(probe.limit(writtenEnd).position(start));
    if (name == null) {
      if (known.size() >= MAX_NAMES) {
        throw new BadLine("the request has more than " + MAX_NAMES + " different names");
      }
      byte[] written = Arrays.copyOfRange(bytes, start, writtenEnd);
      name = new Name(decode(start, end, writtenEnd > end), written);
      known.put(ByteBuffer.wrap(written), name);
    }
    return name;
  }

  private String decode(int start, int end, boolean isKey) {
    for (int i = start; i < end; i++) {
      if ((bytes[i] >= 0 && bytes[i] < ' ') || bytes[i] == 0x7f) {
        throw new BadLine("the name " + text.quote(start, end) + " has a control character");
      }
    }
    text.requireUtf8(start, end);
    byte[] plain = new byte[end - start];
    int length = text.unescape(start, end, isKey ? ", =" : ", ", plain, 0);
    if (length > MAX_NAME_BYTES) {
      throw new BadLine(
          "the name " + text.quote(start, end) + " is longer than " + MAX_NAME_BYTES + " bytes");
    }
    return new String(plain, 0, length, UTF_8);
  }
}
