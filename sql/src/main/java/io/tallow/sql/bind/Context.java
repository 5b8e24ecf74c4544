package io.tallow.sql.bind;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.version.Feature;
import io.tallow.sql.api.Argument;
import io.tallow.sql.api.Description;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.catalog.Tables;
import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.Name;
import io.tallow.sql.syntax.Syntax;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one statement is bound against, apart from its table. */
public final class Context {
  /** Rewrites repeat operands, so a short statement could otherwise grow exponentially. */
  private static final long MOST_WORK = 4_000_000;

  /** Each makes the plan deeper, and plans are walked by recursion. */
  private static final int MOST_STEPS = 400;

  private static final long BYTES_PER_WORK = 32;

  private final Session session;
  private final List<Argument> arguments;
  private final boolean describing;
  private final long now;
  private final Map<Integer, ValueType> parameterTypes = new HashMap<>();
  private final Set<Integer> usedParameters = new HashSet<>();
  private final Map<Integer, ValueType> openParameters = new HashMap<>();
  private final Set<Long> exactEnds = new HashSet<>();
  private long work;
  private int steps;
  private int draws;
  private @Nullable SplittableRandom seeds;
  private boolean settling;
  private TimeMatching matching = TimeMatching.MICROSECONDS;
  private @Nullable Conditions conditions;
  private final List<Lookup> lookups = new ArrayList<>(0);
  private final List<Expression> identifiers = new ArrayList<>(0);
  private @Nullable ViewBinder view;

  private Context(Session session, List<Argument> arguments, boolean describing, long now) {
    this.session = session;
    this.arguments = arguments;
    this.describing = describing;
    this.now = now;
  }

  public static Context running(Session session, List<Argument> arguments) {
    return running(session, arguments, clock(session));
  }

  /** For a statement that began earlier, at {@code now}. */
  public static Context running(Session session, List<Argument> arguments, long now) {
    return new Context(session, arguments, false, now);
  }

  /** The {@code now()} of a statement that begins at this moment. */
  public static long clock(Session session) {
    long now = session.backend().wallNanos();
    // PostgreSQL clients hold microseconds, and must be able to send this time back.
    return now - Math.floorMod(now, 1000);
  }

  /** The arguments give only types, and there may be fewer than the statement uses. */
  public static Context describing(Session session, List<Argument> arguments) {
    return new Context(session, arguments, true, session.backend().wallNanos());
  }

  /** A context for planning the same statement again. Its {@code now()} does not move. */
  public Context again() {
    return new Context(session, arguments, describing, now);
  }

  /** Binds a part of this statement as if it began at another time, within the same limit. */
  <T> T atTime(long time, Function<Context, T> binding) {
    var other = new Context(session, arguments, describing, time);
    other.work = work;
    T bound = binding.apply(other);
    work = other.work;
    return bound;
  }

  /** Like {@link #again}, but fewer times match by the microsecond. */
  Context matching(TimeMatching stricter) {
    Context other = again();
    other.matching = stricter;
    return other;
  }

  TimeMatching matching() {
    return matching;
  }

  public Description description(List<ResultColumn> columns) {
    Map<Integer, ValueType> elements = new HashMap<>();
    Set<Integer> arrays = new HashSet<>();
    Set<Integer> settled = new HashSet<>();
    for (int index : usedParameters) {
      ValueType fallback = openParameters.getOrDefault(index, ValueType.TEXT);
      ValueType type = parameterTypes.getOrDefault(index, fallback);
      if (openParameters.containsKey(index)
          && (parameterTypes.containsKey(index) || type != ValueType.TEXT)) {
        settled.add(index);
      }
      elements.put(index, type.element());
      if (type.isArray()) {
        arrays.add(index);
      }
    }
    return new Description(elements, arrays, settled, columns);
  }

  /** A way to a table or a view, and what it led to. */
  public record Lookup(Function<Tables, Tables.Found> search, Tables.Found found) {}

  /** From now on the statement's conditions are kept open. */
  public Conditions keepConditionsOpen() {
    conditions = new Conditions();
    return conditions;
  }

  @Nullable Conditions conditions() {
    return conditions;
  }

  /** Finds a table in a way that can be repeated for a later statement. */
  Tables.Found lookUp(Tables tables, Function<Tables, Tables.Found> search) {
    lookups.add(new Lookup(search, search.apply(tables)));
    return lookups.getLast().found();
  }

  /** The columns of the catalog that have the type {@code name} in PostgreSQL. */
  List<Expression> identifiers() {
    return identifiers;
  }

  /**
   * The bounds that end in 999 ns as written, and not because {@link MicrosecondRule} widened them.
   */
  public Set<Long> exactEnds() {
    return exactEnds;
  }

  public List<Lookup> lookups() {
    return lookups;
  }

  public List<Argument> arguments() {
    return arguments;
  }

  /** What binding and planning may read of the session, without ruling out a template. */
  public record Traits(
      ZoneId zone,
      boolean readsMicroseconds,
      boolean sendsNewSteps,
      boolean endsSeries,
      boolean describing) {}

  public Traits traits() {
    return new Traits(
        zone(),
        session.readsMicroseconds(),
        sendsNewSteps(),
        session.backend().isOn(Feature.SERIES_ENDS),
        describing);
  }

  private void noteParticular() {
    if (conditions != null) {
      conditions.noteParticular();
    }
  }

  /**
   * Like {@link #now}, for a place where {@link Conditions#fill} puts each statement's own time.
   */
  public long startTime() {
    return now;
  }

