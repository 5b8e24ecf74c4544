package io.tallow.bench.fleet;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Reply;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The tenants' schema changes. After each, a query through any gateway must show its effect. */
final class SchemaLoad {
  /** A change, and a query with the status that it must get afterwards. */
  private record Change(String statement, String query, int status) {}

  /** Changes that follow one another, and together leave nothing behind. */
  private record Story(Tenant tenant, Iterator<Change> changes) {}

  private final Load load;
  private final SplittableRandom random;
  private final Queue<Story> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong names = new AtomicLong(Clock.now());

  SchemaLoad(Load load, SplittableRandom random) {
    this.load = load;
    this.random = random;
  }

  void start(double referenceRatePerMinute) {
    load.startAtRate(
        load.shareOf(referenceRatePerMinute / 60),
        random,
        due -> {
          Story story = Objects.requireNonNullElseGet(waiting.poll(), this::newStory);
          return () -> advance(story, due, new AtomicInteger());
        });
  }

  /**
   * Starts many changes of these tenants' tables, and returns the live count of unanswered ones.
   */
  AtomicInteger burst(int count, List<Tenant> tenants) {
    var unanswered = new AtomicInteger(count);
    List<Table> tables = load.fleet.tables();
    for (int index = 0; index < count; index++) {
      Table table = tables.get(index / tenants.size() % tables.size());
      var story = new Story(tenants.get(index % tenants.size()), columnChanges(table).iterator());
      long due = Clock.now();
      load.start(() -> advance(story, due, unanswered));
    }
    return unanswered;
  }

  private Story newStory() {
    Table table = load.fleet.tables().get(random.nextInt(load.fleet.tables().size()));
    List<Change> changes = random.nextInt(4) == 0 ? tableChanges() : columnChanges(table);
    return new Story(load.pickTenant(random), changes.iterator());
  }

  private List<Change> columnChanges(Table table) {
    String first = freshName();
    String second = freshName();
    String alter = "ALTER TABLE " + table.name();
    String read = "SELECT %s FROM " + table.name() + " WHERE farm = 'none'";
    return List.of(
        new Change(alter + " ADD COLUMN " + first + " BIGINT", read.formatted(first), 200),
        new Change(
            alter + " RENAME COLUMN " + first + " TO " + second, read.formatted(second), 200),
        new Change(alter + " DROP COLUMN " + second, read.formatted(second), 400));
  }

  private List<Change> tableChanges() {
    String first = freshName();
    String second = freshName();
    String read = "SELECT count(*) FROM ";
    String columns = " (time TIMESTAMP, farm TEXT, value BIGINT, PRIMARY KEY (farm, time))";
    return List.of(
        new Change("CREATE TABLE " + first + columns + " WITH (regions = 2)", read + first, 200),
        new Change("ALTER TABLE " + first + " SET (ttl = '7 days')", read + first, 200),
        new Change("ALTER TABLE " + first + " RENAME TO " + second, read + first, 404),
        new Change("TRUNCATE " + second, read + second, 200),
        new Change("DROP TABLE " + second, read + second, 404));
  }

  private String freshName() {
    return "trial_" + load.shard.index() + "_" + Long.toString(names.incrementAndGet(), 36);
  }

  private void advance(Story story, long due, AtomicInteger unanswered) throws IOException {
    Change change = story.changes().next();
    String database = story.tenant().database();
    load.gateways.execute(database, change.statement());
    unanswered.decrementAndGet();
    load.measurements.record(
        Measurements.SCHEMA_CHANGE, load.collectorsOf(story.tenant()), due, Clock.now());
    Reply reply = load.gateways.send(Request.sql(database, change.query()));
    if (reply.status() != change.status()) {
      throw new WrongAnswerException(reply + " in " + database + " after " + change);
    }
    load.measurements.answerChecked();
    if (story.changes().hasNext()) {
      waiting.add(story);
    }
  }
}
