package io.tallow.engine.codec;

import io.tallow.model.bytes.ByteSink;
import org.jspecify.annotations.Nullable;

/** Encodes any longs in the {@link IntegerFormat} that suits them. One thread uses it at a time. */
public final class IntegerEncoder {
  /** Runs must be this long on average to beat entropy coding. */
  private static final int SHORTEST_MEAN_RUN = 8;

  final Effort effort;
  private final ResidualEncoder residualEncoder;
  private final ByteSink part = new ByteSink(64);
  private long[] derived = {};
  private long[] runLengths = {};
  private @Nullable IntegerEncoder nested;

  public IntegerEncoder(Effort effort) {
    this.effort = effort;
    residualEncoder = new ResidualEncoder(effort);
  }

  /** Encodes a range of at least one value. */
  public void encode(long[] values, int from, int to, ByteSink sink) {
    int count = to - from;
    long anchor = values[to - 1];
    if (count == 1) {
      sink.putSigned(anchor);
      return;
    }
    if (derived.length < count) {
      derived = new long[Math.max(count, derived.length * 2)];
    }
    long[] steps = derived;
    int changes = 0;
    int stepChanges = 0;
    long previous = values[from];
    long previousStep = values[from + 1] - previous;
    for (int i = 0; i < count - 1; i++) {
      long value = values[from + i + 1];
      long step = value - previous;
      steps[i] = step;
      changes += Bits.isNonZero(step);
      stepChanges += Bits.isNonZero(step - previousStep);
      previous = value;
      previousStep = step;
    }
    if (changes == 0) {
      sink.putByte(IntegerFormat.CONSTANT);
      sink.putSigned(anchor);
    } else if ((changes + 1) * SHORTEST_MEAN_RUN <= count) {
      encodeRuns(values, from, to, changes + 1, sink);
    } else if (stepChanges == 0 || (stepChanges + 1) * SHORTEST_MEAN_RUN < count) {
      sink.putByte(IntegerFormat.STEPS);
      sink.putSigned(anchor);
      nested().encode(steps, 0, count - 1, sink);
    } else {
      residualEncoder.encode(values, from, to, steps, sink);
    }
  }

  /** Encodes a range behind its length in bytes, so that a reader can step over it. */
  public void encodeSized(long[] values, int from, int to, ByteSink sink) {
    part.clear();
    nested().encode(values, from, to, part);
    sink.putSized(part);
  }

  private void encodeRuns(long[] values, int from, int to, int runCount, ByteSink sink) {
    if (runLengths.length < runCount) {
      runLengths = new long[runCount * 2];
    }
    int run = 0;
    int start = from;
    for (int i = from + 1; i <= to; i++) {
      if (i == to || values[i] != values[start]) {
        derived[run] = values[start];
        runLengths[run++] = (long) i - start;
        start = i;
      }
    }
    sink.putByte(IntegerFormat.RUNS);
    sink.putUnsigned(runCount);
    encodeSized(runLengths, 0, runCount, sink);
    nested().encode(derived, 0, runCount, sink);
  }

  private IntegerEncoder nested() {
    if (nested == null) {
      nested = new IntegerEncoder(effort);
    }
    return nested;
  }
}
