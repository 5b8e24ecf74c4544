package io.tallow.disk.io;

import java.util.zip.CRC32C;

/** CRC-32C, the checksum of every stored byte. */
public final class Checksums {
  private Checksums() {}

  public static int of(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  public static void verify(byte[] bytes, int offset, int length, int expected)
      throws DamageException {
    if (of(bytes, offset, length) != expected) {
      throw new DamageException("a checksum does not match");
    }
  }
}
