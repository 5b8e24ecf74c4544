package io.tallow.model.expression;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;

/**
 * Bounds the program that RE2/J would make of a regular expression, before it does. Counted repeats
 * multiply only when they are compiled, so this walks the tree of the library's own parser: a
 * second reading of the syntax would differ from it somewhere. That tree is not public.
 *
 * @param steps all its instructions
 * @param branches those that take no character, through which matching recurses
 * @param ranges the bounds of its character classes, which the copies of a repeat share
 */
record ProgramSize(double steps, double branches, long ranges) {
  private static final int PERL_SYNTAX = 212;
  private static final int DEEPEST = 200;
  private static final Method PARSE;
  private static final Field KIND = field("op");
  private static final Field CHILDREN = field("subs");
  private static final Field RUNES = field("runes");
  private static final Field MIN = field("min");
  private static final Field MAX = field("max");

  static {
    try {
      PARSE =
          Class.forName("com.google.re2j.Parser")
              .getDeclaredMethod("parse", String.class, int.class);
      PARSE.setAccessible(true);
      Field orbits = Class.forName("com.google.re2j.UnicodeTables").getDeclaredField("CASE_ORBIT");
      orbits.setAccessible(true);
      // The parser follows a letter's other cases until it is back, and from these it never is.
      for (char oldCyrillic = 0x1c80; oldCyrillic <= 0x1c88; oldCyrillic++) {
        ((char[]) orbits.get(null))[oldCyrillic] = oldCyrillic;
      }
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("RE2/J has changed", changed);
    }
  }

  private static Field field(String name) {
    try {
      Field field = Class.forName("com.google.re2j.Regexp").getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("RE2/J has changed", changed);
    }
  }

  /** Throws what the library's parser throws. */
  static ProgramSize of(String source) {
    try {
      // Every program also has an instruction that fails and one that matches.
      return of(PARSE.invoke(null, source, PERL_SYNTAX), 0).plus(new ProgramSize(2, 0, 0));
    } catch (InvocationTargetException thrown) {
      throw thrown.getCause() instanceof RuntimeException invalid
          ? invalid
          : tooComplex("is nested too deeply");
    } catch (IllegalAccessException changed) {
      throw new LinkageError("RE2/J has changed", changed);
    }
  }

  private static ProgramSize of(Object node, int depth) throws IllegalAccessException {
    if (depth > DEEPEST) {
      throw tooComplex("is nested more than " + DEEPEST + " deep");
    }
    Object[] children = Objects.requireNonNullElse((Object[]) CHILDREN.get(node), new Object[0]);
    int runes = RUNES.get(node) instanceof int[] all ? all.length : 0;
    ProgramSize inside = new ProgramSize(0, 0, 0);
    for (Object child : children) {
      inside = inside.plus(of(child, depth + 1));
    }
    return switch (KIND.get(node).toString()) {
      case "LITERAL" -> new ProgramSize(Math.max(1, runes), 0, 0);
      case "CHAR_CLASS", "ANY_CHAR", "ANY_CHAR_NOT_NL" -> new ProgramSize(1, 0, runes);
      case "CONCAT" -> inside.withBranches(1);
      case "ALTERNATE" -> inside.withBranches(children.length);
      case "REPEAT" -> inside.repeated(MIN.getInt(node), MAX.getInt(node));
      case "QUEST", "PLUS" -> inside.withBranches(1);
      default -> inside.withBranches(2);
    };
  }

  private ProgramSize plus(ProgramSize other) {
    return new ProgramSize(steps + other.steps, branches + other.branches, ranges + other.ranges);
  }

  private ProgramSize withBranches(int count) {
    return plus(new ProgramSize(count, count, 0));
  }

  /** A negative {@code max} stands for no end. Even no copy at all is first expanded once. */
  private ProgramSize repeated(int min, int max) {
    int copies = Math.max(1, Math.max(min, max));
    return new ProgramSize(steps * copies, branches * copies, ranges)
        .withBranches(max < 0 ? 2 : Math.max(1, max - min));
  }

  static TallowException tooComplex(String reason) {
    return new TallowException(ErrorCode.LIMIT_EXCEEDED, "the regular expression " + reason);
  }
}
