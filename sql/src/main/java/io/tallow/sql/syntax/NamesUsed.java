package io.tallow.sql.syntax;

import io.tallow.model.ColumnUse;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds every name in a query, whatever it names. It walks records by their components, so that no
 * new kind of syntax can hide one.
 */
public final class NamesUsed {
  private static final ClassValue<List<Method>> ACCESSORS =
      new ClassValue<>() {
        @Override
        protected List<Method> computeValue(Class<?> type) {
          return Stream.of(type.getRecordComponents())
              .filter(part -> !part.getType().isPrimitive() && part.getType() != String.class)
              .map(RecordComponent::getAccessor)
              .toList();
        }
      };

  private NamesUsed() {}

  /** Returns null if the syntax also takes columns without naming them. */
  public static @Nullable ColumnUse in(@Nullable Object syntax) {
    Set<String> names = namesIn(syntax);
    return names == null ? null : ColumnUse.ofNames(names);
  }

  /** The same as texts. */
  public static @Nullable Set<String> namesIn(@Nullable Object syntax) {
    Set<String> names = new HashSet<>();
    Predicate<Object> endsSearch =
        part -> {
          if (part instanceof Name name) {
            names.add(name.text());
          }
          return takesUnnamedColumns(part);
        };
    return has(syntax, endsSearch) ? null : names;
  }

  /** Whether any part of the syntax passes the test. */
  public static boolean has(@Nullable Object syntax, Predicate<Object> test) {
    return has(syntax, _ -> false, test);
  }

  /** The same, but it passes over some parts and all that is in them. */
  public static boolean has(
      @Nullable Object syntax, Predicate<Object> skipped, Predicate<Object> test) {
    Deque<Object> left = new ArrayDeque<>(syntax == null ? List.of() : List.of(syntax));
    // The parser repeats operands, as of BETWEEN, so each nesting could double the walk.
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!left.isEmpty()) {
      Object part = left.pop();
      if ((part instanceof Syntax && !seen.add(part)) || skipped.test(part)) {
        continue;
      }
      if (test.test(part)) {
        return true;
      }
      switch (part) {
        case Name _, Query.Written _ -> {}
        case Collection<?> parts -> left.addAll(parts);
        case Map<?, ?> parts -> left.addAll(parts.values());
        case Record parts -> addComponents(parts, left);
        default -> {}
      }
    }
    return false;
  }

  /** A bare star elsewhere is that of count(*), or an error. */
  private static boolean takesUnnamedColumns(Object part) {
    return switch (part) {
      case Body.Item item -> item.value() instanceof Syntax.Star;
      case Syntax.Star star -> star.table() != null;
      case From.Join join -> join.natural();
      case From.Aliased aliased -> !aliased.columns().isEmpty();
      default -> false;
    };
  }

  private static void addComponents(Record parts, Deque<Object> left) {
    try {
      for (Method accessor : ACCESSORS.get(parts.getClass())) {
        Object component = accessor.invoke(parts);
        if (component != null) {
          left.push(component);
        }
      }
    } catch (ReflectiveOperationException hidden) {
      throw new IllegalStateException("cannot read " + parts.getClass(), hidden);
    }
  }
}
