package io.tallow.gateway.endpoints;

import io.tallow.gateway.http.BodyBuffer;
import io.tallow.gateway.ingest.RowSource;
import io.tallow.gateway.ingest.WritePlan;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A compressed body's rows. It is unpacked by whoever first needs it, and not again for later
 * plans.
 */
final class PackedRows implements RowSource {
  private final BodyBuffer packed;
  private final Decompression format;
  private final Function<BodyBuffer, RowSource> reader;
  private @Nullable BodyBuffer plain;

  PackedRows(BodyBuffer packed, Decompression format, Function<BodyBuffer, RowSource> reader) {
    this.packed = packed;
    this.format = format;
    this.reader = reader;
  }

  /** Unpacks a small body now, and says whether it is one. */
  boolean unpackIfSmall() {
    if (plain == null && packed.length() <= ParsingThreads.SMALL_BYTES) {
      try {
        plain = format.unpackUpTo(packed, ParsingThreads.SMALL_BYTES);
      } catch (IOException broken) {
        throw format.invalid(broken);
      }
    }
    return plain != null && plain.length() <= ParsingThreads.SMALL_BYTES;
  }

  @Override
  public void encode(WritePlan plan) {
    try {
      plain = plain == null ? format.unpack(packed) : plain;
    } catch (IOException broken) {
      throw format.invalid(broken);
    }
    reader.apply(plain).encode(plan);
  }
}
