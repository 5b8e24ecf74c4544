package io.tallow.disk.io;

import io.tallow.wire.runtime.Volume;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Moves bytes between files and arrays. */
public final class FileBytes {
  /** The JDK keeps, for each thread, a native buffer as large as its largest transfer. */
  private static final int TRANSFER_BYTES = 256 << 10;

  private FileBytes() {}

  public static byte[] read(Volume.File file, long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    read(file, position, bytes, length);
    return bytes;
  }

  /** Fills the start of an array. */
  public static void read(Volume.File file, long position, byte[] into, int length)
      throws IOException {
    for (int done = 0; done < length; done += TRANSFER_BYTES) {
      int size = Math.min(TRANSFER_BYTES, length - done);
      file.read(position + done, ByteBuffer.wrap(into, done, size));
    }
  }

  public static void write(Volume.File file, long position, byte[] bytes) throws IOException {
    for (int done = 0; done < bytes.length; done += TRANSFER_BYTES) {
      int size = Math.min(TRANSFER_BYTES, bytes.length - done);
      file.write(position + done, ByteBuffer.wrap(bytes, done, size));
    }
  }
}
