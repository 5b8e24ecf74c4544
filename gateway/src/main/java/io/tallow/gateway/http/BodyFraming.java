package io.tallow.gateway.http;

import java.util.HexFormat;

/**
 * Finds a body's content and its end, by its declared length or in chunks (RFC 9112). Chunks'
 * extensions and the fields that may follow them are skipped, and take no memory.
 */
final class BodyFraming {
  private static final int HEX = 16;
  private static final int MOST_DIGITS = 18;

  /** What follows the content that is still to come. */
  private enum Next {
    SIZE,

    EXTENSION,
    END_OF_CHUNK,
    TRAILER,
    TRAILER_VALUE,
    NOTHING
  }

  private final long declaredLength;
  private Next next;
  private long contentLeft;
  private long chunkSize;
  private boolean lineIsEmpty = true;
  private boolean afterReturn;
  private int bytesSinceContent;

  /** Throws unless the head says in exactly one way where the body ends. */
  BodyFraming(RequestHead head) {
    String length = head.onlyHeader("Content-Length");
    String encoding = head.onlyHeader("Transfer-Encoding");
    if (encoding != null
        && (length != null || head.isOldVersion() || !encoding.equalsIgnoreCase("chunked"))) {
      throw new MalformedRequest(
          "Transfer-Encoding must be chunked, in HTTP/1.1 and without Content-Length");
    }
    declaredLength = length == null ? 0 : lengthOf(length);
    contentLeft = declaredLength;
    next = encoding == null ? Next.NOTHING : Next.SIZE;
  }

  private static long lengthOf(String digits) {
    boolean isNumber = !digits.isEmpty() && digits.length() <= MOST_DIGITS;
    for (int i = 0; i < digits.length(); i++) {
      isNumber &= digits.charAt(i) >= '0' && digits.charAt(i) <= '9';
    }
    if (!isNumber) {
      throw new MalformedRequest("Content-Length is not a number");
    }
    return Long.parseLong(digits);
  }

  /** It is 0 for a body in chunks. */
  long declaredLength() {
    return declaredLength;
  }

  /** So many of the next bytes are content. */
  long contentLeft() {
    return contentLeft;
  }

  void tookContent(int bytes) {
    contentLeft -= bytes;
  }

  boolean hasEnded() {
    return next == Next.NOTHING && contentLeft == 0;
  }

  /** Passes over bytes up to the next content or the body's end, and gives the position there. */
  int skipToContent(byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && contentLeft == 0 && next != Next.NOTHING) {
      byte sign = bytes[at++];
      require(++bytesSinceContent <= RequestHead.MOST_BYTES && afterReturn == (sign == '\n'));
      afterReturn = sign == '\r';
      if (sign == '\n') {
        endLine();
      } else if (!afterReturn) {
        takeInLine(sign);
      }
    }
    return at;
  }

  private void takeInLine(byte sign) {
    require(next != Next.END_OF_CHUNK && !RequestHead.isControl(sign));
    if (next == Next.SIZE && HexFormat.isHexDigit(sign)) {
      chunkSize = HEX * chunkSize + HexFormat.fromHexDigit(sign);
      require(chunkSize <= Integer.MAX_VALUE);
    } else if (next == Next.SIZE) {
      require(!lineIsEmpty && sign == ';');
      next = Next.EXTENSION;
    } else if (next == Next.TRAILER && !RequestHead.isInToken(sign)) {
      require(!lineIsEmpty && sign == ':');
      next = Next.TRAILER_VALUE;
    }
    lineIsEmpty = false;
  }

  private void endLine() {
    if (next == Next.TRAILER) {
      require(lineIsEmpty);
      next = Next.NOTHING;
    } else if (next == Next.TRAILER_VALUE) {
      next = Next.TRAILER;
    } else if (next == Next.END_OF_CHUNK) {
      next = Next.SIZE;
    } else {
      require(!lineIsEmpty);
      next = chunkSize == 0 ? Next.TRAILER : Next.END_OF_CHUNK;
      contentLeft = chunkSize;
      chunkSize = 0;
      bytesSinceContent = 0;
    }
    lineIsEmpty = true;
  }

  private static void require(boolean isValid) {
    if (!isValid) {
      throw new MalformedRequest("the body is not validly chunked");
    }
  }
}
