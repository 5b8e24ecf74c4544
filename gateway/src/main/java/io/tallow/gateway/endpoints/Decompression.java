package io.tallow.gateway.endpoints;

import io.tallow.gateway.http.BodyBuffer;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.Bytes;
import io.tallow.model.bytes.WholeGzipStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/** Inflates bodies, within the limit and the share of memory that they were admitted under. */
enum Decompression {
  GZIP {
    private static final int BUFFER_BYTES = 16 << 10;
    private static final int BEST_RATIO = 1032;

    @Override
    BodyBuffer unpack(BodyBuffer packed) throws IOException {
      BodyBuffer plain = packed.sibling();
      try (InputStream stream = open(packed)) {
        int claimed = claimedLength(packed);
        if (claimed > 0 && claimed <= plain.limit() && claimed / BEST_RATIO <= packed.length()) {
          plain.reserve(claimed);
        }
        plain.append(stream);
        return plain;
      }
    }

    @Override
    @Nullable BodyBuffer unpackUpTo(BodyBuffer packed, int most) throws IOException {
      int claimed = claimedLength(packed);
      if (claimed <= 0 || claimed > most) {
        return null;
      }
      BodyBuffer plain = packed.sibling();
      plain.reserve(claimed);
      try (InputStream stream = open(packed)) {
        plain.advance(stream.readNBytes(plain.bytes(), 0, claimed));
        return stream.read() < 0 ? plain : null;
      }
    }

    // The trailer's length saves growing the buffer, but it is only the sender's claim.
    private static int claimedLength(BodyBuffer packed) {
      int trailer = packed.length() - Integer.BYTES;
      return trailer < 0 ? 0 : Bytes.getInt(packed.bytes(), trailer);
    }

    private static InputStream open(BodyBuffer packed) throws IOException {
      var source = new ByteArrayInputStream(packed.bytes(), 0, packed.length());
      return new WholeGzipStream(source, Math.clamp(packed.length(), 1, BUFFER_BYTES));
    }
  },

  SNAPPY {
    // The library writes as many bytes as the block claims, so exactly that is reserved first.
    @Override
    BodyBuffer unpack(BodyBuffer packed) throws IOException {
      BodyBuffer plain = packed.sibling();
      plain.reserve(claimedLength(packed));
      plain.advance(Snappy.uncompress(packed.bytes(), 0, packed.length(), plain.bytes(), 0));
      return plain;
    }

    @Override
    @Nullable BodyBuffer unpackUpTo(BodyBuffer packed, int most) throws IOException {
      return claimedLength(packed) <= most ? unpack(packed) : null;
    }

    private static long claimedLength(BodyBuffer packed) throws IOException {
      return Integer.toUnsignedLong(Snappy.uncompressedLength(packed.bytes(), 0, packed.length()));
    }
  };

  abstract BodyBuffer unpack(BodyBuffer packed) throws IOException;

  /** Gives null, having unpacked no more than so many bytes, if the body may hold more. */
  abstract @Nullable BodyBuffer unpackUpTo(BodyBuffer packed, int most) throws IOException;

  TallowException invalid(IOException cause) {
    String detail = Objects.requireNonNullElse(cause.getMessage(), "it ends early");
    return new TallowException(
        ErrorCode.INVALID_VALUE,
        "the body is not valid " + name().toLowerCase(Locale.ROOT) + ": " + detail);
  }
}
