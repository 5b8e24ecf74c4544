package io.tallow.model.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** PostgreSQL's hashtext, by which programs name their advisory locks. It is Jenkins's lookup3. */
final class TextHash {
  private static final int BLOCK_BYTES = 12;
  private static final int[] MIXING_TURNS = {4, 6, 8, 16, 19, 4};
  private static final int[] FINAL_TURNS = {14, 11, 25, 16, 4, 14, 24};

  private TextHash() {}

  static int of(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int[] state = new int[3];
    Arrays.fill(state, 0x9e3779b9 + bytes.length + 3_923_095);
    int whole = bytes.length - bytes.length % BLOCK_BYTES;
    for (int at = 0; at < bytes.length; at++) {
      int place = at % BLOCK_BYTES;
      // In the last block, the lowest byte of the third word stays free.
      int shifted = at >= whole && place >= 2 * Integer.BYTES ? place + 1 : place;
      state[shifted / Integer.BYTES] +=
          Byte.toUnsignedInt(bytes[at]) << (shifted % Integer.BYTES * Byte.SIZE);
      if (place == BLOCK_BYTES - 1) {
        mix(state);
      }
    }
    for (int step = 0; step < FINAL_TURNS.length; step++) {
      int before = state[(step + 1) % 3];
      state[(step + 2) % 3] =
          (state[(step + 2) % 3] ^ before) - Integer.rotateLeft(before, FINAL_TURNS[step]);
    }
    return state[2];
  }

  private static void mix(int[] state) {
    for (int step = 0; step < MIXING_TURNS.length; step++) {
      int before = state[(step + 2) % 3];
      state[step % 3] = (state[step % 3] - before) ^ Integer.rotateLeft(before, MIXING_TURNS[step]);
      state[(step + 2) % 3] += state[(step + 1) % 3];
    }
  }
}
