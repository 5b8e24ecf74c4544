package io.tallow.sql.catalog;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tallow.model.Alert;
import io.tallow.model.Column;
import io.tallow.model.ColumnRole;
import io.tallow.model.ErrorCode;
import io.tallow.model.TableSchema;
import io.tallow.model.TallowException;
import io.tallow.model.View;
import io.tallow.model.draft.Checks;
import io.tallow.model.expression.Interval;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.parse.Keywords;
import io.tallow.sql.parse.ViewText;
import io.tallow.sql.syntax.Definition;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Turns {@code CREATE ALERT} into a rule, and back. */
final class AlertRules {
  private static final long SHORTEST_PERIOD = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST = Duration.ofDays(1).toNanos();
  private static final int LONGEST_QUERY = 16_384;
  private static final int MOST_COLUMNS = 64;

  /** All that Alertmanager takes. It keeps names with two leading underscores for itself. */
  private static final Pattern LABEL = Pattern.compile("(?!__)[a-zA-Z_][a-zA-Z0-9_]*");

  private static final Set<String> OWN_LABELS = Set.of("alertname", "database", "tallow_cluster");

  private AlertRules() {}

  /**
   * The query has been bound as a view's would be. Without KEY, a column counts as a tag if it
   * shows one or is named like one.
   */
  static Alert.Rule of(
      Definition.CreateAlert create,
      View bound,
      List<TableSchema> sources,
      List<String> tagOutputs) {
    long every = Options.length("EVERY", create.every());
    long lasting = create.lasting() == null ? 0 : Options.length("FOR", create.lasting());
    if (every < SHORTEST_PERIOD || every > LONGEST) {
      throw Errors.invalid("EVERY must be from 1 second to 1 day");
    }
    if (lasting > LONGEST) {
      throw Errors.invalid("FOR can be at most 1 day");
    }
    Checks.checkCount("characters in an alert's query", create.text().length(), LONGEST_QUERY);
    Checks.checkCount("columns in an alert", bound.outputs().size(), MOST_COLUMNS);
    Set<String> tags =
        sources.stream()
            .flatMap(table -> table.columns().stream())
            .filter(column -> column.role() == ColumnRole.TAG)
            .map(Column::name)
            .collect(toSet());
    List<String> key =
        create.key() == null
            ? bound.outputs().stream()
                .filter(column ->
                    column.type().equals(ValueType.TEXT.sqlName())
                        || tagOutputs.contains(column.name())
                        || tags.contains(column.name()))
                .map(View.Output::name)
                .toList()
            : create.key().stream().map(name -> column(bound, name)).distinct().toList();
    key.forEach(AlertRules::checkLabel);
    return new Alert.Rule(
        ViewText.withExactNames(bound), bound.zone(), every, lasting, key, create.key() != null);
  }

  private static String column(View bound, Name name) {
    View.Output column = name.find(bound.outputs(), View.Output::name);
    if (column == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_COLUMN, "KEY names " + name + ", which the query does not select");
    }
    return column.name();
  }

  private static void checkLabel(String column) {
    if (OWN_LABELS.contains(column) || !LABEL.matcher(column).matches()) {
      throw Errors.invalid(
          ("the key's column \"%s\" cannot be a label. With AS, give it a name of ASCII letters,"
                  + " digits and underscores, other than alertname, database and tallow_cluster")
              .formatted(column));
    }
  }

  /** An alert that was made in another zone needs that zone set before it is made again. */
  static String statement(Alert alert) {
    Alert.Rule rule = alert.rule();
    return "CREATE ALERT %s EVERY '%s'%s%s AS %s"
        .formatted(
            Keywords.quote(alert.name()),
            Interval.format(rule.everyNanos()),
            rule.forNanos() == 0 ? "" : " FOR '" + Interval.format(rule.forNanos()) + "'",
            rule.isKeyGiven()
                ? rule.key().stream().map(Keywords::quote).collect(joining(", ", " KEY (", ")"))
                : "",
            rule.query());
  }
}
