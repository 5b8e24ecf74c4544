package io.tallow.wire.simulated;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file's bytes, and what it takes to undo its unsynced changes. */
final class SimulatedFile {
  private record Undo(int position, byte[] bytes, int size) {}

  private final List<Undo> unsynced = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int size;
  long unreadable = -1;

  int size() {
    return size;
  }

  void read(int position, ByteBuffer into) throws IOException {
    if (position <= unreadable && unreadable < position + into.remaining()) {
      throw new IOException("Input/output error");
    }
    if (position + into.remaining() > size) {
      throw new EOFException();
    }
    into.put(bytes, position, into.remaining());
  }

  void write(int position, ByteBuffer from) {
    int end = position + from.remaining();
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
    }
    unsynced.add(new Undo(position, Arrays.copyOfRange(bytes, position, end), size));
    from.get(bytes, position, from.remaining());
    size = Math.max(size, end);
  }

  void truncate(int shorter) {
    if (shorter < size) {
      unsynced.add(new Undo(shorter, Arrays.copyOfRange(bytes, shorter, size), size));
      Arrays.fill(bytes, shorter, size, (byte) 0);
      size = shorter;
    }
  }

  void sync() {
    unsynced.clear();
  }

  void flipBit(int position) {
    bytes[position] ^= 1;
  }

  SimulatedFile copy() {
    SimulatedFile copy = new SimulatedFile();
    copy.bytes = bytes.clone();
    copy.size = size;
    return copy;
  }

  /** Keeps some of the unsynced changes, in order, and tears the first that it loses. */
  SimulatedFile afterPowerLoss(RandomGenerator random) {
    SimulatedFile left = copy();
    int kept = random.nextInt(unsynced.size() + 1);
    for (int i = unsynced.size() - 1; i >= kept; i--) {
      Undo undo = unsynced.get(i);
      int written = i == kept ? random.nextInt(undo.bytes.length + 1) : 0;
      System.arraycopy(
          undo.bytes, written, left.bytes, undo.position + written, undo.bytes.length - written);
      left.size = written == 0 ? undo.size : Math.max(undo.size, undo.position + written);
    }
    return left;
  }
}
