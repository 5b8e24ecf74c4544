package io.tallow.disk.upkeep;

import io.tallow.disk.io.Checksums;
import io.tallow.disk.io.FileBytes;
import io.tallow.wire.runtime.Volume;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/** A few numbers and their checksum, in a file that is replaced as a whole. Its methods block. */
record NumbersFile(Volume volume, String path) {
  void write(long... numbers) throws IOException {
    int bytes = numbers.length * Long.BYTES;
    ByteBuffer out = ByteBuffer.allocate(bytes + Integer.BYTES);
    out.asLongBuffer().put(numbers);
    out.putInt(bytes, Checksums.of(out.array(), 0, bytes));
    String draft = path + ".draft";
    try (Volume.File file = volume.create(draft)) {
      FileBytes.write(file, 0, out.array());
      file.sync();
    }
    volume.rename(draft, path);
    volume.syncFolder("");
  }

  /** Empty if the file is missing or damaged. */
  Optional<long[]> readAll() throws IOException {
    try (Volume.File file = volume.open(path)) {
      return read(Math.toIntExact(file.size() / Long.BYTES));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** The same for a file of a known length. */
  Optional<long[]> read(int count) throws IOException {
    int bytes = count * Long.BYTES;
    try (Volume.File file = volume.open(path)) {
      ByteBuffer in = ByteBuffer.wrap(FileBytes.read(file, 0, bytes + Integer.BYTES));
      long[] numbers = new long[count];
      in.asLongBuffer().get(numbers);
      return in.getInt(bytes) == Checksums.of(in.array(), 0, bytes)
          ? Optional.of(numbers)
          : Optional.empty();
    } catch (NoSuchFileException | EOFException _) {
      return Optional.empty();
    }
  }
}
