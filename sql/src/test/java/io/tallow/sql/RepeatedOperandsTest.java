package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ColumnType;
import io.tallow.sql.bind.Context;
import io.tallow.sql.bind.Defaults;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.Syntax.Operator;
import java.util.AbstractList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The parser repeats the operand of BETWEEN, so no walk may visit each of its repeats. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedOperandsTest {
  private static final String NESTED = nested(29);

  private final Client client = new Client();

  @Test
  void aWindowThatIsNotUsedCostsNothing() {
    assertThat(client.run("SELECT count(*) FROM fleet WINDOW w AS (ORDER BY " + NESTED + ")"))
        .containsExactly("0");
  }

  @Test
  void aDefaultIsRefused() {
    assertThat(
            client.failure(
                "CREATE TABLE other (k TEXT PRIMARY KEY, b BOOLEAN DEFAULT " + NESTED + ")"))
        .hasMessageContaining("too large");
  }

  @Test
  void aConstantOperandIsBoundOnce() {
    assertThat(readsOfInnermostOperand(10)).isPositive().isEqualTo(readsOfInnermostOperand(1));
  }

  @Test
  void aRepeatedConstantKeepsItsValue() {
    assertThat(client.run("SELECT 1 + 1 BETWEEN 2 AND 3, 1 + 1 BETWEEN 0 AND 1 + 0, " + nested(9)))
        .isEqualTo(client.run("SELECT true, false, true"));
  }

  @Test
  void theDefaultsOfOneStatementShareOneLimit() {
    String column = "b%d BOOLEAN DEFAULT " + nested(14);
    client.run("CREATE TABLE one (k TEXT PRIMARY KEY, " + listed(1, column) + ")");
    client.run("ALTER TABLE fleet " + listed(1, "ADD COLUMN " + column));

    for (String statement :
        List.of(
            "CREATE TABLE many (k TEXT PRIMARY KEY, " + listed(40, column) + ")",
            "ALTER TABLE fleet " + listed(40, "ADD COLUMN " + column))) {
      assertThat(client.failure(statement)).hasMessageContaining("too large");
    }
  }

  private int readsOfInnermostOperand(int levels) {
    var operands =
        new AbstractList<Syntax>() {
          int reads;

          @Override
          public Syntax get(int index) {
            reads++;
            return new Syntax.Untyped("false");
          }

          @Override
          public int size() {
            return 1;
          }
        };
    Syntax value = new Operator("not", operands);
    for (int level = 0; level < levels; level++) {
      value =
          Operator.of(
              "and",
              Operator.of(">=", value, new Syntax.Untyped("false")),
              Operator.of("<=", value, new Syntax.Untyped("true")));
    }
    var _ =
        new Defaults(Context.running(client.session, List.of()))
            .bind(value, new Column(0, "b", ColumnType.BOOLEAN, ColumnRole.FIELD));
    return operands.reads;
  }

  private static String nested(int levels) {
    return "(".repeat(levels) + "true" + " BETWEEN false AND true)".repeat(levels);
  }

  private static String listed(int count, String format) {
    return IntStream.range(0, count).mapToObj(format::formatted).collect(Collectors.joining(", "));
  }
}
