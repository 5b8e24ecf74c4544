package io.tallow.model.bytes;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Inflates gzip, and fails where the JDK's stream drops what follows the last whole member. */
public final class WholeGzipStream extends GZIPInputStream {
  private static final int TRAILER_BYTES = 8;

  private long unfetched;

  /** The source's {@code available()} must be what remains, as for an array or a file. */
  public WholeGzipStream(InputStream source, int bufferBytes) throws IOException {
    super(source, bufferBytes);
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    unfetched = in.available();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int count = super.read(target, offset, length);
    if (count < 0 && unfetched + inf.getRemaining() > TRAILER_BYTES) {
      throw new ZipException("other bytes follow its end");
    }
    return count;
  }
}
