package io.tallow.gateway.alerts;

import io.tallow.model.TallowException;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The notices that one Alertmanager lacks. It has the latest for each alarm, and sends one batch at
 * a time, so that no notice overtakes another.
 *
 * <p>Notices are dated by the Alertmanager's own clock. It takes a resolution that ends in its
 * future for a repeat, and an alarm that ends in its past for a resolution.
 */
final class Outbox {
  private static final Logger LOG = LoggerFactory.getLogger(Outbox.class);
  private static final int BATCH_NOTICES = 500;
  private static final int BATCH_CHARACTERS = 256 << 10;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(500);

  /** After a reply this quick, twice the batch is well within a request's time limit. */
  private static final Duration QUICK = Duration.ofMillis(750);

  /** Notices are dated this much early: a second for the rounding of dates, and one for drift. */
  private static final Duration MARGIN = Duration.ofSeconds(2);

  /** More than the margin and a request's time limit, and less than any alarm's life. */
  private static final Duration LATEST_REPLY = Duration.ofSeconds(15);

  private final Loop loop;
  private final Alertmanager target;
  private final int number;
  private final SequencedMap<Notice.Subject, Notice> waiting = new LinkedHashMap<>();

  /** What the Alertmanager's clock showed at zero of the monotonic time, by its latest reply. */
  private @Nullable Instant clockOrigin;

  /** It is halved after a failure, since a narrow link may not carry a full batch in time. */
  private int batchNotices = BATCH_NOTICES;

  private boolean sending;
  private boolean failing;
  private long failingSince;
  private long sent;
  private long failures;

  Outbox(Loop loop, Alertmanager target, int number) {
    this.loop = loop;
    this.target = target;
    this.number = number;
  }

  /** News goes ahead of what is only repeated. */
  void add(Notice notice, boolean isNews) {
    if (isNews) {
      waiting.putFirst(notice.subject, notice);
    } else {
      waiting.put(notice.subject, notice);
    }
    if (!sending) {
      sending = true;
      loop.execute(this::send);
    }
  }

  /** Finds out whether the Alertmanager takes alarms, though there is none to send. */
  void probe() {
    if (!sending) {
      sending = true;
      post(List.of(), Instant.EPOCH);
    }
  }

  boolean isFailing() {
    return failing;
  }

  long nanosFailing() {
    return failing ? loop.nanoTime() - failingSince : 0;
  }

  long sent() {
    return sent;
  }

  long failures() {
    return failures;
  }

  private void send() {
    if (clockOrigin == null) {
      // An empty batch asks for the time.
      post(List.of(), Instant.EPOCH);
      return;
    }
    List<Notice> batch = nextBatch();
    // After a failure even an empty batch goes, to learn when the Alertmanager is back.
    if (batch.isEmpty() && !failing) {
      sending = false;
      return;
    }
    post(batch, clockOrigin.plusNanos(loop.nanoTime()).minus(MARGIN));
  }

  private void post(List<Notice> batch, Instant time) {
    byte[] body =
        Labels.JSON.writeValueAsBytes(batch.stream().map(notice -> notice.toJson(time)).toList());
    long began = loop.nanoTime();
    loop.adopt(target.post(body))
        .whenComplete((date, failure) -> {
          if (failure != null) {
            batchNotices = batch.isEmpty() ? batchNotices : Math.ceilDiv(batch.size(), 2);
            failed(batch, TallowException.unwrap(failure).toString());
            return;
          }
          if (batch.size() == batchNotices && loop.nanoTime() - began < QUICK.toNanos()) {
            batchNotices = Math.min(2 * batchNotices, BATCH_NOTICES);
          }
          clockOrigin = date.minusNanos(loop.nanoTime());
          if (!batch.isEmpty() && (date.isBefore(time) || date.isAfter(time.plus(LATEST_REPLY)))) {
            failed(batch, "its clock has jumped to " + date);
          } else {
            succeeded(batch);
          }
        });
  }

  private List<Notice> nextBatch() {
    List<Notice> batch = new ArrayList<>();
    long now = loop.nanoTime();
    int length = 0;
    while (!waiting.isEmpty() && batch.size() < batchNotices && length < BATCH_CHARACTERS) {
      Notice next = waiting.pollFirstEntry().getValue();
      if (!next.isStale(now)) {
        batch.add(next);
        length += next.length();
      }
    }
    return batch;
  }

  private void succeeded(List<Notice> batch) {
    if (failing) {
      LOG.info("Alertmanager {} takes alarms again", target);
    }
    failing = false;
    sent += batch.size();
    for (Notice notice : batch) {
      notice.takers.set(number);
      notice.taken.complete(notice);
    }
    loop.execute(this::send);
  }

  private void failed(List<Notice> batch, String cause) {
    if (!failing) {
      LOG.warn("Alertmanager {} takes no alarms: {}", target, cause);
      failingSince = loop.nanoTime();
    }
    failing = true;
    failures++;
    batch.forEach(notice -> waiting.putIfAbsent(notice.subject, notice));
    long now = loop.nanoTime();
    waiting.values().removeIf(notice -> notice.isStale(now));
    loop.schedule(PAUSE_AFTER_FAILURE, this::send);
  }
}
