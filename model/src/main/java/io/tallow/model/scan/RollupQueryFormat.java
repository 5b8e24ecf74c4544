package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The text in which the catalog and manifests store a {@link RollupQuery}, and in which a block
 * carries the condition of a delete from a rollup. It holds the names of types, functions and
 * operations, so those must stay readable.
 */
final class RollupQueryFormat {
  private static final int NOTHING = 0;
  private static final int COLUMN = 1;
  private static final int NULL = 2;
  private static final int NUMBER = 3;
  private static final int TEXT = 4;
  private static final int CALL = 5;
  private static final int BUCKET = 6;

  private RollupQueryFormat() {}

  static String encode(RollupQuery query) {
    ByteSink sink = new ByteSink(256);
    write(query.bucket(), sink);
    write(query.period(), sink);
    write(query.filter(), sink);
    sink.putUnsigned(query.aggregates().size());
    for (Aggregate aggregate : query.aggregates()) {
      write(aggregate.function().name(), sink);
      write(aggregate.input(), sink);
      write(aggregate.order(), sink);
    }
    return Base64.getEncoder().encodeToString(sink.toArray());
  }

  static RollupQuery decode(String encoded) {
    ByteSource source = new ByteSource(Base64.getDecoder().decode(encoded), 0);
    Expression.Bucket bucket = (Expression.Bucket) requireNonNull(read(source));
    Expression period = requireNonNull(read(source));
    Expression filter = read(source);
    List<Aggregate> aggregates = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      aggregates.add(
          new Aggregate(Aggregate.Function.valueOf(readText(source)), read(source), read(source)));
    }
    return new RollupQuery(bucket, period, filter, aggregates);
  }

  static Correction.Where readWhere(ByteSource source) {
    List<ScanPlan.TagFilter> filters = new ArrayList<>();
    for (int left = source.getCount(); left > 0; left--) {
      filters.add(
          new ScanPlan.TagFilter(
              source.getCount(),
              Stream.generate(() -> readText(source)).limit(source.getCount()).toList()));
    }
    return new Correction.Where(
        source.getLong(), source.getLong(), filters, read(source), read(source));
  }

  static void write(Correction.Where where, ByteSink sink) {
    sink.putUnsigned(where.tagFilters().size());
    for (ScanPlan.TagFilter filter : where.tagFilters()) {
      sink.putUnsigned(filter.columnId());
      sink.putUnsigned(filter.values().size());
      filter.values().forEach(value -> write(value, sink));
    }
    sink.putLong(where.minTime());
    sink.putLong(where.maxTime());
    write(where.seriesFilter(), sink);
    write(where.rowFilter(), sink);
  }

  private static void write(@Nullable Expression expression, ByteSink sink) {
    switch (expression) {
      case null -> sink.putByte(NOTHING);
      case Expression.Column column -> begin(COLUMN, column, sink).putUnsigned(column.id());
      case Expression.Constant value when !value.hasValue() -> begin(NULL, value, sink);
      case Expression.Constant value when value.text() == null ->
          begin(NUMBER, value, sink).putLong(value.asLong());
      case Expression.Constant value -> write(value.asText(), begin(TEXT, value, sink));
      case Expression.Call call -> {
        write(call.operation().name(), begin(CALL, call, sink));
        sink.putUnsigned(call.arguments().size());
        call.arguments().forEach(argument -> write(argument, sink));
      }
      case Expression.Bucket bucket -> {
        write(bucket.input(), begin(BUCKET, bucket, sink));
        sink.putLong(bucket.width());
        sink.putLong(bucket.origin());
      }
      case Expression.Lookup _ -> throw new IllegalArgumentException("a rollup reads one table");
    }
  }

  private static ByteSink begin(int kind, Expression expression, ByteSink sink) {
    sink.putByte(kind);
    write(expression.type().name(), sink);
    return sink;
  }

  private static @Nullable Expression read(ByteSource source) {
    int kind = source.getByte();
    if (kind == NOTHING) {
      return null;
    }
    ValueType type = ValueType.valueOf(readText(source));
    return switch (kind) {
      case COLUMN -> new Expression.Column(source.getCount(), type);
      case NULL -> Expression.Constant.nullOf(type);
      case NUMBER -> Expression.Constant.of(type, source.getLong());
      case TEXT -> new Expression.Constant(type, null, readText(source));
      case CALL -> {
        Operation operation = Operation.valueOf(readText(source));
        List<Expression> arguments = new ArrayList<>();
        for (int left = source.getCount(); left > 0; left--) {
          arguments.add(requireNonNull(read(source)));
        }
        yield new Expression.Call(operation, arguments, type);
      }
      case BUCKET ->
          new Expression.Bucket(requireNonNull(read(source)), source.getLong(), source.getLong());
      default ->
          throw new TallowException(
              ErrorCode.CORRUPT, "a rollup has an expression of the unknown kind " + kind);
    };
  }

  /** Packed constants need not be valid Unicode, so each character is stored by itself. */
  private static void write(String text, ByteSink sink) {
    sink.putUnsigned(text.length());
    text.chars().forEach(sink::putUnsigned);
  }

  private static String readText(ByteSource source) {
    char[] text = new char[source.getCount()];
    for (int i = 0; i < text.length; i++) {
      text[i] = (char) source.getCount();
    }
    return new String(text);
  }
}
