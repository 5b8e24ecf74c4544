package io.tallow.gateway.alerts;

import static java.util.Objects.requireNonNull;

import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import io.tallow.wire.AlertRequest.AlarmState;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One alert's alarms on one gateway (S31). Only a run that has read its whole result can end an
 * alarm. Alertmanager is told to keep each one long past its next repeat, so silence ends none.
 */
final class Alarms {
  /** After an outage, collectors need a moment to fill the window that a query reads. */
  static final long HOLD_NANOS = Duration.ofSeconds(30).toNanos();

  /** An Alertmanager forgets its alarms when it restarts. */
  static final long REPEAT_NANOS = Duration.ofSeconds(15).toNanos();

  /** A resolution is sent only this soon after a run, since the other gateway may know better. */
  static final long FRESH_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long TCP may go on delivering a request whose sender has given up or died. */
  private static final long TRANSIT_NANOS = Duration.ofMinutes(2).toNanos();

  /** How long a resolution waits for a second Alertmanager. */
  private static final long STRAGGLER_NANOS = Duration.ofMinutes(10).toNanos();

  private static final int BYTES_OF_AN_ALARM = 512;

  /**
   * What alarms need of their gateway.
   *
   * @param life how long an Alertmanager keeps one that is not repeated
   * @param memory opens a reservation for one alarm
   * @param history takes an entry, or says that it has no room
   */
  record Setting(
      Loop loop,
      Notifier notifier,
      Duration life,
      Supplier<Reservation> memory,
      Predicate<History.Entry> history) {}

  private final class Alarm {
    final String key;
    final Reservation memory = setting.memory().get();
    String details = "{}";
    long since;
    History.State state = History.State.PENDING;

    /** Whether a fault has come since its row was last seen. */
    boolean doubted;

    /** In monotonic time, while its row is missing. */
    @Nullable Long missingSince;

    long endedAt;
    @Nullable Long recordedAt;
    History.@Nullable Entry latestEntry;
    @Nullable Notice notice;

    /** The Alertmanagers that have had it as firing, and as resolved. */
    final BitSet raised = new BitSet(0);

    BitSet resolved = new BitSet(0);

    /** One from the history has been raised by another gateway. */
    boolean isInherited;

    /** In monotonic time, since clocks jump: the start of the latest run that had its row. */
    @Nullable Long foundAt;

    /** In monotonic time: until when a resolution that is still on its way may end it. */
    long exposedUntil = now();

    /** Whether another gateway has set out to end it since its row was last seen. */
    boolean isEndedElsewhere;

    Alarm(String key, long since) {
      this.key = key;
      this.since = since;
    }

    void describe(String text) {
      memory.growTo(BYTES_OF_AN_ALARM + 2L * (key.length() + text.length()));
      details = text;
    }

    boolean isRaised() {
      return isInherited || setting.notifier().anyHas(raised);
    }
  }

  private final Setting setting;
  private final String database;
  private final String alert;
  private final Map<String, Alarm> byKey = new LinkedHashMap<>();
  private long repeatedAt;

  /** In monotonic time: when the last resolution that any gateway may have sent is past. */
  private long resolutionsLandBy;

  /** In monotonic time: the first of the latest runs that have all succeeded. */
  private @Nullable Long steadySince;

  Alarms(Setting setting, String database, String alert) {
    this.setting = setting;
    this.database = database;
    this.alert = alert;
    repeatedAt = now();
    resolutionsLandBy = now() + TRANSIT_NANOS;
  }

