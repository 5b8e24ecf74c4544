package io.tallow.gateway.postgres;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.sql.syntax.Errors;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts the bytes of a COPY FROM into rows, wherever its messages happen to end. */
abstract class CopyDecoder {
  static final int LONGEST_ROW = 4 << 20;

  /** Bytes that are not yet a whole row. */
  final ByteSink pending = new ByteSink(256);

  /** How many rows have been passed on, a header among them. */
  long rows;

  /** Whether the data has said that it ends. */
  boolean ended;

  /** Passes on each row that is now whole, as the text of its cells. */
  abstract void add(byte[] bytes, Consumer<List<@Nullable String>> taker);

  abstract void finish(Consumer<List<@Nullable String>> taker);

  final void checkLength(long length) {
    if (length > LONGEST_ROW) {
      throw Errors.pastLimit("a row of COPY is longer than " + LONGEST_ROW + " bytes");
    }
  }

  final void requireOpen() {
    if (ended) {
      throw malformed("there is data after the end-of-copy marker");
    }
  }

  static TallowException malformed(String what) {
    return new TallowException(ErrorCode.BAD_COPY_FORMAT, what);
  }
}
