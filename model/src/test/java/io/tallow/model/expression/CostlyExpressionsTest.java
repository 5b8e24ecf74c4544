package io.tallow.model.expression;

import static io.tallow.model.expression.ValueType.BOOLEAN;
import static io.tallow.model.expression.ValueType.INTEGER;
import static io.tallow.model.expression.ValueType.TEXT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.tallow.model.ErrorCode;
import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.Scratch;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A short expression must not take a node's memory, its stack, or a thread for good. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CostlyExpressionsTest {
  private final MemoryBudget budget = new MemoryBudget("memory", 8 << 20, ErrorCode.LIMIT_EXCEEDED);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "((a{1000})\\Q\\E{1000})\\Q\\E{1000}",
        "((a{1000}){1000}){1000}",
        "(a{1000})(?i){1000}",
        "((a?){80}){80}",
        "(((a{1000}){1000}){1000}){0}"
      })
  void aPatternThatExpandsTooFarIsRefused(String pattern) {
    assertThatThrownBy(() -> Evaluator.fold(matches("a", pattern)))
        .hasMessageContaining("too complex");
  }

  @ParameterizedTest
  @ValueSource(strings = {"^a{0,1000}b{0,1000}$", "(?:(?:a?){49}){49}", "^(a|b|c){0,600}$"})
  void theDeepestPatternsThatPassFitTheStack(String pattern) {
    assertThat(Evaluator.fold(matches("ab", pattern))).isEqualTo(Constant.TRUE);
  }

  @Test
  void noProgramIsLargerThanWasReckoned() {
    Random random = new Random(1);
    List<String> parts =
        List.of(
            "a", "bc", ".", "(", "(?:", ")", ")", "|", "*", "+?", "?", "{3}", "{2,5}", "{4,}",
            "{0}", "\\Q\\E", "(?i)", "^", "[x-z]");
    int valid = 0;
    for (int round = 0; round < 30_000; round++) {
      String pattern =
          random
              .ints(1 + random.nextInt(10), 0, parts.size())
              .mapToObj(parts::get)
              .collect(Collectors.joining());
      try {
        assertThat(ProgramSize.of(pattern).steps())
            .as(pattern)
            .isGreaterThanOrEqualTo(Pattern.compile(pattern).programSize());
        valid++;
      } catch (PatternSyntaxException _) {
        // Most are not patterns.
      }
    }
    assertThat(valid).isGreaterThan(1000);
  }

  @Test
  void everyLetterCanIgnoreCase() {
    assertThat(Evaluator.fold(matches("\u1c80", "(?i)[\\u0100-\\uffff]"))).isEqualTo(Constant.TRUE);
    assertThat(Evaluator.fold(matches("В", "(?i)[B-\\x10fffe]"))).isEqualTo(Constant.TRUE);
  }

  @Test
  void aCompiledPatternIsCharged() {
    assertThatThrownBy(() -> evaluate(matches("a", "(a{1000}){50}"), 1))
        .hasMessageContaining("more than its limit");
    assertThat(budget.held()).isZero();
  }

  @Test
  void patternsThatFollowEachOtherAreNotChargedTogether() {
    String[] patterns =
        IntStream.range(0, 500).mapToObj(i -> "a{1000}|" + i).toArray(String[]::new);
    Expression each =
        Call.of(Operation.MATCHES, BOOLEAN, Constant.of("7"), new Expression.Column(0, TEXT));
    Rows rows = Rows.of(patterns.length, List.of(new Vector.Texts(patterns, patterns.length)));

    assertThat(Scratch.during(budget.open(""), () -> Evaluator.select(each, rows)))
        .containsExactly(7);
  }

  /** Each would take from many seconds to hours. */
  static Stream<Expression> slow() {
    Constant text = Constant.of("a".repeat(4_000_000));
    Constant nearly = Constant.of("a".repeat(2_000_000) + "b");
    return Stream.of(
        matches(text.asText(), "(a?){500}b"),
        Call.of(
            Operation.LIKE,
            BOOLEAN,
            text,
            Constant.of("%" + "a".repeat(4000) + "b"),
            Constant.of("")),
        Call.of(Operation.STRPOS, INTEGER, text, nearly),
        Call.of(Operation.REPLACE, TEXT, text, nearly, nearly),
        Call.of(Operation.SPLIT_PART, TEXT, text, nearly, Constant.of(INTEGER, 1)),
        Call.of(Operation.LTRIM, TEXT, text, Constant.of("b".repeat(2_000_000) + "a")));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("slow")
  void slowWorkCountsAsItRunsAndSoCanBeStopped(Expression slow) {
    var ample = new MemoryBudget("memory", 1 << 30, ErrorCode.LIMIT_EXCEEDED);
    assertThatThrownBy(() -> Scratch.during(ample.open(""), () -> Evaluator.fold(slow)))
        .matches(Scratch::isTooSlow);
  }

  private Vector evaluate(Expression expression, int rows) {
    return Scratch.during(
        budget.open(""), () -> Evaluator.evaluate(expression, Rows.of(rows, List.of())));
  }

  private static Expression matches(String text, String pattern) {
    return Call.of(Operation.MATCHES, BOOLEAN, Constant.of(text), Constant.of(pattern));
  }
}
