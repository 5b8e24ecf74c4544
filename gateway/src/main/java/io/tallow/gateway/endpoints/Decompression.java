package io.tallow.gateway.endpoints;

import io.tallow.gateway.http.BodyBuffer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.bytes.WholeGzipStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Objects;
import org.xerial.snappy.Snappy;

/** Inflates bodies, within the limit and the share of memory that they were admitted under. */
final class Decompression {
  private static final int GZIP_BUFFER_BYTES = 16 << 10;
  private static final int GZIP_BEST_RATIO = 1032;

  private Decompression() {}

  static BodyBuffer gunzip(BodyBuffer packed) {
    BodyBuffer plain = packed.sibling();
    var source = new ByteArrayInputStream(packed.bytes(), 0, packed.length());
    try (var stream = new WholeGzipStream(source, GZIP_BUFFER_BYTES)) {
      // The trailer's length saves growing the buffer, but it is only the sender's claim.
      int claimed = Bytes.getInt(packed.bytes(), packed.length() - Integer.BYTES);
      if (claimed > 0 && claimed <= plain.limit() && claimed / GZIP_BEST_RATIO <= packed.length()) {
        plain.reserve(claimed);
      }
      plain.append(stream);
      return plain;
    } catch (IOException broken) {
      throw invalid("gzip", broken);
    }
  }

  static BodyBuffer unsnappy(BodyBuffer packed) {
    BodyBuffer plain = packed.sibling();
    try {
      // The library writes as many bytes as the block claims, so exactly that is reserved first.
      plain.reserve(
          Integer.toUnsignedLong(Snappy.uncompressedLength(packed.bytes(), 0, packed.length())));
      plain.advance(Snappy.uncompress(packed.bytes(), 0, packed.length(), plain.bytes(), 0));
      return plain;
    } catch (IOException broken) {
      throw invalid("snappy", broken);
    }
  }

  private static TallowException invalid(String format, IOException cause) {
    String detail = Objects.requireNonNullElse(cause.getMessage(), "it ends early");
    return new TallowException(
        ErrorCode.INVALID_VALUE, "the body is not valid " + format + ": " + detail);
  }
}
