package io.tallow.bench.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** A reusable request body. Unlike the JDK's byte streams it takes no lock for each append. */
public final class LineBuffer {
  private byte[] bytes = new byte[1 << 16];
  private int length;

  public LineBuffer append(byte[] source, int from, int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + count, 2 * bytes.length));
    }
    System.arraycopy(source, from, bytes, length, count);
    length += count;
    return this;
  }

  public LineBuffer append(byte[] source) {
    return append(source, 0, source.length);
  }

  public LineBuffer append(String text) {
    return append(text.getBytes(UTF_8));
  }

  /** A copy without spare room. */
  public LineBuffer trimmed() {
    var copy = new LineBuffer();
    copy.bytes = toBytes();
    copy.length = length;
    return copy;
  }

  public void clear() {
    length = 0;
  }

  public int length() {
    return length;
  }

  /** The backing array, valid up to {@link #length} until the next change. */
  public byte[] array() {
    return bytes;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, length);
  }

  public byte[] gzipped() throws IOException {
    var packed = new ByteArrayOutputStream(length / 4);
    try (var gzip = new FastGzip(packed)) {
      gzip.write(bytes, 0, length);
    }
    return packed.toByteArray();
  }

  /** The default level would cost the load generator more than a core at the reference load. */
  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(ByteArrayOutputStream target) throws IOException {
      super(target, 1 << 14);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
