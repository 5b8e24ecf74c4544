package io.tallow.gateway.alerts;

import static java.util.Comparator.comparing;
import static java.util.Comparator.naturalOrder;
import static java.util.Comparator.nullsFirst;
import static java.util.Objects.requireNonNullElse;

import io.tallow.gateway.alerts.History.State;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.wire.AlertRequest.AlarmState;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One alert's alarms on one gateway (S31). A firing alarm whose row is missing is <em>held</em>
 * until a {@link Review} refutes it, or for {@link #HOLD_NANOS} of whole results. Alertmanager is
 * told to keep each one long past its next repeat, so silence ends none.
 */
final class Alarms {
  /** How long collectors may withhold rows, past a query's window. */
  static final long HOLD_NANOS = Duration.ofMinutes(5).toNanos();

  /**
   * How long a pending alarm outlasts its row after an outage. A hold would join the spikes that
   * FOR is there to ignore.
   */
  static final long CATCH_UP_NANOS = Duration.ofSeconds(30).toNanos();

  /** An Alertmanager forgets its alarms when it restarts. */
  static final long REPEAT_NANOS = Duration.ofSeconds(15).toNanos();

  /** A resolution is sent only this soon after a run, since the other gateway may know better. */
  static final long FRESH_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long TCP may go on delivering a request whose sender has given up or died. */
  private static final long TRANSIT_NANOS = Duration.ofMinutes(2).toNanos();

  /** How long a resolution waits for a second Alertmanager. */
  private static final long STRAGGLER_NANOS = Duration.ofMinutes(10).toNanos();

  /**
   * A run that ends later than this dates its new rows by its end, since they may be that young.
   * Prompt runs use their planned moment, so that a FOR of whole periods takes no period more.
   */
  private static final long PROMPT_NANOS = Duration.ofMillis(250).toNanos();

  private static final int BYTES_OF_AN_ALARM = 512;

  /** A result of so few rows has a share of its own, so that no storm can hide its alarms. */
  private static final int FEW_ROWS = 100;

  /**
   * What alarms need of their gateway.
   *
   * @param life how long an Alertmanager keeps one that is not repeated
   * @param history takes an entry, or says that it must be offered again
   */
  record Setting(
      Loop loop,
      LongSupplier clock,
      Notifier notifier,
      Duration life,
      MemoryBudget memory,
      Predicate<History.Entry> history) {}

  /**
   * One run of the query.
   *
   * @param time the moment for which it was planned, which the history gives
   * @param began in monotonic time
   */
  record Run(long time, long began, Sighting sighting) {}

  private final class Alarm {
    final String key;
    final Reservation memory;
    String details;
    long since;
    State state = State.PENDING;

    /** When it got its state, by the clock and in monotonic time. */
    long changed;

    long changedAt = now();

    /** In monotonic time. Alertmanager counts its {@code group_wait} from this. */
    long firedAt;

    /** The latest run that is known to have had its row, on any gateway. */
    @Nullable Sighting sighting;

    /** In monotonic time, since clocks jump: the start of the latest run here that had its row. */
    @Nullable Long foundAt;

    /** In monotonic time: when a review last looked for its missing row. */
    @Nullable Long reviewedAt;

    /** On the clock of holds, while its row is missing. */
    @Nullable Long missingSince;

    /** How long after its planned moment the run ended that first found its row. */
    long lateNanos;

    /** Whether it would have lasted for its FOR, had that run been prompt. */
    boolean isAlmostDue;

    boolean isRefuted;

    /** Whether another gateway has set out to end it since its row was last seen. */
    boolean isEndedElsewhere;

    @Nullable Long recordedAt;
    History.@Nullable Entry latestEntry;
    @Nullable Notice notice;

    /** The Alertmanagers that have had it as firing, and as resolved. */
    final BitSet raised = new BitSet(0);

    BitSet resolved = new BitSet(0);

    /** Whether an Alertmanager has listed it. */
    boolean isAdopted;

    /** In monotonic time: until when a resolution that is still on its way may end it. */
    long exposedUntil = now();

    Alarm(String key, String details, long since, String share) {
      this.key = key;
      this.details = details;
      this.since = since;
      changed = since;
      memory = setting.memory().open(share);
      memory.charge(bytesWith(details));
    }

    long bytesWith(String text) {
      return BYTES_OF_AN_ALARM + 2L * (key.length() + text.length());
    }

    boolean isRaised() {
      return isAdopted || setting.notifier().anyHas(raised);
    }

    boolean isHeld() {
      return state == State.FIRING && missingSince != null && !isRefuted && !isEndedElsewhere;
    }

    /** A pending one that is still here without its row is kept for collectors to catch up. */
    boolean awaitsReview() {
      return isHeld() || (state == State.PENDING && missingSince != null && !isRefuted);
    }

    void become(State next, long time) {
      state = next;
      changed = time;
      changedAt = now();
      recordedAt = null;
    }
  }

  private final Setting setting;
  private final String database;
  private final String alert;
  private final Map<String, Alarm> byKey = new LinkedHashMap<>();
  private long repeatedAt;

  /** In monotonic time: when the last resolution that any gateway may have sent is past. */
  private long resolutionsLandBy;

  /** The clock of holds, which runs only while results are whole and writes succeed. */
  private long steadyNanos;

  Alarms(Setting setting, String database, String alert) {
    this.setting = setting;
    this.database = database;
    this.alert = alert;
    repeatedAt = now();
    resolutionsLandBy = now() + TRANSIT_NANOS;
  }

  /**
   * Takes rows that a run has found by {@code endTime}: their details by their keys. Gives the
   * refusal if some have no room.
   */
  @Nullable TallowException found(Map<String, String> rows, Run run, long endTime, long forNanos) {
    long lateNanos = forNanos > 0 && endTime - run.time > PROMPT_NANOS ? endTime - run.time : 0;
    TallowException refusal = null;
    for (Map.Entry<String, String> row : rows.entrySet()) {
      try {
        found(
            alarmOf(row.getKey(), row.getValue(), run.time, lateNanos, rows.size()),
            row.getValue(),
            run,
            lateNanos,
            forNanos);
      } catch (TallowException full) {
        refusal = full;
      }
    }
    return refusal;
  }

  private Alarm alarmOf(String key, String details, long time, long lateNanos, int rows) {
    Alarm alarm = byKey.get(key);
    if (alarm != null && alarm.state == State.RESOLVED) {
      if (setting.notifier().anyHas(alarm.resolved)) {
        var _ = settle(alarm);
        forget(alarm);
        byKey.remove(key);
        alarm = null;
      } else {
        alarm.resolved = new BitSet(0);
        raise(alarm, time);
      }
    }
    if (alarm == null) {
      try {
        alarm = new Alarm(key, details, time + lateNanos, database);
      } catch (TallowException full) {
        if (rows > FEW_ROWS) {
          throw full;
        }
        alarm = new Alarm(key, details, time + lateNanos, database + " (few)");
      }
      alarm.lateNanos = lateNanos;
      byKey.put(key, alarm);
    }
    return alarm;
  }

  private void found(Alarm alarm, String details, Run run, long lateNanos, long forNanos) {
    alarm.sighting = run.sighting;
    alarm.foundAt = run.began;
    alarm.reviewedAt = null;
    alarm.missingSince = null;
    alarm.isRefuted = false;
    alarm.exposedUntil = alarm.isEndedElsewhere ? resolutionsLandBy : alarm.exposedUntil;
    alarm.isEndedElsewhere = false;
    alarm.since = Math.min(alarm.since, run.time + lateNanos);
    alarm.isAlmostDue = run.time - alarm.since + alarm.lateNanos >= forNanos;
    try {
      alarm.memory.growTo(alarm.bytesWith(details));
      alarm.details = details;
    } finally {
      if (alarm.state == State.PENDING && run.time - alarm.since >= forNanos) {
        raise(alarm, run.time);
      } else if (alarm.state == State.FIRING && alarm.notice == null) {
        sendFiring(alarm, true);
      }
    }
  }

  private void raise(Alarm alarm, long time) {
    alarm.firedAt = alarm.state == State.PENDING ? now() : alarm.firedAt;
    alarm.become(State.FIRING, time);
    alarm.exposedUntil = resolutionsLandBy;
    sendFiring(alarm, true);
  }

  boolean has(String key) {
    return byKey.containsKey(key);
  }

  /** Gives a found alarm the start that it had before a restart, so that its FOR goes on. */
  void takeStart(History.Entry earlier) {
    Alarm alarm = byKey.get(earlier.key());
    if (alarm == null || alarm.state == State.RESOLVED) {
      return;
    }
    alarm.since = Math.min(alarm.since, earlier.since());
    if (alarm.state == State.PENDING
        && earlier.state() == State.FIRING
        && alarm.missingSince == null) {
      raise(alarm, alarm.changed);
    }
  }

  /** Lets the holds run on. */
  void passSteadily(long nanos) {
    steadyNanos += nanos;
  }

  /** Takes the keys of a whole result. Gives whether it lacks an alarm that is still open. */
  boolean lackAllBut(Set<String> found, boolean keepsPending, long time) {
    for (Alarm alarm : byKey.values()) {
      if (alarm.missingSince == null && !found.contains(alarm.key)) {
        alarm.missingSince = steadyNanos;
      }
    }
    clearPending(alarm -> !found.contains(alarm.key) && (!keepsPending || alarm.isRefuted), time);
    return missing().findAny().isPresent();
  }

  void clearRefuted(long time) {
    clearPending(alarm -> alarm.isRefuted, time);
  }

  private void clearPending(Predicate<Alarm> isOver, long time) {
    byKey
        .values()
        .removeIf(alarm -> {
          boolean isCleared = alarm.state == State.PENDING && isOver.test(alarm);
          if (isCleared && alarm.latestEntry != null) {
            alarm.become(State.CLEARED, time);
            record(alarm, time);
          }
          if (isCleared) {
            forget(alarm);
          }
          return isCleared;
        });
  }

  private Stream<Alarm> missing() {
    return byKey.values().stream().filter(alarm -> alarm.missingSince != null);
  }

  /**
   * The keys of the held and the kept alarms, by the runs that last found them. Those that have
   * waited longest for a review come first.
   */
  Map<Sighting, List<String>> held() {
    Map<Sighting, List<String>> keys = new LinkedHashMap<>();
    missing()
        .filter(alarm -> alarm.awaitsReview() && alarm.sighting != null)
        .sorted(comparing(alarm -> alarm.reviewedAt, nullsFirst(naturalOrder())))
        .forEach(
            alarm -> keys.computeIfAbsent(alarm.sighting, _ -> new ArrayList<>()).add(alarm.key));
    return keys;
  }

  void noteReview(List<String> keys) {
    long now = now();
    withKeys(keys).forEach(alarm -> alarm.reviewedAt = now);
  }

  boolean holdsAny() {
    return byKey.values().stream().anyMatch(Alarm::isHeld);
  }

  /** Says that today's rows lack these keys even at the time of that run. */
  void refute(Sighting earlier, List<String> keys) {
    withKeys(keys).forEach(alarm -> alarm.isRefuted |= earlier.equals(alarm.sighting));
  }

  /** For a query whose result time alone cannot change. */
  void refuteUnsighted() {
    missing().forEach(alarm -> alarm.isRefuted |= alarm.sighting == null);
  }

  /** A held alarm's latest entry, or the one that the history lacks, as after a take-over. */
  Optional<History.Entry> entryOfAnyHeld() {
    return missing()
        .filter(Alarm::isHeld)
        .min(comparing(alarm -> alarm.latestEntry == null))
        .map(alarm -> requireNonNullElse(alarm.latestEntry, entryOf(alarm, alarm.changed)));
  }

  /** The keys of the alarms that may end, as many as one message should carry. */
  List<String> due(boolean mayEndHolds) {
    return missing()
        .filter(alarm -> isDue(alarm) && (mayEndHolds || !alarm.isHeld()))
        .map(alarm -> alarm.key)
        .limit(Findings.MOST_ALARMS)
        .toList();
  }

  private boolean isDue(Alarm alarm) {
    return alarm.missingSince != null
        && alarm.state != State.PENDING
        && (!alarm.isHeld() || steadyNanos - alarm.missingSince >= HOLD_NANOS);
  }

  /** Ends these alarms, apart from those that a run has found meanwhile. */
  void end(List<String> keys, long time) {
    withKeys(keys).filter(this::isDue).forEach(alarm -> resolve(alarm, time));
  }

  /**
   * Hears that another gateway may end these alarms, and gives those that a run has found since.
   */
  List<String> objectToEnding(List<String> keys, long runAgeNanos) {
    resolutionsLandBy = now() + TRANSIT_NANOS;
    List<String> found = new ArrayList<>();
    for (Alarm alarm : withKeys(keys).toList()) {
      if (alarm.foundAt != null
          && now() - alarm.foundAt < runAgeNanos
          && alarm.missingSince == null) {
        found.add(alarm.key);
      } else {
        alarm.isEndedElsewhere = true;
      }
    }
    return found;
  }

  private Stream<Alarm> withKeys(List<String> keys) {
    return keys.stream().flatMap(key -> Stream.ofNullable(byKey.get(key)));
  }

  /** Takes an alarm that an Alertmanager has and nobody repeats, so that a run can end it. */
  void adopt(Orphans.Orphan orphan, long time) {
    String key = orphan.subject().key();
    Duration age = orphan.age();
    Alarm alarm = byKey.get(key);
    try {
      if (alarm == null) {
        alarm = new Alarm(key, "{}", time - age.toNanos(), database);
        alarm.sighting = orphan.found();
        byKey.put(key, alarm);
      }
    } catch (TallowException full) {
      // It is offered again, and the memory is better spent on alarms that have rows.
      return;
    }
    alarm.isAdopted = true;
    if (alarm.state == State.PENDING) {
      alarm.since = Math.min(alarm.since, time - age.toNanos());
      alarm.firedAt = now() - age.toNanos();
      alarm.become(State.FIRING, time);
    }
  }

  /** Whether each Alertmanager has this alarm from here, or its row has been missing for a hold. */
  boolean answersFor(String key) {
    Alarm own = byKey.get(key);
    return own == null
        ? steadyNanos >= HOLD_NANOS
        : own.state == State.FIRING && setting.notifier().allHave(own.raised);
  }

  /** For an alert that was dropped or paused. Call it until none is left. */
  void endAll(long time) {
    var _ = lackAllBut(Set.of(), false, time);
    byKey.values().forEach(alarm -> resolve(alarm, time));
  }

  private void resolve(Alarm alarm, long time) {
    if (alarm.state == State.FIRING) {
      if (alarm.recordedAt == null) {
        record(alarm, Math.min(alarm.changed, time));
      }
      alarm.become(State.RESOLVED, time);
    }
    // An alarm that came and went while no Alertmanager answered is still raised first.
    if (alarm.isRaised()) {
      resolutionsLandBy = now() + TRANSIT_NANOS;
      setting.notifier().sendOnce(notice(alarm, Duration.ZERO, FRESH_NANOS, alarm.resolved));
    }
  }

  /** Repeats the firing alarms, if that was last done at least so long ago. */
  void repeat(long afterNanos) {
    if (now() - repeatedAt < afterNanos) {
      return;
    }
    repeatedAt = now();
    for (Alarm alarm : byKey.values()) {
      boolean stands =
          alarm.state == State.FIRING
              && alarm.foundAt != null
              && !alarm.isRefuted
              && !alarm.isEndedElsewhere;
      if (stands || (alarm.state != State.PENDING && !alarm.isRaised())) {
        sendFiring(alarm, false);
      }
    }
  }

  /**
   * Repeats the alarms that a delayed resolution may have ended. Alertmanager obeys whatever comes
   * last, so nothing else can undo that. Call it every second.
   */
  void repeatExposed() {
    if (now() - resolutionsLandBy > 0) {
      return;
    }
    for (Alarm alarm : byKey.values()) {
      if (alarm.state == State.FIRING
          && alarm.foundAt != null
          && alarm.missingSince == null
          && !alarm.isEndedElsewhere
          && now() - alarm.exposedUntil < 0) {
        sendFiring(alarm, false);
      }
    }
  }

  /** Records the resolutions that an Alertmanager has taken, and forgets those that are done. */
  void settle() {
    byKey
        .values()
        .removeIf(alarm -> {
          boolean isDone = alarm.state == State.RESOLVED && settle(alarm);
          if (isDone) {
            forget(alarm);
          }
          return isDone;
        });
  }

  private boolean settle(Alarm alarm) {
    boolean isTold = setting.notifier().anyHas(alarm.resolved);
    if (isTold && alarm.recordedAt == null) {
      record(alarm, alarm.changed);
    }
    return setting.notifier().allHave(alarm.resolved)
        || now() - alarm.changedAt > (isTold ? STRAGGLER_NANOS : setting.life().toNanos());
  }

  /** Records the open alarms whose states the history lacks, or has had for too long. */
  void recordOpen(long time) {
    for (Alarm alarm : byKey.values()) {
      if (alarm.state != State.RESOLVED
          && alarm.foundAt != null
          && (alarm.recordedAt == null || now() - alarm.recordedAt > History.RENEWAL.toNanos())) {
        boolean isFirst = alarm.latestEntry == null || alarm.latestEntry.state() != alarm.state;
        record(alarm, isFirst ? alarm.changed : time);
      }
    }
  }

  /** Takes the test of whether the history has a key in this state. */
  void recordAgainUnless(BiPredicate<String, State> isRecorded) {
    for (Alarm alarm : byKey.values()) {
      if (alarm.state != State.RESOLVED
          && !alarm.isEndedElsewhere
          && !isRecorded.test(alarm.key, alarm.state)) {
        alarm.recordedAt = null;
      }
    }
  }

  /** Whether a run should come soon, to judge an alarm or to finish with it. */
  boolean needARunSoon() {
    return byKey.values().stream()
        .anyMatch(alarm ->
            alarm.missingSince == null
                ? alarm.foundAt == null
                    || alarm.isEndedElsewhere
                    || (alarm.state == State.PENDING && alarm.isAlmostDue)
                : !alarm.isHeld() || (alarm.sighting != null && alarm.reviewedAt == null));
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  /** Leaves the alarms to other gateways, as they are. */
  void close() {
    byKey.values().forEach(Alarms::forget);
    byKey.clear();
    steadyNanos = 0;
  }

  List<AlarmState> states() {
    return byKey.values().stream()
        .filter(alarm -> alarm.state != State.RESOLVED)
        .map(alarm ->
            new AlarmState(alarm.key, alarm.state == State.FIRING, alarm.since, alarm.details))
        .toList();
  }

  private void sendFiring(Alarm alarm, boolean isNews) {
    setting.notifier().send(notice(alarm, setting.life(), 2 * REPEAT_NANOS, alarm.raised), isNews);
  }

  /** It takes the place of the alarm's earlier one. */
  private Notice notice(Alarm alarm, Duration life, long withinNanos, BitSet takers) {
    var subject = new Notice.Subject(setting.notifier().cluster(), database, alert, alarm.key);
    if (alarm.notice != null) {
      alarm.notice.withdraw();
    }
    alarm.notice =
        new Notice(
            subject,
            alarm.details,
            alarm.sighting,
            Duration.ofNanos(now() - alarm.firedAt),
            life,
            now() + withinNanos,
            takers);
    return alarm.notice;
  }

  private History.Entry entryOf(Alarm alarm, long time) {
    return new History.Entry(alert, alarm.key, time, alarm.state, alarm.since, alarm.details);
  }

  /**
   * An alarm's entries never go back in time, though a slow run's moment may lie before the latest.
   * Of two with one time, the later state stands last.
   */
  private void record(Alarm alarm, long time) {
    long latest = alarm.latestEntry == null ? time : alarm.latestEntry.time();
    // A clock that was far ahead would otherwise date all later entries where nobody reads them.
    boolean isRead = latest - setting.clock().getAsLong() <= History.LOOK_AHEAD.toNanos();
    History.Entry entry = entryOf(alarm, isRead ? Math.max(time, latest) : time);
    if (setting.history().test(entry)) {
      alarm.latestEntry = entry;
      alarm.recordedAt = now();
    }
  }

  private static void forget(Alarm alarm) {
    if (alarm.notice != null) {
      alarm.notice.withdraw();
    }
    alarm.memory.close();
  }

  private long now() {
    return setting.loop().nanoTime();
  }
}
