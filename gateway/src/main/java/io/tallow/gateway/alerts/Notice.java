package io.tallow.gateway.alerts;

import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** What the Alertmanagers are to be told about one alarm, and which of them have been. */
final class Notice {
  /** Alertmanager knows an alarm by its labels, which are these three. */
  record Subject(String database, String alert, String key) {
    private static final String DATABASE = "database";
    private static final String ALERT = "alertname";

    static Subject of(Map<String, String> labels) {
      Map<String, String> key = new HashMap<>(labels);
      key.keySet().removeAll(Set.of(DATABASE, ALERT));
      return new Subject(
          labels.getOrDefault(DATABASE, ""), labels.getOrDefault(ALERT, ""), Labels.write(key));
    }

    Map<String, String> labels() {
      Map<String, String> labels = Labels.read(key);
      labels.put(ALERT, alert);
      labels.put(DATABASE, database);
      return labels;
    }
  }

  final Subject subject;
  private final String details;
  private final long startsAt;
  private final long endsAt;

  /** In monotonic time. After that it may no longer be true, and is not sent. */
  private final long sendBy;

  /** The numbers of the Alertmanagers that have it. */
  final BitSet takers;

  private boolean withdrawn;

  Notice(Subject subject, String details, long startsAt, long endsAt, long sendBy, BitSet takers) {
    this.subject = subject;
    this.details = details;
    this.startsAt = startsAt;
    this.endsAt = endsAt;
    this.sendBy = sendBy;
    this.takers = takers;
  }

  void withdraw() {
    withdrawn = true;
  }

  boolean isStale(long now) {
    return withdrawn || now - sendBy > 0;
  }

  int length() {
    return subject.key().length() + details.length();
  }

  Map<String, Object> toJson(String origin) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("labels", subject.labels());
    json.put("annotations", Labels.read(details));
    json.put("startsAt", Instant.EPOCH.plusNanos(Math.min(startsAt, endsAt)).toString());
    json.put("endsAt", Instant.EPOCH.plusNanos(endsAt).toString());
    json.put("generatorURL", origin);
    return json;
  }
}
