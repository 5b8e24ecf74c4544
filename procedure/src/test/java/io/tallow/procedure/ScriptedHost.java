package io.tallow.procedure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Supplier;

/** A leader for tests, whose entries commit and whose time passes only when a test says so. */
final class ScriptedHost implements Host<ScriptedHost.TestStep, String> {
  /** A step that behaves as the test has scripted under its name. */
  record TestStep(String name, Undo<TestStep> undo) implements Step<TestStep> {
    @Override
    public boolean goesFirst() {
      return name.equals("failover");
    }

    static TestStep first(String name) {
      return new TestStep(name, new Undo.Nothing<>());
    }

    static TestStep reversible(String name, String rollback) {
      return new TestStep(name, new Undo.From<>(committed(rollback)));
    }

    static TestStep committed(String name) {
      return new TestStep(name, new Undo.Impossible<>());
    }
  }

  private record Timer(long due, long order, Runnable action) {}

  final Map<String, Supplier<Outcome<TestStep, String>>> script = new HashMap<>();
  final List<String> changes = new ArrayList<>();
  final List<Long> ran = new ArrayList<>();
  boolean admits = true;
  final List<Event<TestStep>> log = new ArrayList<>();
  Ledger<TestStep> ledger = new Ledger<>();
  Executor<TestStep, String> executor;

  private final Limits limits;
  private final List<Runnable> uncommitted = new ArrayList<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::due).thenComparingLong(Timer::order));
  private long nowMillis;
  private long scheduled;

  ScriptedHost(Limits limits) {
    this.limits = limits;
    script.put("done", () -> done());
    script.put("wait", () -> new Outcome.Wait<>("topic", "the test"));
    takeOver();
  }

  static Outcome<TestStep, String> done(String... changes) {
    return new Outcome.Done<>(List.of(changes));
  }

  static Outcome<TestStep, String> next(TestStep step, String... changes) {
    return new Outcome.Next<>(List.of(changes), step, List.of());
  }

  /** Replaces the executor by one that knows only the log. */
  void takeOver() {
    timers.clear();
    uncommitted.clear();
    ledger = new Ledger<>();
    log.forEach(ledger::apply);
    executor = new Executor<>(ledger, this, limits);
    executor.start();
  }

  long submit(String tenant, String step, Lock... locks) {
    return executor.submit(
        new Submission<>("test", "", tenant, null, List.of(locks), TestStep.first(step)));
  }

  /** Runs all that is due, without committing. */
  void run() {
    while (!timers.isEmpty() && timers.peek().due() <= nowMillis) {
      timers.remove().action().run();
    }
  }

  /** Runs and commits until nothing more happens at this time. */
  void settle() {
    run();
    while (!uncommitted.isEmpty()) {
      uncommitted.removeFirst().run();
      run();
    }
  }

  void pass(Duration time) {
    long end = nowMillis + time.toMillis();
    settle();
    while (timers.peek().due() <= end) {
      nowMillis = timers.peek().due();
      settle();
    }
    nowMillis = end;
  }

  Status status(long id) {
    Result result = ledger.result(id);
    return result != null ? result.status() : progress(id).status();
  }

  Progress progress(long id) {
    return executor.progress(ledger.find(id));
  }

  @Override
  public Outcome<TestStep, String> run(Procedure<TestStep> procedure) {
    ran.add(procedure.id());
    return script.get(procedure.step().name()).get();
  }

  @Override
  public void change(String change) {
    changes.add(change);
  }

  @Override
  public void record(Event<TestStep> event) {
    ledger.apply(event);
    log.add(event);
  }

  @Override
  public boolean admitsMore() {
    return admits;
  }

  @Override
  public boolean entryIsFull() {
    return false;
  }

  @Override
  public void afterCommit(Runnable action) {
    uncommitted.add(action);
  }

  @Override
  public void schedule(Duration delay, Runnable action) {
    timers.add(new Timer(nowMillis + delay.toMillis(), scheduled++, action));
  }

  @Override
  public long wallClockMillis() {
    return nowMillis;
  }
}
