package io.tallow.gateway.lineprotocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** All that the parser found in some input, as plain values. */
record Parsed(List<Point> points, List<String> refusals) implements LineParser.Sink {
  record Point(String table, Map<String, Object> tags, Map<String, Object> fields, long time) {}

  static final long NOW = 42_123_456_789L;

  static Parsed of(String text) {
    return of(text.getBytes(UTF_8), Precision.NANOSECONDS, NOW);
  }

  static Parsed of(byte[] bytes, Precision precision, long now) {
    Parsed parsed = new Parsed(new ArrayList<>(), new ArrayList<>());
    LineParser.parse(Body.copyOf(bytes), precision, now, parsed);
    return parsed;
  }

  @Override
  public void accept(Line line) {
    Point point = new Point(line.table().text(), new HashMap<>(), new HashMap<>(), line.time());
    for (int slot = 0; slot < line.count(); slot++) {
      var values = slot < line.tagCount() ? point.tags() : point.fields();
      values.put(line.name(slot).text(), valueOf(line, slot));
    }
    points.add(point);
  }

  private static Object valueOf(Line line, int slot) {
    long bits = line.bits(slot);
    return switch (line.type(slot)) {
      case TEXT ->
          new String(line.textBytes(slot), line.textOffset(slot), line.textLength(slot), UTF_8);
      case BOOLEAN -> bits != 0;
      case BIGINT, TIMESTAMP -> bits;
      case UNSIGNED -> new BigInteger(Long.toUnsignedString(bits));
      case DOUBLE -> line.real(slot);
    };
  }

  @Override
  public void refuse(int lineNumber, String cause) {
    refusals.add(lineNumber + ": " + cause);
  }
}