  /** At least the size of the expressions so far. */
  public long bytesBound() {
    return work * BYTES_PER_WORK;
  }

  public Session session() {
    noteParticular();
    return session;
  }

  /**
   * Whether scans may have any steps. Rows that wait in a batch or a block are merged into a scan's
   * answer on the gateway, which allows only those of {@code MergeableSteps}.
   */
  public boolean sendsNewSteps() {
    return session.waitingRows() == null && session.transaction().block().isEmpty();
  }

  /** The seed of one call of {@code random()}. */
  long nextSeed() {

    if (conditions != null) {
      conditions.forbidReuse();
    }
    if (seeds == null) {
      seeds = new SplittableRandom(now ^ Long.reverse(session.backend().nanoTime()));
    }
    draws++;
    return seeds.nextLong();
  }

  /** How many calls of {@code random()} have been bound. */
  int draws() {
    return draws;
  }

  boolean describing() {
    return describing;
  }

  long now() {
    noteParticular();
    return now;
  }

  public ZoneId zone() {
    return view != null && !view.isPlain() ? view.zone : session.settings().zone();
  }

  /** The zone in which literals were written. */
  ZoneId literalZone() {
    return view == null ? zone() : view.zone;
  }

  /** The view whose query is being bound, if any. */
  @Nullable ViewBinder view() {
    return view;
  }

  /** Asked only about a name that may have two readings. */
  CaseRule caseRule() {
    return view == null ? CaseRule.CURRENT : view.caseRule();
  }

  /** Called with each name that had to be matched in another case, or had two readings. */
  void noteResolved(Name written, String exact) {
    if (view != null) {
      view.noteResolved(written, exact);
    }
  }

  <T> T within(@Nullable ViewBinder inner, Supplier<T> binding) {
    ViewBinder outer = view;
    view = inner;
    try {
      return binding.get();
    } finally {
      view = outer;
    }
  }

  /** Its type is the one that the client gave it, or else the one that an earlier use did. */
  Argument argument(int index) {
    if (conditions != null) {
      conditions.noteArgument(index);
    }
    if (index >= arguments.size() && !describing) {
      throw Errors.syntax("there is no parameter $" + (index + 1));
    }
    Argument given = index < arguments.size() ? arguments.get(index) : new Argument(null, null);
    return given.type() == null ? new Argument(parameterTypes.get(index), given.text()) : given;
  }

  /** Whether the order of binding matters, since a first use may decide a parameter's type. */
  public boolean infersParameters() {
    for (Argument argument : arguments) {
      if (argument.type() == null) {
        return true;
      }
    }
    return describing;
  }

  /**
   * Returns a parameter's type, which its first use that wants one decides for all others.
   *
   * @param wanted null where any type will do, as in {@code $1 IS NULL}, and text stands in
   */
  ValueType useParameter(int index, @Nullable ValueType wanted) {
    usedParameters.add(index);
    ValueType known = argument(index).type();
    ValueType type = known == null ? wanted : known;
    if (type == null) {
      return ValueType.TEXT;
    }
    parameterTypes.put(index, type);
    return type;
  }

  /**
   * For a use whose meaning depends on the parameter's type, while there is no value to tell it.
   *
   * @param fallback its type if no other use decides. Text leaves it to each run's value.
   */
  void leaveOpen(int index, ValueType fallback) {
    usedParameters.add(index);
    openParameters.putIfAbsent(index, fallback);
  }

  /** Whether a use may leave a parameter's type to later ones. */
  boolean mayLeaveOpen() {
    return describing || settling;
  }

  /**
   * Binds, and does so again if a use left a parameter open. A run thus gives it the type that a
   * description would.
   */
  <T> T settled(Supplier<T> binding) {
    if (describing || view != null || !infersParameters()) {
      return binding.get();
    }
    openParameters.clear();
    long workBefore = work;
    int stepsBefore = steps;
    settling = true;
    try {
      T bound = binding.get();
      if (openParameters.isEmpty()) {
        return bound;
      }
    } catch (TallowException failure) {
      // A stand-in for the open parameter may have caused it. If not, it comes again.
      if (openParameters.isEmpty()) {
        throw failure;
      }
    } finally {
      settling = false;
    }
    if (conditions != null) {
      conditions.forbidReuse();
    }
    work = workBefore;
    steps = stepsBefore;
    return binding.get();
  }

  /** Counts a SELECT, a join or a window, those in views too. */
  void countStep() {
    if (++steps > MOST_STEPS) {
      throw Errors.pastLimit(
          "a statement can have at most " + MOST_STEPS + " SELECTs, joins and different windows");
    }
  }

  /** Charges for the size of an expression, and checks its depth. */
  void charge(Expression expression, int depth) {
    charge(
        expression instanceof Expression.Constant constant && constant.text() != null
            ? 1 + constant.text().length() / 8
            : 1);
    if (depth > Syntax.DEEPEST) {
      throw tooLarge();
    }
    if (view != null && expression instanceof Expression.Column column) {
      view.note(column);
    }
    for (Expression child : expression.children()) {
      charge(child, depth + 1);
    }
  }

  void charge(long amount) {
    work += amount;
    if (work > MOST_WORK) {
      throw tooLarge();
    }
  }

  /** What has been charged so far. */
  long work() {
    return work;
  }

  private static TallowException tooLarge() {
    return Errors.pastLimit("the statement's expressions are too large or too deep");
  }
}
