package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.SchemaChange;
import io.tallow.model.TableSchema;
import io.tallow.model.View;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A view keeps the meaning that it had in the release which stored it. */
class StoredViewsTest {
  private static final String WITH_POWER =
      "SELECT power AS \"Power\" FROM (VALUES (7), (8)) wanted (power) WHERE power IN (SELECT power FROM fleet)";

  private final Client client = new Client();

  @BeforeEach
  void addRows() {
    client.backend.add(1, "marge", "t01", 7.0);
    client.backend.add(2, "homer", "t02", 9.0);
  }

  private View create(String query) {
    client.run("CREATE VIEW v AS " + query);
    return ((SchemaChange.CreateView) client.backend.changes.getLast()).view();
  }

  /** As an earlier release stored it: the text as written, and the columns that it then used. */
  private View older(String query, Integer... used) {
    var inputs = View.inputsOf(client.backend.current, List.of(used)::contains);
    var source = new View.Source("\"fleet\"", "Fleet", inputs);
    return new View(query, "Z", List.of(new View.Output("x", "text")), List.of(source));
  }

  private List<String> rowsOf(View view) {
    client.backend.view = TableSchema.ofView(8, 1, "v", 1, view);
    client.backend.mirroredView = client.backend.view;
    return client.run("SELECT * FROM v");
  }

  @Test
  void namesAreStoredAsTheyWereResolved() {
    assertThat(create("SELECT POWER power, -power AS \"Farm\" FROM fleet ORDER BY farm").query())
        .isEqualTo("SELECT \"Power\" power, -\"Power\" AS \"Farm\" FROM fleet ORDER BY \"farm\"");
    assertThat(create("SELECT sign(power) AS power FROM fleet GROUP BY power").query())
        .isEqualTo("SELECT sign(\"Power\") AS power FROM fleet GROUP BY \"power\"");
  }

  @Test
  void anOlderViewReadsTheColumnsThatItHasOnRecord() {
    assertThat(rowsOf(older(WITH_POWER, 3))).containsExactly("7");
    assertThat(rowsOf(older(WITH_POWER))).containsExactly("7", "8");

    String sorted = "SELECT turbine AS \"Farm\" FROM fleet ORDER BY farm LIMIT 1";
    assertThat(rowsOf(older(sorted, 2))).containsExactly("t01");
    assertThat(rowsOf(older(sorted, 1, 2))).containsExactly("t02");
  }

  @Test
  void aViewFromBeforeVersionFiveKeepsItsWholeQuotients() {
    String query = "SELECT DISTINCT (energy & 3) / 2 FROM fleet";
    View before = older(query, 4);

    assertThat(rowsOf(before)).containsExactly("1");
    assertThat(rowsOf(create(query))).containsExactly("1.5000000000000000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"energy / %s", "energy - %s", "coalesce(energy, %s)", "least(%s, energy)"})
  void aTypeDoesNotDependOnWhetherAnOperandIsConstant(String form) {
    for (String operand : List.of("2", "2::bigint", "(SELECT 2)", "length(farm)", "k")) {
      String type = "pg_typeof(" + form.formatted(operand) + ")";
      assertThat(client.run("SELECT DISTINCT " + type + " FROM fleet, (SELECT 2 AS k) two"))
          .containsExactly("numeric");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"(energy & 3) / '2'", "'4' / (energy & 3)", "mod(energy & 3, '4') / 2"})
  void anOlderViewTakesAQuotedNumberAsUnsigned(String value) {
    assertThat(rowsOf(older("SELECT DISTINCT " + value + " FROM fleet", 4))).containsExactly("1");
  }

  @Test
  void theTextOfAnOlderViewGivesItsRows() {
    List<String> rows = rowsOf(older("SELECT DISTINCT (energy & 3) / 2 FROM fleet", 4));

    String shown = client.run("SHOW CREATE VIEW v").getFirst();
    assertThat(client.run(shown.substring(shown.indexOf("SELECT")))).isEqualTo(rows);
  }

  private List<String> rowsOfItsText() {
    String shown = client.run("SHOW CREATE VIEW v").getFirst();
    String query = shown.substring(shown.indexOf("SELECT"));
    assertThat(client.run("SELECT definition FROM pg_views WHERE viewname = 'v'"))
        .containsExactly(query);
    assertThat(
            client.run(
                "SELECT view_definition FROM information_schema.views WHERE table_name = 'v'"))
        .containsExactly(query);
    assertThat(client.run("SELECT pg_get_viewdef('v')")).containsExactly(query);
    return client.run(query);
  }

  @Test
  void theTextOfAnOlderViewNamesTheColumnsThatItReads() {
    String sorted = "SELECT turbine AS \"Farm\" FROM fleet ORDER BY farm LIMIT 1";
    for (View view :
        List.of(older(WITH_POWER, 3), older(WITH_POWER), older(sorted, 2), older(sorted, 1, 2))) {
      assertThat(rowsOf(view)).isEqualTo(rowsOfItsText());
    }
  }

  @Test
  void aTextThatCannotBeRestatedDoesNotRun() {
    assertThat(rowsOf(older("SELECT DISTINCT (energy & 3) / (1 + 1) FROM fleet", 4)))
        .containsExactly("1");

    assertThatThrownBy(this::rowsOfItsText).hasMessageContaining("function rewrite_this_view()");
  }

  @Test
  void anOlderViewWithTwoMeaningsIsRefused() {
    String query = "SELECT farm < 'i' AS \"Farm\" FROM fleet ORDER BY farm LIMIT 1";
    assertThatThrownBy(() -> rowsOf(older(query, 1)))
        .hasMessageContaining("view \"v\"")
        .hasMessageContaining("CREATE OR REPLACE VIEW");
    assertThat(client.run("SHOW CREATE VIEW v").getFirst()).contains(query);

    client.run("CREATE OR REPLACE VIEW v AS " + query.replace("BY farm", "BY 1"));
    assertThat(client.backend.changes.getLast()).isInstanceOf(SchemaChange.CreateView.class);
  }

  @Test
  void anOlderViewWhoseReadingsAgreeStillRuns() {
    assertThat(rowsOf(older("SELECT farm AS \"Farm\" FROM fleet ORDER BY farm LIMIT 1", 1)))
        .containsExactly("homer");
  }
}
