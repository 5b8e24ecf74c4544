package io.tallow.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;

/**
 * Cuts a connection's bytes so that the decoder never gets beyond the request at hand. It would
 * turn all that it gets into objects, which are many times as large.
 */
final class RequestFraming {
  /** A header's entry and its two strings. */
  private static final int BYTES_PER_LINE = 128;

  /** A longer head is decoded in several pieces, each of which is charged first. */
  private static final int USUAL_HEAD_BYTES = 512;

  private long bodyLeft;
  private long headBytes;
  private int line;

  /** The decoder keeps a buffer for it. */
  private int longestLine;

  /**
   * Gives the length of the next piece of a head, which ends at the first line that may be empty.
   */
  int ofHead(ByteBuf arrived) {
    int next = arrived.readerIndex();
    int limit = arrived.writerIndex();
    int lineLength;
    do {
      int end = arrived.indexOf(next, limit, (byte) '\n');
      int length = (end < 0 ? limit : end + 1) - next;
      lineLength = line + length;
      headBytes += 2L * length + (end < 0 ? 0 : BYTES_PER_LINE);
      longestLine = Math.max(longestLine, lineLength);
      line = end < 0 ? lineLength : 0;
      next += length;
    } while (next < limit
        && lineLength > "\r\n".length()
        && next - arrived.readerIndex() < USUAL_HEAD_BYTES);
    return next - arrived.readerIndex();
  }

  /** A body of unknown length ends with an empty line, so its pieces do too. */
  int ofBody(ByteBuf arrived) {
    if (bodyLeft > 0) {
      int length = (int) Math.min(bodyLeft, arrived.readableBytes());
      bodyLeft -= length;
      return length;
    }
    int start = arrived.readerIndex();
    for (int end; (end = arrived.indexOf(start, arrived.writerIndex(), (byte) '\n')) >= 0; ) {
      if (end - start <= 1) {
        return end + 1 - arrived.readerIndex();
      }
      start = end + 1;
    }
    return arrived.readableBytes();
  }

  void beginBody(HttpRequest request) {
    bodyLeft =
        HttpUtil.isTransferEncodingChunked(request) ? 0 : HttpUtil.getContentLength(request, 0L);
  }

  void endRequest() {
    bodyLeft = 0;
    headBytes = 0;
  }

  /** What is still to come of a body of known length. */
  long bodyLeft() {
    return bodyLeft;
  }

  /** The memory that decoding the request's head takes. */
  long headBytes() {
    return headBytes + 2L * longestLine;
  }
}
