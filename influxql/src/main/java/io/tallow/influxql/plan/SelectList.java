package io.tallow.influxql.plan;

import io.tallow.influxql.plan.Selection.Output;
import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Statement.Field;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Expands, checks and names the fields of one SELECT. */
final class SelectList {
  private static final int MOST_OUTPUTS = 8192;

  final Set<Expr.Call> calls = new LinkedHashSet<>();
  final Set<Expr.Ref> refs = new LinkedHashSet<>();
  private final List<Field> fields = new ArrayList<>();
  private final Supplier<List<Expr.Ref>> all;
  private final boolean hasBuckets;
  private final boolean hasOwnBuckets;

  /** {@code all} gives what a wildcard may stand for, in order. */
  SelectList(Supplier<List<Expr.Ref>> all, boolean hasBuckets, boolean hasOwnBuckets) {
    this.all = all;
    this.hasBuckets = hasBuckets;
    this.hasOwnBuckets = hasOwnBuckets;
  }

  static boolean isTime(Field field) {
    return field.value() instanceof Expr.Ref ref && ref.name().equals("time");
  }

  void add(Field written, UnaryOperator<Expr> resolve) {
    Expr innermost = written.value();
    Expr.Call reader = null;
    while (innermost instanceof Expr.Call call && !call.arguments().isEmpty()) {
      reader = call;
      innermost = Calls.inputOf(call);
    }
    if (!(innermost instanceof Expr.Wildcard || innermost instanceof Expr.Regex)) {
      addOne(new Field(resolve.apply(written.value()), written.alias()));
      return;
    }
    if (reader != null && innermost.equals(new Expr.Wildcard(Type.TAG))) {
      throw Errors.invalid("unable to use tag wildcard in " + reader.name() + "()");
    }
    Calls.Kind kind = reader == null || Scalars.isMath(reader) ? null : Calls.kindOf(reader);
    for (Expr.Ref ref : matching(innermost)) {
      if (reader == null) {
        addOne(new Field(ref, null));
      } else if (ref.type() != Type.TAG
          && (kind == null ? ref.type().isNumber() : kind.takes(ref.type()))) {
        addOne(
            new Field(
                resolve.apply(reading(written.value(), ref)), joined(nameOf(written), ref.name())));
      }
    }
  }

  private static String joined(String start, String end) {
    Costs.parts((start.length() + end.length()) / 32);
    return start + "_" + end;
  }

  private List<Expr.Ref> matching(Expr pattern) {
    List<Expr.Ref> candidates = all.get();
    Costs.looks(1L + candidates.size());
    if (pattern instanceof Expr.Regex regex) {
      Set<String> names =
          Set.copyOf(Regexes.among(candidates.stream().map(Expr.Ref::name).toList(), regex));
      return candidates.stream().filter(ref -> names.contains(ref.name())).toList();
    }
    Type wanted = ((Expr.Wildcard) pattern).type();
    return candidates.stream()
        .filter(ref -> wanted == Type.ANY || (wanted == Type.TAG) == (ref.type() == Type.TAG))
        .toList();
  }

  private static Expr reading(Expr template, Expr.Ref ref) {
    if (!(template instanceof Expr.Call(String name, List<Expr> written))) {
      return ref;
    }
    List<Expr> arguments = new ArrayList<>(written);
    arguments.set(0, reading(written.getFirst(), ref));
    return new Expr.Call(name, arguments);
  }

  private void addOne(Field field) {
    if (fields.size() >= MOST_OUTPUTS) {
      throw Errors.pastLimit("a SELECT can have " + MOST_OUTPUTS + " columns");
    }
    Costs.columns(1);
    fields.add(field);
    if (field.value() instanceof Expr.Call call) {
      Calls.tagsOf(call).forEach(tag -> fields.add(new Field(tag, null)));
    }
  }

  List<Output> outputs() {
    Map<String, Integer> uses = new HashMap<>();
    for (Field field : fields) {
      if (field.alias() != null) {
        uses.put(field.alias(), 1);
      }
    }
    List<Output> outputs = new ArrayList<>(fields.size());
    for (Field field : fields) {
      String name = field.alias() == null ? unused(nameOf(field), uses) : field.alias();
      Costs.name(name.length());
      outputs.add(new Output(name, field.value(), check(field.value())));
    }
    checkTogether();
    return outputs;
  }

  private static String unused(String name, Map<String, Integer> uses) {
    String candidate = name;
    while (uses.putIfAbsent(candidate, 1) != null) {
      candidate = name + "_" + (uses.merge(name, 1, Integer::sum) - 1);
    }
    return candidate;
  }

  private static String nameOf(Field field) {
    return field.alias() != null ? field.alias() : String.join("_", namesIn(field.value()));
  }

  private static List<String> namesIn(Expr value) {
    return switch (value) {
      case Expr.Ref ref -> List.of(ref.name());
      case Expr.Call call -> List.of(call.name());
      default -> value.operands().stream().flatMap(each -> namesIn(each).stream()).toList();
    };
  }

  /** Translating it over stand-ins finds its type, its errors and its leaves. */
  private Type check(Expr value) {
    List<Expr> leaves = new ArrayList<>();
    Expression translated =
        new Scalars(
                leaf -> {
                  leaves.add(leaf);
                  return standIn(leaf);
                })
            .of(value);
    if (leaves.isEmpty()) {
      throw Errors.invalid("field must contain at least one variable");
    }
    return leaves.getFirst().equals(value) ? Calls.typeOf(value) : Build.typeOf(translated.type());
  }

  private Expression standIn(Expr leaf) {
    if (leaf instanceof Expr.Call call) {
      Calls.check(call, hasBuckets, hasOwnBuckets);
      calls.add(call);
    } else if (((Expr.Ref) leaf).name().equals("time")) {
      throw Errors.unsupported("arithmetic on time in a field");
    } else {
      refs.add((Expr.Ref) leaf);
    }
    Type type = Calls.typeOf(leaf);
    return type.isKnown()
        ? new Expression.Column(0, Build.typeOf(type))
        : Constant.nullOf(Build.typeOf(type));
  }

  private void checkTogether() {
    for (Expr.Call call : calls) {
      Calls.Kind kind = Calls.kindOf(call);
      if (kind == Calls.Kind.DISTINCT && (calls.size() > 1 || !refs.isEmpty())) {
        throw Errors.invalid(
            "aggregate function distinct() cannot be combined with other functions or fields");
      }
      if ((kind == Calls.Kind.TOP || kind == Calls.Kind.BOTTOM) && calls.size() > 1) {
        throw Errors.invalid(
            "selector function " + call.name() + "() cannot be combined with other functions");
      }
      if (!refs.isEmpty() && !kind.selects()) {
        throw Errors.invalid("mixing aggregate and non-aggregate queries is not supported");
      }
    }
    if (!refs.isEmpty() && calls.size() > 1) {
      throw Errors.invalid(
          "mixing multiple selector functions with tags or fields is not supported");
    }
  }
}
