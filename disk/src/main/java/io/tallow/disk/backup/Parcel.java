package io.tallow.disk.backup;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * The bytes of a file on their way to or from a folder. A call that hangs cannot be ended, so its
 * thread gets only a piece at a time, and the memory of the rest can be recalled.
 */
public final class Parcel {
  static final int PIECE_BYTES = 64 << 10;

  /** A longer file has to prove its length. */
  private static final int MOST_EXPECTED_BYTES = 32 << 20;

  private static final byte[] NOTHING = {};

  /** Unchecked, so that no library tries again. */
  public static final class RecalledException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private byte[] outgoing = NOTHING;
  private byte[] incoming = NOTHING;
  private int received;
  private long moved;
  private boolean recalled;

  static Parcel of(byte[] bytes) {
    Parcel parcel = new Parcel();
    parcel.load(bytes);
    return parcel;
  }

  /** Gives it the bytes to write, or to compare with. */
  public synchronized void load(byte[] bytes) {
    checkNotRecalled();
    outgoing = bytes;
  }

  /** Lets go of the bytes. Work that still needs them fails. */
  public synchronized void recall() {
    recalled = true;
    outgoing = NOTHING;
    incoming = NOTHING;
  }

  public synchronized boolean isRecalled() {
    return recalled;
  }

  /** How many bytes have gone in or out. */
  public synchronized long moved() {
    return moved;
  }

  /** The caller must not keep them over a call that may block. */
  synchronized byte[] loaded() {
    checkNotRecalled();
    return outgoing;
  }

  synchronized void change(UnaryOperator<byte[]> how) {
    outgoing = how.apply(loaded());
  }

  /** The loaded bytes, from their start. */
  InputStream open() {
    return new InputStream() {
      private int position;

      @Override
      public int read() {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int most) {
        int count = send(position, into, offset, most);
        position += count;
        return count == 0 && most > 0 ? -1 : count;
      }
    };
  }

  /** Reads to the end, in place of what an earlier try has read. */
  void receive(InputStream from, long expectedBytes) throws IOException {
    receive(from, expectedBytes, Long.MAX_VALUE);
  }

  void receive(InputStream from, long expectedBytes, long mostBytes) throws IOException {
    expect(Math.clamp(expectedBytes, 0, MOST_EXPECTED_BYTES));
    byte[] piece = new byte[PIECE_BYTES];
    long left = mostBytes;
    for (int count; (count = from.readNBytes(piece, 0, (int) Math.min(piece.length, left))) > 0; ) {
      append(piece, count);
      left -= count;
    }
  }

  /** Hands over what was received, under the rule of {@link #loaded}. */
  synchronized byte[] take() {
    checkNotRecalled();
    byte[] bytes = received == incoming.length ? incoming : Arrays.copyOf(incoming, received);
    expect(0);
    return bytes;
  }

  private synchronized int send(int position, byte[] into, int offset, int most) {
    int count = Math.min(most, loaded().length - position);
    System.arraycopy(outgoing, position, into, offset, count);
    moved += count;
    return count;
  }

  private synchronized void expect(int bytes) {
    checkNotRecalled();
    incoming = new byte[bytes];
    received = 0;
  }

  private synchronized void append(byte[] piece, int count) {
    checkNotRecalled();
    int end = Math.addExact(received, count);
    if (end > incoming.length) {
      incoming = Arrays.copyOf(incoming, Math.max(end, 2 * incoming.length));
    }
    System.arraycopy(piece, 0, incoming, received, count);
    received = end;
    moved += count;
  }

  public synchronized void checkNotRecalled() {
    if (recalled) {
      throw new RecalledException();
    }
  }
}
