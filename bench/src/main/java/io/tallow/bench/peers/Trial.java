package io.tallow.bench.peers;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Figures;
import io.tallow.bench.peers.Scoreboard.Measure;
import io.tallow.client.Reply;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;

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

  private static final int UNASKED_FIELDS = 6;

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
    new Ingest(database.server(), data).run(Duration.ofHours(1), DataSet.TICKS_AN_HOUR);
    timeAll("as written", 1);
    double bytes = (double) database.server().compact();
    timeAll("compacted", 1 + UNASKED_FIELDS);
    if (bytes > 0) {
      double samples = (double) DataSet.TICKS_AN_HOUR * data.samplesPerTick();
      scores.add(contender, new Measure("Bytes a sample, compacted", false), bytes / samples);
    }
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
    timeUnasked("One farm, first time" + unit, anyFarm, firstUnaskedField);
    timeUnasked("Whole fleet, first time" + unit, Question.FleetSums::new, firstUnaskedField);
  }

  /** Asks once about each of some other fields, so that no index made by earlier queries helps. */
  private void timeUnasked(String name, IntFunction<Question> questionOn, int firstField)
      throws IOException {
    var millis = new Figures();
    for (int field = firstField; field < firstField + UNASKED_FIELDS; field++) {
      Question question = questionOn.apply(field);
      millis.add(medianMillis(() -> question, Duration.ZERO));
    }
    scores.add(contender, new Measure(name, false), millis.median());
  }

  private void time(String name, Supplier<Question> questions) throws IOException {
    medianMillis(questions, warmUp.dividedBy(2));
    scores.add(contender, new Measure(name, false), medianMillis(questions, time.dividedBy(4)));
  }

  private double medianMillis(Supplier<Question> questions, Duration length) throws IOException {
    var millis = new Figures();
    var verified = new HashMap<Question, byte[]>();
    var expected = new Points();
    Question previous = null;
    long deadline = Clock.now() + length.toMillis() * 1000;
    do {
      Question question = questions.get();
      long start = Clock.now();
      Reply answer = database.ask(question).orThrow();
      millis.add(1000 * Clock.secondsSince(start));
      if (!Arrays.equals(answer.body(), verified.get(question))) {
        expected = question.equals(previous) ? expected : question.expected(data);
        previous = question;
        database.read(question, answer).require(expected, contender.label + ", " + question);
        verified.put(question, answer.body());
      }
    } while (Clock.now() < deadline);
    return millis.median();
  }
}
