package io.tallow.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A request's line and header fields (RFC 9112). They stay bytes, and a value becomes a string only
 * if somebody asks for it. Whatever a proxy might read differently is refused: a line that does not
 * end in CR LF, a folded line, and space before a colon.
 */
final class RequestHead {
  /** For the request line, and again for all fields together. */
  static final int MOST_BYTES = 16 << 10;

  private static final String TOKEN_SIGNS = "!#$%&'*+.^_`|~";
  private static final String VERSION = "HTTP/1.";

  private byte[] bytes = new byte[256];
  private int length;
  private int lineStart;
  private int fieldsStart;

  /** For each field, where its colon is and where the next line starts. */
  private int[] fields = new int[16];

  private int fieldInts;
  private String method = "";
  private String target = "";
  private boolean isOldVersion;
  private boolean isComplete;

  /** Takes bytes up to the head's end, and gives the position after them. It may throw. */
  int read(byte[] source, int start, int end) {
    int next = start;
    while (length == 0 && next < end && (source[next] == '\r' || source[next] == '\n')) {
      next++;
    }
    while (next < end && !isComplete) {
      int from = next;
      boolean endsLine = false;
      while (next < end && !endsLine) {
        endsLine = source[next++] == '\n';
      }
      append(source, from, next - from);
      if (endsLine) {
        takeLine();
      }
    }
    return next;
  }

  private void append(byte[] source, int from, int count) {
    if (length + count - fieldsStart > MOST_BYTES) {
      String part = fieldsStart == 0 ? "request line is" : "headers are";
      throw new MalformedRequest("the " + part + " longer than " + MOST_BYTES + " bytes");
    }
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + count));
    }
    System.arraycopy(source, from, bytes, length, count);
    length += count;
  }

  private void takeLine() {
    int end = length - 2;
    if (end < lineStart || bytes[end] != '\r') {
      throw new MalformedRequest("a line does not end in CR LF");
    }
    if (fieldsStart == 0) {
      takeRequestLine(end);
      fieldsStart = length;
    } else if (end > lineStart) {
      takeField(end);
    } else {
      isComplete = true;
    }
    lineStart = length;
  }

  private void takeRequestLine(int end) {
    int methodEnd = endOfToken(0);
    int targetEnd = methodEnd + 1;
    while (!isControl(bytes[targetEnd]) && bytes[targetEnd] != ' ' && bytes[targetEnd] != '\t') {
      targetEnd++;
    }
    boolean isValid =
        methodEnd > 0
            && bytes[methodEnd] == ' '
            && targetEnd > methodEnd + 1
            && bytes[targetEnd] == ' '
            && targetEnd + 1 + VERSION.length() == end - 1
            && text(targetEnd + 1, end - 1).equals(VERSION)
            && (bytes[end - 1] == '0' || bytes[end - 1] == '1');
    if (!isValid) {
      throw new MalformedRequest("the first line is not a method, a target and HTTP/1.1");
    }
    method = text(0, methodEnd);
    target = text(methodEnd + 1, targetEnd);
    isOldVersion = bytes[end - 1] == '0';
  }

  private void takeField(int end) {
    int colon = endOfToken(lineStart);
    if (colon == lineStart || bytes[colon] != ':') {
      throw new MalformedRequest("a header does not begin with a name and a colon");
    }
    for (int at = colon + 1; at < end; at++) {
      if (isControl(bytes[at])) {
        throw new MalformedRequest("a header has a control character");
      }
    }
    if (fieldInts == fields.length) {
      fields = Arrays.copyOf(fields, 2 * fieldInts);
    }
    fields[fieldInts++] = colon;
    fields[fieldInts++] = length;
  }

  static boolean isControl(byte sign) {
    return (sign >= 0 && sign < ' ' && sign != '\t') || sign == 0x7f;
  }

  private int endOfToken(int start) {
    int end = start;
    while (isInToken(bytes[end])) {
      end++;
    }
    return end;
  }

  static boolean isInToken(byte written) {
    int sign = lowerCase(written);
    return (sign >= 'a' && sign <= 'z')
        || (sign >= '0' && sign <= '9')
        || sign == '-'
        || TOKEN_SIGNS.indexOf(sign) >= 0;
  }

  private static int lowerCase(int sign) {
    return sign >= 'A' && sign <= 'Z' ? sign + ('a' - 'A') : sign;
  }

  boolean isComplete() {
    return isComplete;
  }

  String method() {
    return method;
  }

  String target() {
    return target;
  }

  /** HTTP/1.0 has neither chunks nor interim replies. */
  boolean isOldVersion() {
    return isOldVersion;
  }

  /** Gives the value of the first field with this name. */
  @Nullable String header(String name) {
    int field = find(name, 0);
    return field < 0 ? null : value(field);
  }

  /** The same for a field that decides where the request ends, and so must not be repeated. */
  @Nullable String onlyHeader(String name) {
    int field = find(name, 0);
    if (field >= 0 && find(name, field + 2) >= 0) {
      throw new MalformedRequest(name + " appears twice");
    }
    return field < 0 ? null : value(field);
  }

  boolean keepsAlive() {
    return !lists("Connection", "close") && (!isOldVersion || lists("Connection", "keep-alive"));
  }

  boolean isInfluxV2() {
    return target().startsWith("/api/v2/");
  }

  /** Whether the client sends its body only after an interim reply. */
  boolean expectsContinue() {
    return !isOldVersion && lists("Expect", "100-continue");
  }

  private boolean lists(String name, String word) {
    for (int field = find(name, 0); field >= 0; field = find(name, field + 2)) {
      for (String listed : value(field).split(",", -1)) {
        if (listed.strip().equalsIgnoreCase(word)) {
          return true;
        }
      }
    }
    return false;
  }

  private int find(String name, int firstField) {
    for (int field = firstField; field < fieldInts; field += 2) {
      int start = field == 0 ? fieldsStart : fields[field - 1];
      if (fields[field] - start == name.length() && isAt(name, start)) {
        return field;
      }
    }
    return -1;
  }

  private boolean isAt(String name, int start) {
    for (int i = 0; i < name.length(); i++) {
      if (lowerCase(bytes[start + i]) != lowerCase(name.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  private String value(int field) {
    int start = fields[field] + 1;
    int end = fields[field + 1] - 2;
    while (start < end && (bytes[start] == ' ' || bytes[start] == '\t')) {
      start++;
    }
    while (start < end && (bytes[end - 1] == ' ' || bytes[end - 1] == '\t')) {
      end--;
    }
    return text(start, end);
  }

  private String text(int start, int end) {
    return new String(bytes, start, end - start, ISO_8859_1);
  }

  /** The target is held again as a string, and once more as parameters. */
  long heldBytes() {
    return bytes.length + (long) Integer.BYTES * fields.length + 2L * fieldsStart;
  }
}
