package io.tallow.influxql.plan;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement;
import io.tallow.influxql.syntax.Type;
import io.tallow.sql.plan.TimeRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT that has been checked, with its wildcards expanded and a type for each name.
 *
 * @param calls the calls among its outputs that read several rows, without those within them
 * @param refs the names among its outputs that are outside such calls
 * @param condition its WHERE without the range
 * @param buckets its own, or else those of the query around it
 */
record Selection(
    Statement.Select written,
    List<Output> outputs,
    Map<String, Output> outputsByName,
    List<Expr.Call> calls,
    List<Expr.Ref> refs,
    List<Input> inputs,
    SortedSet<String> names,
    TimeRange range,
    @Nullable Expr condition,
    @Nullable Buckets buckets,
    SortedSet<String> tags,
    Statement.Fill fill,
    boolean descending)
    implements Input {

  record Output(String name, Expr value, Type type) {}

  /** Buckets end now, unless the range ends. */
  TimeRange within(TimeRange stated, long now) {
    return buckets != null && stated.last() == Long.MAX_VALUE
        ? new TimeRange(stated.first(), now)
        : stated;
  }

  /** A lone selector shows other columns of its row, and without buckets that row's time. */
  boolean keepsRowOf(Expr.Call call) {
    return calls.equals(List.of(call))
        && Calls.kindOf(call).selects()
        && (buckets == null || !refs.isEmpty());
  }

  /** Of outputs with one name, the first counts. */
  static Map<String, Output> byName(List<Output> outputs) {
    Map<String, Output> byName = new HashMap<>();
    outputs.forEach(output -> byName.putIfAbsent(output.name(), output));
    return byName;
  }

  @Nullable Output output(String name) {
    Costs.looks(1);
    return outputsByName.get(name);
  }

  @Override
  public Type typeOf(String name) {
    Output output = output(name);
    if (output != null && output.type().isKnown()) {
      return output.type();
    }
    return tags.contains(name) ? Type.TAG : Type.ANY;
  }

  @Override
  public void checkUnknown(String name) {
    Costs.looks(inputs.size());
    for (Input input : inputs) {
      if (input.typeOf(name) == Type.ANY) {
        input.checkUnknown(name);
      }
    }
  }

  @Override
  public void addColumns(Map<String, Type> fields, Set<String> otherTags) {
    Costs.looks(2L * (outputs.size() + tags.size()));
    for (Output output : outputs) {
      if (output.type().isKnown()) {
        fields.merge(output.name(), output.type(), Type::or);
      }
    }
    otherTags.addAll(tags);
  }
}
