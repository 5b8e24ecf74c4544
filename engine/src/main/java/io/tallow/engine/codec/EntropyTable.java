package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.bytes.Bytes;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The tables that code one {@link Distribution} with tabled asymmetric numeral systems (tANS).
 *
 * <p>That coder decodes in the reverse order of encoding, so encoding oldest first lets a reader of
 * recent values stop early.
 */
final class EntropyTable {
  private static final int SLOTS = Distribution.SLOTS;
  private static final int SLOT_BITS = Distribution.SLOT_BITS;
  private static final int ESCAPE_WIDTH_BITS = 7;
  private static final int FIELD_WIDTH_BITS = 6;
  private static final int AS_ESCAPE = 0xFF;
  private static final int ESCAPED = 1 << 30;
  private static final int RAW_BITS = 63 << 6;
  private static final int WHOLE_TOKENS = 16;
  private static final int LONGEST_ZERO_RUN = 6;
  private static final AtomicReferenceArray<@Nullable EntropyTable> BUILT =
      new AtomicReferenceArray<>(Distribution.COUNT);

  /**
   * By token, from the lowest bit: raw bits (8), where its next states start, less its slot count
   * and plus SLOTS (24), and a number that, added to a state, has the state bits to write from bit
   * 16 on (32). A token without a slot has the entry of the escape.
   */
  private final long[] encodings = new long[Distribution.TOKENS];

  private final short[] nextStates = new short[SLOTS];

  /** By state, from the lowest bit: state bits (6), raw bits (6), top bits (4), next state (10). */
  private final int[] steps = new int[SLOTS];

  /**
   * By state: how many zeros follow that take no bits, and from bit 16 on the state after them. It
   * is empty unless most residuals are zero, as for the times of rows with a few gaps.
   */
  private final int[] zeroRuns;

  /** Whether nearly all residuals are so small that their tokens say all of them. */
  private final boolean isNarrow;

  private EntropyTable(int id) {
    int[] slotCounts = Distribution.slotCounts(id);
    int[] firstSlots = new int[Distribution.TOKENS];
    int[] tokenOfState = spread(slotCounts, firstSlots);
    for (int token = 0; token < Distribution.TOKENS; token++) {
      int coded = slotCounts[token] == 0 ? Distribution.ESCAPE : token;
      int most = SLOT_BITS + 1 - Bits.width(slotCounts[coded]);
      int toStateBits = (most << 16) - (slotCounts[coded] << most);
      int toNextState = firstSlots[coded] - slotCounts[coded] + SLOTS;
      int rawBits = coded == Distribution.ESCAPE ? AS_ESCAPE : Distribution.rawBits(coded);
      encodings[token] = (long) toStateBits << 32 | (long) toNextState << 8 | rawBits;
    }
    isNarrow = Arrays.stream(slotCounts, 0, WHOLE_TOKENS).sum() >= SLOTS - SLOTS / 64;
    int[] seen = new int[Distribution.TOKENS];
    for (int state = 0; state < SLOTS; state++) {
      int token = tokenOfState[state];
      nextStates[firstSlots[token] + seen[token]] = (short) (SLOTS + state);
      int narrowed = slotCounts[token] + seen[token]++;
      int stateBits = SLOT_BITS + 1 - Bits.width(narrowed);
      int value =
          token == Distribution.ESCAPE
              ? ESCAPED
              : Distribution.rawBits(token) << 6 | Distribution.topBits(token) << 12;
      steps[state] = stateBits | value | ((narrowed << stateBits) - SLOTS) << 16;
    }
    zeroRuns = new int[slotCounts[0] >= SLOTS * 4 / 5 ? SLOTS : 0];
    for (int state = 0; state < zeroRuns.length; state++) {
      int count = 0;
      int next = state;
      for (; count < LONGEST_ZERO_RUN && (steps[next] & (ESCAPED | 0xFFFF)) == 0; count++) {
        next = steps[next] >>> 16;
      }
      zeroRuns[state] = next << 16 | count;
    }
  }

  static EntropyTable of(int id) {
    EntropyTable table = BUILT.get(id);
    if (table == null) {
      table = new EntropyTable(id);
      BUILT.set(id, table);
    }
    return table;
  }

  /** Deals each token's slots out over the states at even distances, noting its first. */
  private static int[] spread(int[] slotCounts, int[] firstSlots) {
    long[] places = new long[SLOTS];
    int slot = 0;
    for (int token = 0; token < Distribution.TOKENS; token++) {
      firstSlots[token] = slot;
      for (int i = 0; i < slotCounts[token]; i++) {
        places[slot++] = (((2L * i + 1) << 24) / slotCounts[token]) << 8 | token;
      }
    }
    Arrays.sort(places);
    int[] tokens = new int[SLOTS];
    for (int state = 0; state < SLOTS; state++) {
      tokens[state] = (int) places[state] & 0xFF;
    }
    return tokens;
  }

  /** Returns the bits that each token of a distribution takes, raw bits included. */
  static float[] costs(int id) {
    int[] counts = Distribution.slotCounts(id);
    float[] costs = new float[Distribution.TOKENS];
    double escape = bitsFor(counts[Distribution.ESCAPE]) + ESCAPE_WIDTH_BITS + 4;
    for (int token = 0; token < costs.length; token++) {
      boolean escapes = counts[token] == 0 || token == Distribution.ESCAPE;
      costs[token] =
          (float) (escapes ? escape : bitsFor(counts[token])) + Distribution.rawBits(token);
    }
    return costs;
  }

