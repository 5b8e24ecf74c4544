package io.tallow.bench.peers;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Figures;
import io.tallow.bench.peers.Scoreboard.Measure;
import io.tallow.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The measurements made of one freshly started database. */
record Trial(
    Contender contender,
    Database database,
    DataSet data,
    Scoreboard scores,
    Duration warmUp,
    Duration time) {
  /** Twelve hours, which keeps every row in the past. */
  static final int MOST_TICKS = 12 * DataSet.TICKS_AN_HOUR;

  private static final int KINDS = 3;
  private static final int FIRST_TIMES = 3;

  /** Of one kind. All their writes must fit into the ticks that the load has left. */
  private static final int MOST_TIMINGS = 500;

  /** Afterwards one field of every table is checked against all that was written. */
  void ingest() throws IOException {
    var ingest = new Ingest(database.server(), data);
    ingest
        .time(
            data.layout.name().toLowerCase(Locale.ROOT).replace('_', ' '), warmUp, time, MOST_TICKS)
        .forEach((measure, value) -> scores.add(contender, measure, value));
    for (int table = 0; table < data.tables; table++) {
      var totals = new Question.Totals(table, ingest.ticks());
      database
          .read(totals, database.ask(totals).orThrow())
          .require(totals.expected(data), totals.toString());
    }
  }

  /** Times the queries on an hour of data as it was written, and again after compaction. */
  void query() throws IOException {
    new Ingest(database.server(), data).run(Duration.ofHours(1), DataSet.LOADED_TICKS);
    timeAll("as written", 1);
    double bytes = (double) database.compact();
    if (bytes > 0) {
      double rows = IntStream.range(0, DataSet.TURBINES).map(data::ticks).sum();
      scores.add(
          contender,
          new Measure("Bytes a sample, compacted", false),
          bytes / rows / DataSet.FIELDS);
    }
    timeAll("compacted", 1 + KINDS * FIRST_TIMES);
  }

  private void timeAll(String state, int firstUnaskedField) throws IOException {
    var random = new SplittableRandom(1);
    IntFunction<Question> anyFarm =
        field ->
            new Question.FarmAverages(random.nextInt(DataSet.TURBINES / DataSet.FARM_SIZE), field);
    String unit = ", " + state + ", ms";
    time("Last values" + unit, () -> new Question.Latest(0));
    time("One turbine" + unit, () -> new Question.Raw(random.nextInt(DataSet.TURBINES)));
    time("One farm" + unit, () -> anyFarm.apply(0));
    time("Whole fleet" + unit, () -> new Question.FleetSums(0));

    timeUnasked("Last values, first time" + unit, Question.Latest::new, firstUnaskedField);
    timeUnasked("One farm, first time" + unit, anyFarm, firstUnaskedField + 1);
    timeUnasked("Whole fleet, first time" + unit, Question.FleetSums::new, firstUnaskedField + 2);
  }

  /** Each question is about a field of its own, so that no index made by an earlier one helps. */
  private void timeUnasked(String name, IntFunction<Question> questionOn, int firstField)
      throws IOException {
    var millis = new Figures();
    for (int time = 0; time < FIRST_TIMES; time++) {
      millis.add(writeAndAsk(questionOn.apply(firstField + KINDS * time)));
    }
    scores.add(contender, new Measure(name, false), millis.median());
  }

  private void time(String name, Supplier<Question> questions) throws IOException {
    for (long end = after(warmUp.dividedBy(2)); Clock.now() < end; ) {
      database.ask(questions.get()).orThrow();
    }
    var millis = new Figures();
    long end = after(time.dividedBy(4));
    for (int asked = 0; asked == 0 || (asked < MOST_TIMINGS && Clock.now() < end); asked++) {
      millis.add(writeAndAsk(questions.get()));
    }
    scores.add(contender, new Measure(name, false), millis.median());
  }

  /**
   * Checks the answer, which has the new rows, and returns the milliseconds until its last byte.
   */
  private double writeAndAsk(Question question) throws IOException {
    var lines = new LineBuffer();
    data.renderLive(lines);
    database.server().write(lines);
    database.server().awaitVisible();
    long start = Clock.now();
    Reply answer = database.ask(question).orThrow();
    double millis = 1000 * Clock.secondsSince(start);
    database
        .read(question, answer)
        .require(question.expected(data), contender.label + ", " + question);
    return millis;
  }

  private static long after(Duration length) {
    return Clock.now() + length.toMillis() * 1000;
  }
}
