package io.tallow.cli.packaging;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToDoubleFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Makes each kind of dynamic call, and lists what came of it. */
public final class Specimen implements Supplier<List<Object>> {
  private final List<Object> results = new ArrayList<>();

  record Nothing() {}

  record Everything(
      String text,
      boolean z,
      byte b,
      char c,
      short s,
      int i,
      long l,
      float f,
      double d,
      Object o) {}

  private record Secret(long value) {
    private long twice() {
      return 2 * value;
    }
  }

  interface Rule {
    Rule STANDARD = Specimen.rule();

    String name();

    default Supplier<String> titled(Object title) {
      return () -> (title instanceof String text ? text : "?") + name();
    }
  }

  private static Rule rule() {
    return () -> "rule";
  }

  @Override
  public List<Object> get() {
    lambdas(1L << 40, 0.5);
    conversions();
    texts(null, (byte) -1, 'c', (short) 300);
    for (Object value : Arrays.asList(null, "", "long", 7, -7, new int[2], new Secret(3), 1.5)) {
      results.add(kindOf(value));
    }
    records();
    keptDynamic(5);
    return results;
  }

  private void lambdas(long wide, double real) {
    results.add(rule().titled("a ").get() + Rule.STANDARD.name());
    IntFunction<String> capturing = n -> wide + " " + n + " " + real + " " + results.size();
    results.add(capturing.apply(3));
    Function<Long, Secret> constructor = Secret::new;
    ToLongFunction<Secret> unbound = Secret::twice;
    LongSupplier bound = constructor.apply(4L)::twice;
    results.add(unbound.applyAsLong(constructor.apply(wide)) + bound.getAsLong());
    Consumer<Object> dropsResult = results::add;
    dropsResult.accept("added");
    Consumer<Secret> dropsWideResult = Secret::twice;
    dropsWideResult.accept(new Secret(1));
    BiFunction<String, String, List<String>> ofInterface = List::of;
    results.add(ofInterface.apply("x", "y"));
    IntFunction<long[]> array = long[]::new;
    results.add(array.apply(2).length);
  }

  @SuppressWarnings({"unchecked", "rawtypes"})
  private void conversions() {
    IntToDoubleFunction widened = Math::sqrt;
    Function<Integer, String> unboxedAndWidened = Specimen::ofLong;
    Function<String, Object> boxed = String::length;
    ToIntFunction<Character> letter = Character::charValue;
    IntFunction<Object> boxedArgument = Specimen::same;
    LongSupplier generic = new AtomicReference<>(5)::get;
    BooleanSupplier genericFlag = new AtomicReference<>(true)::get;
    results.addAll(
        List.of(
            widened.applyAsDouble(2),
            unboxedAndWidened.apply(9),
            boxed.apply("four"),
            letter.applyAsInt('a'),
            boxedArgument.apply(6),
            generic.getAsLong(),
            genericFlag.getAsBoolean()));
    Function<String, Object> ofStrings = Specimen::same;
    try {
      results.add(((Function) ofStrings).apply(1));
    } catch (ClassCastException _) {
      results.add("refused");
    }
  }

  private static String ofLong(long value) {
    return "long " + value;
  }

  private static <T> T same(T value) {
    return value;
  }

  private void texts(String absent, byte small, char letter, short medium) {
    results.add("\1" + absent + small + "\2" + letter + medium + (small > 0) + 1f / medium + "😀");
    results.add(letter + "" + List.of(small) + medium * 1e30 + ((long) medium << 40));
  }

  private static String kindOf(Object value) {
    return switch (value) {
      case null -> "null";
      case String text when text.isEmpty() -> "empty";
      case Integer number when number < 0 -> "negative";
      case CharSequence _, Integer _ -> "plain";
      case int[] numbers -> "array of " + numbers.length;
      case Secret(long secret) -> "secret " + secret;
      default -> "other";
    };
  }

  private void records() {
    record Local(int $price) {}
    List<Object> all = new ArrayList<>(List.of(new Nothing(), new Local(1), "no record"));
    for (int changed = -2; changed < 10; changed++) {
      all.add(
          new Everything(
              changed == 0 ? null : String.valueOf(new char[] {'t'}),
              changed == 1,
              (byte) (changed == 2 ? -2 : 2),
              changed == 3 ? 'x' : 'y',
              (short) (changed == 4 ? -4 : 4),
              changed == 5 ? -5 : 5,
              changed == 6 ? 1L << 40 : 0,
              changed == 7 ? -0f : 0f,
              changed == 8 ? 1 : Double.NaN,
              changed == 9 ? List.of() : new Secret(9)));
    }
    for (Object one : all) {
      results.add(one.toString());
      results.add(one.hashCode());
      results.add(Stream.concat(all.stream(), Stream.of((Object) null)).map(one::equals).toList());
    }
  }

  private void keptDynamic(Integer number) {
    var serializable = (UnaryOperator<Integer> & Serializable) n -> n + 1;
    results.add(
        switch (serializable.apply(number)) {
          case 6 -> "six";
          case Integer _ -> "another";
        });
  }
}
