package io.tallow.sql.bind;

import static io.tallow.model.expression.ValueType.DOUBLE;
import static io.tallow.model.expression.ValueType.TEXT;
import static io.tallow.model.expression.ValueType.TIMESTAMP;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.syntax.Syntax;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The functions and operators that are known by their signatures, and the choice among those. */
final class Overloads {
  /** Builds a call from arguments that have the signature's types. */
  interface Builder {
    Expression build(List<Expression> arguments, Context context);
  }

  private record Signature(List<ValueType> parameters, Builder builder) {}

  private static final int CONVERTED = 100;
  private static final int IMPOSSIBLE = 1 << 20;

  private static final Overloads ALL = new Overloads();

  static {
    NumberSignatures.define(ALL);
    TextSignatures.define(ALL);
    TimeSignatures.define(ALL);
  }

  private final Map<String, List<Signature>> byName = new HashMap<>();

  private Overloads() {}

  /** The names are separated by spaces. Among signatures that fit equally the first wins. */
  void define(String names, Builder builder, ValueType... parameters) {
    for (String name : names.split(" ", -1)) {
      byName
          .computeIfAbsent(name, _ -> new ArrayList<>())
          .add(new Signature(List.of(parameters), builder));
    }
  }

  void define(String names, Operation operation, ValueType result, ValueType... parameters) {
    define(names, (arguments, _) -> Calls.call(operation, result, arguments), parameters);
  }

  /** For a function that has its operation's name. */
  void define(Operation operation, ValueType result, ValueType... parameters) {
    define(operation.name().toLowerCase(Locale.ROOT), operation, result, parameters);
  }

  static boolean exists(String name) {
    return ALL.byName.containsKey(name);
  }

  static Expression bind(Binder binder, String name, List<Syntax> arguments) {
    List<@Nullable Expression> typed = new ArrayList<>();
    arguments.forEach(each -> typed.add(binder.isUntyped(each) ? null : binder.bind(each)));
    Signature signature = choose(name, typed);
    List<Expression> values = new ArrayList<>();
    for (ValueType parameter : signature.parameters) {
      Expression value = typed.get(values.size());
      values.add(
          value == null ? Literals.bind(binder, arguments.get(values.size()), parameter) : value);
    }
    return build(binder, signature, values);
  }

  static Expression apply(Binder binder, String name, List<Expression> values) {
    return build(binder, choose(name, new ArrayList<@Nullable Expression>(values)), values);
  }

  private static Expression build(Binder binder, Signature signature, List<Expression> values) {
    List<Expression> converted = new ArrayList<>();
    for (ValueType parameter : signature.parameters) {
      converted.add(binder.convert(values.get(converted.size()), parameter));
    }
    return signature.builder.build(converted, binder.context());
  }

  /** An argument is null if it has no type yet. */
  private static Signature choose(String name, List<@Nullable Expression> arguments) {
    Signature best = null;
    int least = IMPOSSIBLE;
    for (Signature signature : ALL.byName.getOrDefault(name, List.of())) {
      int cost = signature.parameters.size() == arguments.size() ? 0 : IMPOSSIBLE;
      for (int i = 0; i < arguments.size() && cost < least; i++) {
        cost += cost(arguments.get(i), signature.parameters.get(i));
      }
      best = cost < least ? signature : best;
      least = Math.min(cost, least);
    }
    if (best != null) {
      return best;
    }
    List<String> types =
        arguments.stream().map(each -> each == null ? "unknown" : each.type().sqlName()).toList();
    throw Character.isLetter(name.charAt(0))
        ? new TallowException(
            ErrorCode.UNKNOWN_FUNCTION,
            "function %s(%s) does not exist".formatted(name, String.join(", ", types)))
        : noSuchOperator(name, types);
  }

  /** As in PostgreSQL, most exact matches win, and then most conversions to a preferred type. */
  private static int cost(@Nullable Expression argument, ValueType parameter) {
    int preference = parameter == TEXT ? 0 : parameter == DOUBLE || parameter == TIMESTAMP ? 1 : 2;
    if (argument == null) {
      return preference;
    }
    ValueType type = argument.type();
    if (type == parameter) {
      return 0;
    }
    if (Types.widens(type, parameter)) {
      return parameter.isInteger() ? 1 : CONVERTED + preference;
    }
    return Types.isImplicit(type, parameter) ? 2 * CONVERTED : IMPOSSIBLE;
  }

  static TallowException noSuchOperator(String symbol, List<String> types) {
    String left = types.size() == 1 ? "" : types.getFirst() + " ";
    return new TallowException(
        ErrorCode.UNKNOWN_FUNCTION,
        "operator does not exist: " + left + symbol + " " + types.getLast());
  }
}
