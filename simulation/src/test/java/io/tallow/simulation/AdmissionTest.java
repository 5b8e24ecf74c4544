package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row passes the same checks, by whichever statement it comes. */
final class AdmissionTest extends SqlStage {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "%s ON CONFLICT DO NOTHING",
        "%s RETURNING n",
        "%s ON CONFLICT (k, time) DO UPDATE SET n = t.n + 1",
        "BEGIN; ALTER TABLE t ADD COLUMN m BIGINT; %s; COMMIT"
      })
  void historyIsStoredOnceTheTtlIsRaised(String form) {
    run(tableWithTtl("1 hour"), "ALTER TABLE t SET (ttl = '30 days')");
    run(form.formatted(days(1, 20)));
    assertThat(count("t")).isEqualTo(20);
    awaitUpkeep();
    assertThat(count("t")).isEqualTo(20);
  }

  @Test
  void aReloadCanRaiseTheTtlBetweenItsRows() {
    run(tableWithTtl("5 days"));
    run("TRUNCATE t; " + days(1, 5) + "; ALTER TABLE t SET (ttl = '30 days'); " + days(6, 20));
    assertThat(count("t")).isEqualTo(20);
  }
}
