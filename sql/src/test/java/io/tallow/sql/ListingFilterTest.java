package io.tallow.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which conditions of a query reach whoever makes a system table. */
class ListingFilterTest {
  private final Client client = new Client();

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '`',
      textBlock =
          """
          system.regions WHERE node = 'a' AND length(node) > 0 @ in [a]
          system.regions r WHERE r.node IN ('a', 'b') OR 'c' = node @ in [a, b, c]
          system.regions WHERE regions.node <> 'a' AND node NOT IN ('b') @ not in [a]; not in [b]
          (SELECT 1) one LEFT JOIN system.regions r ON true WHERE r.node = 'a' @ in [a]
          system.regions WHERE node = 'a' OR node <> 'b' @ ``
          system.regions WHERE node = 'a' OR length(node) > 0 @ ``
          system.regions WHERE NOT (node = 'a' AND length(node) > 0) @ ``
          system.regions WHERE node IN ('a', lower('B')) @ ``
          system.regions r (state) WHERE state = 'a' @ ``
          (SELECT 'a' AS state) one, system.regions WHERE state = 'a' AND one.state = 'a' @ ``
          """)
  void passesOnOnlyWhatEveryWantedRowMeets(String from, String terms) {
    client.run("SELECT count(*) FROM " + from);

    assertThat(
            client.backend.lastListingFilter.terms().stream()
                .map(term -> (term.negated() ? "not in " : "in ") + term.values())
                .collect(Collectors.joining("; ")))
        .isEqualTo(terms);
  }
}
