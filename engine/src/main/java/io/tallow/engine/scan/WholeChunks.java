package io.tallow.engine.scan;

import io.tallow.engine.series.ChunkSink;
import io.tallow.engine.series.SeriesMerger;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Summary;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates the chunks that lie within one group by their summaries. That is how a year is summed,
 * and how a DELETE counts its rows.
 */
final class WholeChunks extends ChunkSink {
  // These bound one step, which cannot pause.
  private static final int MOST_CHUNKS = 1024;
  private static final int MOST_VALUES_DECODED = 4 << 10;

  /** For each aggregate, the current chunk's summary of its input. */
  final Summary[] inputs;

  private final Expression.@Nullable Bucket bucket;
  private final Consumer<WholeChunks> use;
  private long chunksBefore;
  private long rowsBefore;

  WholeChunks(
      ScanColumns columns,
      List<Aggregate> aggregates,
      Expression.@Nullable Bucket bucket,
      Consumer<WholeChunks> use) {
    super(columns.fields.length);
    this.bucket = bucket;
    this.use = use;
    inputs = new Summary[aggregates.size()];
    for (int i = 0; i < inputs.length; i++) {
      int field = columns.bareField(aggregates.get(i).input());
      inputs[i] = field < 0 ? rows : fields[field];
      Aggregate.Function function = aggregates.get(i).function();
      if (field >= 0
          && (function == Aggregate.Function.MIN || function == Aggregate.Function.MAX)) {
        needsBounds[field] = true;
      }
    }
  }

  static boolean serve(Aggregate aggregate, ScanColumns columns) {
    Expression input = aggregate.input();
    if (input != null && columns.bareField(input) >= 0) {
      return input.type() == ValueType.DOUBLE && Summary.serves(aggregate.function());
    }
    return switch (aggregate.function()) {
      case COUNT -> input == null;
      case MIN, MAX -> columns.isTime(input);
      default -> false;
    };
  }

  /** Takes some of the series' next chunks, and returns false if there was none to take. */
  boolean step(SeriesMerger series) {
    chunksBefore = chunks();
    rowsBefore = rowsDecoded();
    series.addWholeChunks(this);
    return chunks() > chunksBefore;
  }

  @Override
  public boolean wants(long minTime, long maxTime) {
    return chunks() - chunksBefore < MOST_CHUNKS
        && (rowsDecoded() - rowsBefore) * fields.length < MOST_VALUES_DECODED
        && (bucket == null || bucket.floor(minTime) == bucket.floor(maxTime));
  }

  @Override
  protected void addSummaries() {
    use.accept(this);
  }
}
