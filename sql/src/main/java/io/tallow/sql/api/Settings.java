package io.tallow.sql.api;

import io.tallow.model.expression.Interval;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.Values;
import io.tallow.model.expression.Zones;
import io.tallow.sql.syntax.Errors;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What SET changes and SHOW shows. Names are in lower case. */
public final class Settings {
  /** The PostgreSQL release whose behaviour is followed. Drivers choose features by it. */
  public static final String SERVER_VERSION = "15.0";

  public static final String USER = "session_authorization";
  public static final String READ_ONLY = "transaction_read_only";
  public static final String ISOLATION = "transaction_isolation";
  public static final String DEFERRABLE = "transaction_deferrable";
  static final String WEAKER_ISOLATION = "allow_weaker_isolation";
  static final String ZONE = "timezone";
  static final String TIMEOUT = "statement_timeout";
  static final String LOCK_TIMEOUT = "lock_timeout";

  private static final List<String> MODES = List.of(READ_ONLY, ISOLATION, DEFERRABLE);

  /** What has been set for the session, and what overrides it until the transaction ends. */
  record Values(Map<String, String> lasting, Map<String, String> local) {}

  private Values values = new Values(Map.of(), Map.of());
  private Values committed = values;
  private Map<String, String> atConnection = Map.of();
  private ZoneId zone = ZoneOffset.UTC;
  private long timeoutNanos;
  private int processId;

  static ZoneId sessionZone(String value) {
    return value.matches("[+-]?\\d\\d?")
        ? Timestamps.zone(value.matches("\\d+") ? "+" + value : value)
        : Zones.named(value);
  }

  static long timeoutNanos(String value) {
    long nanos = Interval.parse(value.matches("[\\d. +-]+") ? value + "ms" : value).totalNanos();
    if (nanos < 0) {
      throw Errors.invalid("a time-out cannot be negative");
    }
    return nanos;
  }

  /** Whether this belongs to one transaction. Its default is a setting too. */
  public static boolean isMode(String name) {
    return MODES.contains(name);
  }

  public static List<String> names() {
    return Stream.concat(Setting.names().stream(), MODES.stream()).sorted().toList();
  }

  public String get(String name) {
    String value = values.local().getOrDefault(name, values.lasting().get(name));
    if (value != null) {
      return value;
    }
    return isMode(name) ? get("default_" + name) : Setting.named(name).initial();
  }

  /** The value that RESET gives. */
  public String initial(String name) {
    return isMode(name)
        ? get("default_" + name)
        : atConnection.getOrDefault(name, Setting.named(name).initial());
  }

  /** Sets a value that RESET returns to. A mode given so early is meant for every transaction. */
  public void setAtConnection(String name, String value) {
    String lasting = isMode(name) ? "default_" + name : name;
    atConnection = with(atConnection, lasting, Setting.named(name).read(name, value));
    restore(new Values(atConnection, Map.of()));
    committed = values;
  }

  /** Sets anything but a mode. */
  public void set(String name, String value) {
    Map<String, String> local = new HashMap<>(values.local());
    local.remove(name);
    restore(new Values(with(values.lasting(), name, checked(name, value)), local));
  }

  public void resetAll() {
    Map<String, String> modes = new HashMap<>(values.local());
    modes.keySet().retainAll(MODES);
    restore(new Values(atConnection, modes));
  }

  /** The number that the client was told as it connected, or zero without a connection. */
  public int processId() {
    return processId;
  }

  public void setProcessId(int id) {
    processId = id;
  }

  /** For a session that runs one stored query, and sets nothing else. */
  public void setZone(ZoneId stored) {
    zone = stored;
  }

  public ZoneId zone() {
    return zone;
  }

  /** The session's time limit, or zero if it has none. */
  public Duration statementTimeout() {
    return Duration.ofNanos(timeoutNanos);
  }

  /** The session's time limit, which can only be below the server's. */
  public Duration statementTimeout(Duration serverLimit) {
    return timeoutNanos > 0 && timeoutNanos < serverLimit.toNanos()
        ? Duration.ofNanos(timeoutNanos)
        : serverLimit;
  }

  /** How long a statement may wait for a lock, or zero for any time. */
  Duration lockTimeout() {
    return Duration.ofNanos(timeoutNanos(get(LOCK_TIMEOUT)));
  }

  boolean isReadOnly() {
    return get(READ_ONLY).equals("on");
  }

  /** The value as SHOW would give it, if it can be honoured. */
  String checked(String name, String value) {
    if (name.equals(USER) && !value.equals(get(USER))) {
      throw Errors.unsupported("becoming another user without connecting with its token");
    }
    // A user has one role, of the same name.
    if (name.equals("role") && value.equals(get(USER))) {
      return value;
    }
    if (name.endsWith(ISOLATION)
        && value.matches("(?i)repeatable read|serializable")
        && get(WEAKER_ISOLATION).equals("on")) {
      return "read committed";
    }
    return Setting.named(name).read(name, value);
  }

  void setLocally(String name, String value) {
    restore(new Values(values.lasting(), with(values.local(), name, checked(name, value))));
  }

  Map<String, String> modes() {
    return MODES.stream().collect(Collectors.toMap(name -> name, this::get));
  }

  /** Keeps the modes as they are until the transaction ends, whatever becomes of their defaults. */
  void fixModes() {
    Map<String, String> local = new HashMap<>(values.local());
    local.putAll(modes());
    values = new Values(values.lasting(), local);
  }

  void endTransaction(boolean keepChanges) {
    if (!values.equals(committed)) {
      committed = keepChanges ? new Values(values.lasting(), Map.of()) : committed;
      restore(committed);
    }
  }

  Values values() {
    return values;
  }

  void restore(Values next) {
    String zoneBefore = get(ZONE);
    String timeoutBefore = get(TIMEOUT);
    values = next;
    zone = get(ZONE).equals(zoneBefore) ? zone : sessionZone(get(ZONE));
    timeoutNanos = get(TIMEOUT).equals(timeoutBefore) ? timeoutNanos : timeoutNanos(get(TIMEOUT));
  }

  private static Map<String, String> with(Map<String, String> old, String name, String value) {
    Map<String, String> copy = new HashMap<>(old);
    copy.put(name, value);
    return copy;
  }
}
