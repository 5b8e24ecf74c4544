package io.tallow.gateway.alerts;

import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the Alertmanagers are to be told about one alarm, and which of them have been. */
final class Notice {
  /** The label that keeps apart the alarms of clusters that share an Alertmanager. */
  static final String CLUSTER = "tallow_cluster";

  /** Alertmanager knows an alarm by its labels, which are these four. */
  record Subject(String cluster, String database, String alert, String key) {
    private static final String DATABASE = "database";
    private static final String ALERT = "alertname";

    static Subject of(Map<String, String> labels) {
      Map<String, String> key = new HashMap<>(labels);
      key.keySet().removeAll(Set.of(CLUSTER, DATABASE, ALERT));
      return new Subject(
          labels.getOrDefault(CLUSTER, ""),
          labels.getOrDefault(DATABASE, ""),
          labels.getOrDefault(ALERT, ""),
          Labels.write(key));
    }

    Map<String, String> labels() {
      Map<String, String> labels = Labels.read(key);
      labels.put(CLUSTER, cluster);
      labels.put(ALERT, alert);
      labels.put(DATABASE, database);
      return labels;
    }
  }

  final Subject subject;
  private final String details;
  private final @Nullable Sighting found;
  private final Duration age;

  /** How long it is to fire from when it is sent. That is zero for a resolution. */
  private final Duration life;

  /** In monotonic time. After that it may no longer be true, and is not sent. */
  private final long sendBy;

  /** The numbers of the Alertmanagers that have it. */
  final BitSet takers;

  /** Completes once an Alertmanager has it. */
  final CompletableFuture<Notice> taken = new CompletableFuture<>();

  private boolean withdrawn;

  Notice(
      Subject subject,
      String details,
      @Nullable Sighting found,
      Duration age,
      Duration life,
      long sendBy,
      BitSet takers) {
    this.found = found;
    this.subject = subject;
    this.details = details;
    this.age = age.isNegative() ? Duration.ZERO : age;
    this.life = life;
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
    return subject.key().length() + details.length() + (found == null ? 0 : found.toUrn().length());
  }

  Map<String, Object> toJson(Instant time) {
    Map<String, Object> json = new LinkedHashMap<>();
    json.put("labels", subject.labels());
    json.put("annotations", Labels.read(details));
    json.put("startsAt", time.minus(age).toString());
    json.put("endsAt", time.plus(life).toString());
    if (found != null) {
      json.put("generatorURL", found.toUrn());
    }
    return json;
  }
}
