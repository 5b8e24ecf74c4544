package io.tallow.disk.backup;

import io.tallow.wire.Archived.Place;
import java.io.ByteArrayOutputStream;

/** Gathers things into one file of an archive, since a store charges for each request. */
public final class Pack {
  /** Larger files would save little, and a file stays as long as any part of it is needed. */
  private static final int FULL_BYTES = 4 << 20;

  private final String file;
  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

  public Pack(String file) {
    this.file = file;
  }

  public static boolean isFullWith(long size) {
    return size >= FULL_BYTES;
  }

  public Place add(byte[] part) {
    var place =
        new Place(file, bytes.size(), part.length, BackupFolder.checksum(part, part.length));
    bytes.writeBytes(part);
    return place;
  }

  public String file() {
    return file;
  }

  public boolean isFull() {
    return isFullWith(bytes.size());
  }

  public byte[] toBytes() {
    return bytes.toByteArray();
  }
}
