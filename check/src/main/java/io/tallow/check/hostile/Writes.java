package io.tallow.check.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.xerial.snappy.Snappy;

/** Writes of odd shapes. Most go to the table {@code t}, which the queries read. */
record Writes(Dice dice) {
  private static final int BODY_BYTES = 32 << 20;
  private static final int TAG_BYTES = 4096;
  private static final int STRING_BYTES = 65_536;
  private static final long DAY_NANOS = 86_400_000_000_000L;

  Shot next() throws IOException {
    int salt = dice.upTo(1000);
    int tag = dice.around(TAG_BYTES);
    return switch (dice.random().nextInt(13)) {
      case 0 ->
          lines(
              "new series",
              row -> "t,farm=f" + row % salt + ",unit=" + salt + "u" + row + " v=1 1");
      case 1 -> lines("one fast series", row -> "t,farm=f1,unit=u1 v=" + row % 997 + " " + row);
      case 2 ->
          lines(
              "rows far apart",
              row ->
                  "t,farm=f"
                      + row % 7
                      + ",unit=u1 v=2 "
                      + (row * 7919L % 180_000 - 90_000) * DAY_NANOS);
      case 3 -> lines("one row again and again", row -> "t,farm=f2,unit=u2 v=" + row + " 5");
      case 4 ->
          lines("tags of " + tag, row -> "t,farm=f3,unit=" + padded(row, tag) + " v=3 " + salt);
      case 5 -> texts(dice.around(STRING_BYTES));
      case 6 -> wide(dice.around(dice.oneOf(List.of(4094, 8192))));
      case 7 ->
          lines(
              "sparse fields",
              row -> "sparse,farm=f" + row % 50 + " c" + row % (4 * salt) + "=1 " + row);
      case 8 -> tables(dice.upTo(100), dice.around(255));
      case 9 -> lines("bad lines", row -> "t,farm v=" + row + ",=,\"\\");
      case 10 -> packed(dice.oneIn(2) ? new byte[dice.large(3L * BODY_BYTES)] : next().body());
      case 11 -> samples(dice.upTo(1025), tag, dice.upTo(30_000));
      default -> noise();
    };
  }

  Shot firstRows() {
    return lines(
        "first rows",
        4 << 20,
        row ->
            "t,farm=f"
                + row % 20
                + ",unit=u"
                + row % 400
                + " v="
                + row % 997
                + ",s=\"text "
                + row
                + "\" "
                + row * 1_000_000_000L);
  }

  private Shot texts(int length) {
    return lines(
        "strings of " + length,
        row -> "t,farm=f4,unit=u4 s=\"" + padded(row, length) + "\" " + row);
  }

  private Shot wide(int fields) {
    String values =
        IntStream.range(0, fields)
            .mapToObj(i -> "c" + i + "=" + i)
            .collect(Collectors.joining(","));
    return lines(fields + " fields", row -> "wide,farm=f" + row % 100 + " " + values + " " + row);
  }

  private Shot tables(int count, int nameLength) {
    return lines(count + " tables", row -> padded(row % count, nameLength) + " v=1 " + row);
  }

  private Shot noise() {
    byte[] bytes = new byte[dice.upTo(BODY_BYTES)];
    dice.random().nextBytes(bytes);
    return dice.oneIn(2)
        ? new Shot("noise", "/write", dice.oneIn(2) ? "gzip" : null, bytes)
        : new Shot("noise", "/api/v1/write", "snappy", bytes);
  }

  private Shot lines(String shape, IntFunction<String> line) {
    return lines(shape, dice.large(BODY_BYTES + (1 << 20)), line);
  }

  private static Shot lines(String shape, int bytes, IntFunction<String> line) {
    var text = new StringBuilder();
    for (int row = 0; text.length() < bytes; row++) {
      text.append(line.apply(row)).append('\n');
    }
    return new Shot(shape, "/write", null, text.toString().getBytes(UTF_8));
  }

  private static String padded(int number, int length) {
    String digits = "n" + number;
    return digits + "x".repeat(Math.max(0, length - digits.length()));
  }

  private static Shot packed(byte[] plain) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var packer = new GZIPOutputStream(bytes)) {
      packer.write(plain);
    }
    return new Shot("gzip of " + plain.length, "/write", "gzip", bytes.toByteArray());
  }

  private Shot samples(int labels, int labelBytes, int series) throws IOException {
    int count = dice.large(1 + 1_500_000 / series);
    var request = new ByteArrayOutputStream();
    for (int number = 0; number < series && request.size() < BODY_BYTES; number++) {
      var one = new ByteArrayOutputStream();
      one.write(field(1, field(1, bytes("__name__")), field(2, bytes("metric"))));
      for (int label = 0; label < labels; label++) {
        one.write(
            field(1, field(1, bytes("l" + label)), field(2, bytes(padded(number, labelBytes)))));
      }
      for (int time = 0; time < count; time++) {
        byte[] sample = new byte[9 + CodedOutputStream.computeInt64Size(2, time)];
        var out = CodedOutputStream.newInstance(sample);
        out.writeDouble(1, time % 7);
        out.writeInt64(2, time);
        one.write(field(2, sample));
      }
      request.write(field(1, one.toByteArray()));
    }
    String shape =
        "%d series of %d labels of %d, %d samples each"
            .formatted(series, labels, labelBytes, count);
    return new Shot(shape, "/api/v1/write", "snappy", Snappy.compress(request.toByteArray()));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  private static byte[] field(int number, byte[]... parts) throws IOException {
    ByteString content = ByteString.copyFrom(Stream.of(parts).map(ByteString::copyFrom).toList());
    byte[] encoded = new byte[CodedOutputStream.computeBytesSize(number, content)];
    CodedOutputStream.newInstance(encoded).writeBytes(number, content);
    return encoded;
  }
}
