package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.QuantileSketch;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** SKETCH. The cell is 1 once there is a value. A sketch is packed into the text only to travel. */
final class SketchAccumulator extends Accumulator {
  private @Nullable QuantileSketch[] sketches = {};
  private long heapBytes;

  SketchAccumulator(Aggregate aggregate) {
    super(aggregate, 1, true);
  }

  @Override
  void add(int group, Samples samples, int from, int to) {
    QuantileSketch sketch = sketchOf(group);
    heapBytes -= sketch.heapBytes();
    for (int i = from; i < to; i++) {
      sketch.add(toDouble(samples.numbers[i]));
    }
    heapBytes += sketch.heapBytes();
  }

  @Override
  void merge(int group, ScanResult.State other, int otherGroup) {
    QuantileSketch sketch = sketchOf(group);
    long before = sketch.heapBytes();
    sketch.merge(requireNonNull(other.texts()[otherGroup]));
    heapBytes += sketch.heapBytes() - before;
    Scratch.charge(sketch.heapBytes() - before);
  }

  private QuantileSketch sketchOf(int group) {
    sketches = sketches.length < cells.length ? Arrays.copyOf(sketches, cells.length) : sketches;
    QuantileSketch sketch = sketches[group];
    if (sketch == null) {
      sketch = new QuantileSketch();
      sketches[group] = sketch;
      cells[group] = 1;
      heapBytes += sketch.heapBytes();
    }
    return sketch;
  }

  @Override
  long extraBytes() {
    return heapBytes;
  }

  @Override
  ScanResult.State state(int groupCount) {
    for (int group = 0; group < sketches.length; group++) {
      QuantileSketch sketch = sketches[group];
      texts[group] = sketch == null ? null : sketch.pack();
    }
    return super.state(groupCount);
  }

  @Override
  void finish(ScanResult.State state, int group, VectorBuilder results) {
    results.addText(state.texts()[group]);
  }
}
