package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.simulation.TextClient.Answer;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Declarations hold while clients race each other and nodes fail. */
final class ConstraintsTest {
  private static final String DATABASE = "south";
  private static final Duration DOWN_TIME = Duration.ofSeconds(2);

  private final Stage stage = new Stage(1);
  private final TextClient client = new TextClient(stage.world, stage.cluster);

  @BeforeEach
  void createDatabase() {
    stage.stopLoad();
    run("CREATE DATABASE south WITH (regions = 2)");
  }

  @Test
  void aUniqueValueHasOneRowAndNoAcknowledgedRowIsLost() {
    run("CREATE TABLE a (id SERIAL PRIMARY KEY, name TEXT UNIQUE, sender BIGINT)");
    List<Long> acknowledged = new ArrayList<>();
    for (long sender = 0; sender < 120; sender++) {
      long own = sender;
      client
          .sql(DATABASE, "INSERT INTO a (name, sender) VALUES ('f%d', %d)".formatted(own / 2, own))
          .thenAccept(answer -> {
            if (answer.succeeded()) {
              acknowledged.add(own);
            }
          });
      if (sender % 30 == 15) {
        stage.world.schedule(moment(), faults().get((int) sender / 30));
      }
      if (sender % 4 == 3) {
        stage.world.runFor(Duration.ofSeconds(1));
      }
    }
    stage.world.runFor(Duration.ofSeconds(12));

    assertThat(acknowledged).hasSizeGreaterThan(20);
    assertThat(run("SELECT name FROM a")).doesNotHaveDuplicates();
    assertThat(run("SELECT sender FROM a").stream().map(List::getFirst)).containsAll(acknowledged);
    assertThat(stage.state().sessionLocks().all()).isEmpty();
  }

  @Test
  void notNullAndANullAreNeverBothAcknowledged() {
    run("CREATE TABLE a (k TEXT PRIMARY KEY, n BIGINT)");
    Set<Boolean> winners = new HashSet<>();
    for (int round = 0; round < 80; round++) {
      var altered = client.sql(DATABASE, "ALTER TABLE a ALTER n SET NOT NULL");
      stage.world.runFor(moment());
      Answer inserted =
          stage.await(client.sql(DATABASE, "INSERT INTO a VALUES ('k" + round + "')"));

      assertThat(stage.await(altered).succeeded())
          .as("round %d: %s", round, inserted)
          .isNotEqualTo(inserted.succeeded());
      winners.add(inserted.succeeded());
      run(
          inserted.succeeded()
              ? "INSERT INTO a VALUES ('k" + round + "', 1)"
              : "ALTER TABLE a ALTER n DROP NOT NULL");
    }
    assertThat(winners).hasSize(2);
  }

  @Test
  void aTableIsNotLeftHeldWhateverStrikesTheCheck() {
    run("CREATE TABLE a (k TEXT PRIMARY KEY, n BIGINT)");
    for (Runnable fault : faults()) {
      boolean[] struck = {false};
      stage.atCommit(
          () -> stage.isAt("block", "check_writes"),
          () -> {
            struck[0] = true;
            fault.run();
          });
      boolean isRequired =
          client.decide(DATABASE, "ALTER TABLE a ALTER n SET NOT NULL").succeeded();
      stage.world.runFor(DOWN_TIME.plusSeconds(3));

      assertThat(struck[0]).isTrue();
      assertThat(client.decide(DATABASE, "INSERT INTO a VALUES ('k')").status())
          .isEqualTo(isRequired ? 400 : 200);
      run("TRUNCATE a PURGE; ALTER TABLE a ALTER n DROP NOT NULL");
    }
  }

  @Test
  void aDefaultOverwritesNoGivenValue() {
    run("CREATE TABLE a (time TIMESTAMP PRIMARY KEY, n BIGINT, seen TIMESTAMP DEFAULT now())");
    for (int time = 0; time < 50; time++) {
      var partial = client.write(DATABASE, "a n=1i " + time);
      stage.world.runFor(moment().dividedBy(10));
      stage.await(client.write(DATABASE, "a seen=0i " + time));
      stage.await(partial);
    }
    assertThat(run("SELECT count(n) FROM a WHERE seen = to_timestamp(0)"))
        .containsExactly(List.of(50L));
  }

  private Duration moment() {
    return Duration.ofNanos(stage.world.random().nextLong(60_000_000));
  }

  private List<Runnable> faults() {
    return List.of(
        () -> stage.killForAWhile(stage.leader(), DOWN_TIME),
        () -> stage.killForAWhile(owner(), DOWN_TIME),
        () -> {
          Machine paused = owner();
          paused.pause();
          stage.world.schedule(DOWN_TIME, paused::resume);
        },
        () ->
            stage
                .cluster
                .machines(Role.GATEWAY)
                .forEach(gateway -> stage.killForAWhile(gateway, DOWN_TIME)));
  }

  private Machine owner() {
    var catalog = stage.state().catalog();
    long id = catalog.findTable(catalog.database(DATABASE).id(), "a").id();
    return stage.owner(stage.state().regions().ofTable(id).getFirst());
  }

  private List<List<Object>> run(String statement) {
    Answer answer = client.decide(DATABASE, statement);
    assertThat(answer.error()).as(statement).isEmpty();
    return answer.rows().rows();
  }
}