  private static double bitsFor(int slotCount) {
    return SLOT_BITS - StrictMath.log(slotCount) / StrictMath.log(2);
  }

  /** Writes zigzagged residuals, given oldest first. {@code fields} is scratch of their length. */
  void encode(long[] residuals, int count, long[] fields, ByteSink sink) {
    int state = SLOTS;
    for (int i = 0; i < count; i++) {
      long encoding = encodings[Distribution.token(residuals[i])];
      int stateBits = (state + (int) (encoding >> 32)) >> 16;
      long field = state & ((1 << stateBits) - 1);
      state = nextStates[((int) encoding >> 8) + (state >> stateBits) - SLOTS];
      int rawBits = (int) encoding & 0xFF;
      if (rawBits == AS_ESCAPE) {
        fields[i] = ~(field << FIELD_WIDTH_BITS | stateBits);
      } else {
        field |= (residuals[i] & ((1L << rawBits) - 1)) << stateBits;
        fields[i] = field << FIELD_WIDTH_BITS | (stateBits + rawBits);
      }
    }
    Bits.Writer bits = new Bits.Writer(sink, count * 11 + 2);
    bits.putNarrow(state - SLOTS, SLOT_BITS);
    for (int i = count - 1; i >= 0; i--) {
      long field = fields[i] ^ (fields[i] >> 63);
      bits.putNarrow(field >>> FIELD_WIDTH_BITS, (int) field & 63);
      if (fields[i] < 0) {
        bits.putNarrow(Bits.width(residuals[i]), ESCAPE_WIDTH_BITS);
        bits.put(residuals[i], Bits.width(residuals[i]));
      }
    }
    bits.finish();
  }

  /** Reads the newest values into a range, filling it from its end. */
  void decode(ByteSource source, Reconstruction reconstruction, long[] values, int from, int to) {
    byte[] bytes = source.array();
    int start = source.position();
    int[] table = steps;
    long base = reconstruction.anchor();
    long center = reconstruction.center();
    long factor = reconstruction.factor();
    long chainMask = reconstruction.chainMask();
    int position = SLOT_BITS;
    int state = (int) Bits.peek(bytes, start, 0);
    int[] runs = zeroRuns;
    boolean smallSteps = isNarrow && chainMask != 0 && runs.length == 0;
    long usual = center * factor;
    long stride = usual & chainMask;
    for (int i = to - 1; i >= from; i--) {
      if (runs.length > 0 && i - LONGEST_ZERO_RUN >= from) {
        // Writing the longest run saves a branch. The values past the real one are written again.
        int run = runs[state & (runs.length - 1)];
        long value = base - usual;
        for (int zero = 0; zero < LONGEST_ZERO_RUN; zero++) {
          values[i - zero] = value;
          value -= stride;
        }
        state = run >>> 16;
        base -= (run & 0xFFFF) * stride;
        i -= run & 0xFFFF;
      }
      // Small steps need only their states' bits, and one read has those of four.
      while (smallSteps && i - 4 >= from) {
        long bits = Bits.peek(bytes, start, position);
        int first = table[state & (table.length - 1)];
        int second = table[after(first, bits) & (table.length - 1)];
        int third = table[after(second, bits >>>= first) & (table.length - 1)];
        int fourth = table[after(third, bits >>>= second) & (table.length - 1)];
        if (((first | second | third | fourth) & (ESCAPED | RAW_BITS)) != 0) {
          break;
        }
        state = after(fourth, bits >>> third);
        position += (first + second + third + fourth) & 63;
        values[i] = base -= (smallValue(first) + center) * factor;
        values[i - 1] = base -= (smallValue(second) + center) * factor;
        values[i - 2] = base -= (smallValue(third) + center) * factor;
        values[i - 3] = base -= (smallValue(fourth) + center) * factor;
        i -= 4;
      }
      int step = table[state & (table.length - 1)];
      long window = Bits.peek(bytes, start, position);
      state = after(step, window);
      int rawBits = (step >>> 6) & 63;
      long zigzag =
          (long) ((step >>> 12) & 15) << rawBits | ((window >>> step) & ~(-1L << rawBits));
      position += (step & 63) + rawBits;
      if (step >= ESCAPED) {
        int width = (int) Bits.get(bytes, start, position, ESCAPE_WIDTH_BITS);
        zigzag = Bits.get(bytes, start, position + ESCAPE_WIDTH_BITS, width);
        position += ESCAPE_WIDTH_BITS + width;
      }
      long difference = (Bytes.unzigzag(zigzag) + center) * factor;
      values[i] = base - difference;
      base -= difference & chainMask;
    }
  }

  /** Shifts use only the low six bits of their count, which is how the fields are laid out. */
  private static int after(int step, long bits) {
    return (step >>> 16) + (int) (bits & ~(-1L << step));
  }

  private static int smallValue(int step) {
    return ((step >>> 13) & 7) ^ ((step << 19) >> 31);
  }
}
