package io.tallow.gateway.postgres;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One message from a client, and a cursor over its fields. */
final class Message {
  /** The type given to a connection's first message, which has none on the wire. */
  static final char STARTUP = '\0';

  private final char type;
  private final ByteBuffer body;
  private final @Nullable TallowException refusal;

  Message(char type, byte[] body) {
    this(type, body, null);
  }

  private Message(char type, byte[] body, @Nullable TallowException refusal) {
    this.type = type;
    this.body = ByteBuffer.wrap(body);
    this.refusal = refusal;
  }

  /** One whose body was dropped. It fails in its turn, when any of its fields is read. */
  static Message refused(char type, TallowException refusal) {
    return new Message(type, new byte[0], refusal);
  }

  static TallowException violation(String what) {
    return new TallowException(ErrorCode.PROTOCOL_VIOLATION, what);
  }

  static String decodeText(byte[] bytes) {
    String text = new String(bytes, StandardCharsets.UTF_8);
    if (text.indexOf('\uFFFD') < 0) {
      return text;
    }
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new TallowException(ErrorCode.INVALID_TEXT, "invalid byte sequence for encoding UTF8");
    }
  }

  char type() {
    return type;
  }

  int length() {
    return body.capacity();
  }

  byte[] all() {
    return need(0).array();
  }

  char character() {
    return (char) need(1).get();
  }

  int unsignedShort() {
    return need(Short.BYTES).getChar();
  }

  int integer() {
    return need(Integer.BYTES).getInt();
  }

  long longInteger() {
    return need(Long.BYTES).getLong();
  }

  /** Text up to a zero byte. */
  String text() {
    int end = body.position();
    while (end < body.limit() && body.get(end) != 0) {
      end++;
    }
    String text = decodeText(bytes(end - body.position()));
    need(1).get();
    return text;
  }

  /** A value led by its length, or null for SQL's NULL. */
  byte @Nullable [] value() {
    int length = integer();
    return length == -1 ? null : bytes(length);
  }

  /** Format codes, led by their count: true for binary. */
  List<Boolean> formats() {
    List<Boolean> binary = new ArrayList<>();
    for (int count = unsignedShort(); count > 0; count--) {
      int code = unsignedShort();
      if (code > 1) {
        throw violation("unsupported format code: " + code);
      }
      binary.add(code == 1);
    }
    return binary;
  }

  /** No format means text, and a single one is for all values. */
  static boolean isBinary(List<Boolean> formats, int index) {
    return !formats.isEmpty() && formats.get(formats.size() == 1 ? 0 : index);
  }

  private byte[] bytes(int length) {
    need(length);
    byte[] bytes = new byte[length];
    body.get(bytes);
    return bytes;
  }

  private ByteBuffer need(int bytes) {
    if (refusal != null) {
      throw refusal;
    }
    if (bytes < 0 || body.remaining() < bytes) {
      throw violation("invalid message format");
    }
    return body;
  }
}