  /**
   * Takes rows that a run has found: their details by their keys. If some have no room, it throws
   * after it has taken the others.
   */
  void found(Map<String, String> rows, long time, long began, long forNanos) {
    TallowException refusal = null;
    for (Map.Entry<String, String> row : rows.entrySet()) {
      try {
        found(row.getKey(), row.getValue(), time, began, forNanos);
      } catch (TallowException full) {
        refusal = full;
      }
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  private void found(String key, String details, long time, long began, long forNanos) {
    Alarm alarm = byKey.get(key);
    if (alarm != null && alarm.state == History.State.RESOLVED) {
      if (setting.notifier().anyHas(alarm.resolved)) {
        settle(alarm);
        forget(alarm);
        byKey.remove(key);
        alarm = null;
      } else {
        alarm.resolved = new BitSet(0);
        raise(alarm, time);
      }
    }
    if (alarm == null) {
      alarm = admit(key, details, time);
    }
    alarm.doubted = false;
    alarm.missingSince = null;
    alarm.foundAt = began;
    alarm.exposedUntil = alarm.isEndedElsewhere ? resolutionsLandBy : alarm.exposedUntil;
    alarm.isEndedElsewhere = false;
    alarm.since = Math.min(alarm.since, time);
    alarm.describe(details);
    if (alarm.state == History.State.PENDING && (forNanos == 0 || time - alarm.since >= forNanos)) {
      raise(alarm, time);
    } else if (alarm.state == History.State.FIRING && alarm.notice == null) {
      sendFiring(alarm, time, true);
    }
    if (alarm.recordedAt == null || now() - alarm.recordedAt > History.RENEWAL.toNanos()) {
      record(alarm, alarm.state, time);
    }
  }

  private Alarm admit(String key, String details, long since) {
    var alarm = new Alarm(key, since);
    alarm.describe(details);
    byKey.put(key, alarm);
    return alarm;
  }

  private void raise(Alarm alarm, long time) {
    alarm.state = History.State.FIRING;
    alarm.recordedAt = null;
    alarm.exposedUntil = resolutionsLandBy;
    sendFiring(alarm, time, true);
  }

  /** The keys of the alarms that a result would end. */
  List<String> keysNotIn(Set<String> found) {
    return byKey.keySet().stream().filter(key -> !found.contains(key)).toList();
  }

  /** The latest entry of one of these alarms that is still open, if there is one. */
  Optional<History.Entry> entryOfAny(List<String> keys) {
    return withKeys(keys)
        .filter(alarm -> alarm.state != History.State.RESOLVED)
        .flatMap(alarm -> Stream.ofNullable(alarm.latestEntry))
        .findFirst();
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

  /** Takes the keys of a whole result that is fresh, and ends the alarms that it lacks. */
  void endAllBut(Set<String> keys, long time) {
    steadySince = steadySince == null ? now() : steadySince;
    for (Iterator<Alarm> each = byKey.values().iterator(); each.hasNext(); ) {
      Alarm alarm = each.next();
      if (keys.contains(alarm.key)) {
        continue;
      }
      alarm.missingSince = alarm.missingSince == null ? now() : alarm.missingSince;
      if (alarm.doubted && now() - alarm.missingSince < HOLD_NANOS) {
        continue;
      }
      if (alarm.state == History.State.PENDING) {
        record(alarm, History.State.CLEARED, time);
        forget(alarm);
        each.remove();
      } else {
        resolve(alarm, time);
      }
    }
  }

  /** Takes an alarm that an Alertmanager has and nobody repeats, so that a run can end it. */
  void adopt(String key, long since) {
    if (steadySince == null || byKey.containsKey(key)) {
      return;
    }
    try {
      Alarm alarm = admit(key, "{}", since);
      alarm.state = History.State.FIRING;
      alarm.isInherited = true;
      alarm.doubted = true;
      alarm.missingSince = steadySince;
    } catch (TallowException full) {
      // It is offered again, and the memory is better spent on alarms that have rows.
    }
  }

  /**
   * Whether each Alertmanager has this alarm from here, or whole results have long lacked its row.
   */
  boolean answersFor(String key) {
    Alarm own = byKey.get(key);
    return own == null
        ? steadySince != null && now() - steadySince >= HOLD_NANOS
        : own.state == History.State.FIRING && setting.notifier().allHave(own.raised);
  }

  /** For an alert that was dropped or paused. Call it until none is left. */
  void endAll(long time) {
    byKey.values().forEach(alarm -> alarm.doubted = false);
    endAllBut(Set.of(), time);
  }

  private void resolve(Alarm alarm, long time) {
    if (alarm.state == History.State.FIRING) {
      alarm.state = History.State.RESOLVED;
      alarm.endedAt = time;
      alarm.recordedAt = null;
    }
    // An alarm that came and went while no Alertmanager answered is still raised first.
    if (alarm.isRaised()) {
      resolutionsLandBy = now() + TRANSIT_NANOS;
      setting.notifier().sendOnce(notice(alarm, time, Duration.ZERO, FRESH_NANOS, alarm.resolved));
    }
  }

  /** Says that a run has failed or is overdue, so that its next result may lack rows. */
  void doubt() {
    byKey.values().forEach(alarm -> alarm.doubted = true);
  }

  /** After a failed run, no row counts as missing. */
  void forgetAbsences() {
    steadySince = null;
    for (Alarm alarm : byKey.values()) {
      if (alarm.state != History.State.RESOLVED) {
        alarm.missingSince = null;
      }
    }
  }

  /** Repeats the firing alarms, if that was last done at least so long ago. */
  void repeat(long time, long afterNanos) {
    if (now() - repeatedAt < afterNanos) {
      return;
    }
    repeatedAt = now();
    for (Alarm alarm : byKey.values()) {
      if (alarm.state != History.State.PENDING
          && (alarm.missingSince == null || !alarm.isRaised())) {
        sendFiring(alarm, time, false);
      }
    }
  }

  /**
   * Repeats the alarms that a delayed resolution may have ended. Alertmanager obeys whatever comes
   * last, so nothing else can undo that. Call it every second.
   */
  void repeatExposed(long time) {
    if (now() - resolutionsLandBy > 0) {
      return;
    }
    for (Alarm alarm : byKey.values()) {
      if (alarm.state == History.State.FIRING
          && alarm.missingSince == null
          && !alarm.isEndedElsewhere
          && now() - alarm.exposedUntil < 0) {
        sendFiring(alarm, time, false);
      }
    }
  }

  /** Records the resolutions that an Alertmanager has taken, and forgets those that are done. */
  void settle() {
    byKey
        .values()
        .removeIf(alarm -> {
          boolean isDone = alarm.state == History.State.RESOLVED && settle(alarm);
          if (isDone) {
            forget(alarm);
          }
          return isDone;
        });
  }

  /** Until then the history says that it fires, so that the next gateway resolves it. */
  private boolean settle(Alarm alarm) {
    boolean isTold = setting.notifier().anyHas(alarm.resolved);
    if (isTold && alarm.recordedAt == null) {
      record(alarm, History.State.RESOLVED, alarm.endedAt);
    }
    long age = now() - requireNonNull(alarm.missingSince);
    return setting.notifier().allHave(alarm.resolved)
        || age > (isTold ? STRAGGLER_NANOS : setting.life().toNanos());
  }

  /**
   * Compares with the history's open alarms, apart from those with entries that it may have lacked.
   * The first reading also gives alarms their earlier start, so that a restart delays none.
   */
  void takeUp(Collection<History.Entry> latest, Predicate<String> isUnsettled, boolean isFirst) {
    Map<String, History.Entry> open = new LinkedHashMap<>();
    latest.forEach(entry -> open.put(entry.key(), entry));
    for (Alarm alarm : byKey.values()) {
      History.Entry entry = open.get(alarm.key);
      if (alarm.state == History.State.RESOLVED) {
        continue;
      }
      if (entry != null && isFirst && entry.since() < alarm.since) {
        alarm.since = entry.since();
        alarm.recordedAt = null;
        if (entry.state() == History.State.FIRING) {
          alarm.state = History.State.FIRING;
          alarm.isInherited = true;
        }
      } else if (!isUnsettled.test(alarm.key)
          && (entry == null || entry.state().compareTo(alarm.state) < 0)) {
        alarm.recordedAt = null;
      }
    }
    for (History.Entry entry : open.values()) {
      if (!byKey.containsKey(entry.key())
          && !isUnsettled.test(entry.key())
          && (isFirst || entry.state() == History.State.FIRING)) {
        Alarm alarm = admit(entry.key(), entry.details(), entry.since());
        alarm.state = entry.state();
        alarm.doubted = true;
        alarm.latestEntry = entry;
        alarm.isInherited = entry.state() == History.State.FIRING;
        // The entry may be nearly as old as the history is read.
        alarm.recordedAt = now() - History.RENEWAL.toNanos() + REPEAT_NANOS;
      }
    }
  }

  /** Whether an alarm's row is missing, and a later run has yet to finish with it. */
  boolean areEnding() {
    return byKey.values().stream().anyMatch(alarm -> alarm.missingSince != null);
  }

  boolean isEmpty() {
    return byKey.isEmpty();
  }

  /** Leaves the alarms to other gateways, as they are. */
  void close() {
    byKey.values().forEach(Alarms::forget);
    byKey.clear();
    steadySince = null;
  }

  List<AlarmState> states() {
    return byKey.values().stream()
        .filter(alarm -> alarm.state != History.State.RESOLVED)
        .map(alarm ->
            new AlarmState(
                alarm.key, alarm.state == History.State.FIRING, alarm.since, alarm.details))
        .toList();
  }

  private void sendFiring(Alarm alarm, long time, boolean isNews) {
    setting
        .notifier()
        .send(notice(alarm, time, setting.life(), 2 * REPEAT_NANOS, alarm.raised), isNews);
  }

  /** It takes the place of the alarm's earlier one. */
  private Notice notice(Alarm alarm, long time, Duration life, long withinNanos, BitSet takers) {
    var subject = new Notice.Subject(setting.notifier().cluster(), database, alert, alarm.key);
    if (alarm.notice != null) {
      alarm.notice.withdraw();
    }
    alarm.notice =
        new Notice(
            subject,
            alarm.details,
            Duration.ofNanos(time - alarm.since),
            life,
            now() + withinNanos,
            takers);
    return alarm.notice;
  }

  private void record(Alarm alarm, History.State state, long time) {
    var entry = new History.Entry(alert, alarm.key, time, state, alarm.since, alarm.details);
    alarm.latestEntry = entry;
    alarm.recordedAt = setting.history().test(entry) ? now() : null;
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
