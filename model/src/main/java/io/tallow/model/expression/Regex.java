package io.tallow.model.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tallow.model.memory.Scratch;
import org.jspecify.annotations.Nullable;

/** Compiles one call's regular expressions in turn, and charges for their memory and their work. */
final class Regex {
  private static final int MOST_STEPS = 100_000;

  /** The library recurses through them, and must not run out of stack. */
  private static final int MOST_BRANCHES = 2500;

  /** An instruction, and the two threads that can stand on it with the places of their groups. */
  private static final long BYTES_PER_STEP = 200;

  private static final long BYTES_PER_GROUP = 16;

  /** A few characters can name a class of a thousand ranges, whose case may have to be folded. */
  private static final long WORK_PER_CHARACTER = 500;

  private static final long WORK_BETWEEN_CHECKS = 1 << 16;

  private String source = "";
  private @Nullable Pattern compiled;
  private long steps;
  private long chargedBytes;

  /** {@code flags} must follow from the pattern. */
  Matcher matcher(String pattern, int flags, String text) {
    if (compiled == null || !pattern.equals(source)) {
      compiled = compile(pattern, flags);
      source = pattern;
    }
    return compiled.matcher(new MeteredText(text, steps));
  }

  private Pattern compile(String pattern, int flags) {
    Patterns.checkLength(pattern);
    Scratch.work(WORK_PER_CHARACTER * pattern.length());
    String spelled = PatternDialect.toRe2(pattern);
    try {
      ProgramSize size = ProgramSize.of(spelled);
      if (size.steps() > MOST_STEPS || size.branches() > MOST_BRANCHES) {
        throw ProgramSize.tooComplex(
            "is too complex: with its repeats written out, it may have %d steps, of which %d are choices"
                .formatted(MOST_STEPS, MOST_BRANCHES));
      }
      steps = (long) size.steps();
      long groups = spelled.chars().filter(each -> each == '(').count();
      long bytes =
          steps * (BYTES_PER_STEP + BYTES_PER_GROUP * groups) + Integer.BYTES * size.ranges();
      Scratch.work(bytes / Long.BYTES);
      // The last pattern is dropped, so only growth counts.
      Scratch.charge(Math.max(0, bytes - chargedBytes));
      chargedBytes = Math.max(chargedBytes, bytes);
      return Pattern.compile(spelled, Pattern.DOTALL | flags);
    } catch (PatternSyntaxException invalid) {
      throw Failures.invalidArgument("invalid regular expression: " + invalid.getDescription());
    }
  }

  /** The library cannot be interrupted, except by the text that it reads. */
  private static final class MeteredText implements CharSequence {
    private final String text;
    private final long steps;
    private long work;

    MeteredText(String text, long steps) {
      this.text = text;
      this.steps = steps;
      Scratch.work(Math.min(WORK_BETWEEN_CHECKS, steps * text.length()));
    }

    @Override
    public char charAt(int index) {
      work += steps;
      if (work >= WORK_BETWEEN_CHECKS) {
        Scratch.work(work);
        work = 0;
      }
      return text.charAt(index);
    }

    @Override
    public int length() {
      return text.length();
    }

    @Override
    public CharSequence subSequence(int start, int end) {
      Scratch.chargeText((long) end - start);
      return text.substring(start, end);
    }

    @Override
    public String toString() {
      return text;
    }
  }
}
