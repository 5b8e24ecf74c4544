package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.history.Promise.DURABLE_WRITES;
import static java.util.Comparator.comparingLong;

import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.Request.Read;
import io.tallow.check.promises.history.Request.Row;
import io.tallow.check.promises.history.Request.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The history of one field of one row.
 *
 * <p>An acknowledged write, or a query, proves that a value was current at some moment within it. A
 * later query may return another value only if that value's write could still take effect when the
 * proof began. A write takes effect once: by its reply, even a 503, or by its first sighting if
 * that is sooner. One with neither can take effect at any later time.
 */
final class Cell {
  private record Proof(Request request, long value) {
    long start() {
      return request.call().start();
    }

    long end() {
      return request.call().end();
    }
  }

  private final Map<Long, Write> writes = new HashMap<>();
  private final Map<Long, Long> firstSeen = new HashMap<>();
  private final List<Proof> answers = new ArrayList<>();
  private final List<Proof> proofs = new ArrayList<>();

  // Of the proofs that have ended, the one that began last, and the last with another value.
  private @Nullable Proof latest;
  private @Nullable Proof latestOther;

  /** Likewise, of the queries that found no value. */
  private @Nullable Proof latestMiss;

  void written(Write write) {
    writes.put(write.id(), write);
    if (write.call().succeeded()) {
      proofs.add(new Proof(write, write.id()));
    }
  }

  void returned(Read read, long value) {
    var answer = new Proof(read, value);
    answers.add(answer);
    proofs.add(answer);
    if (value != Row.NULL) {
      firstSeen.merge(value, answer.end(), Math::min);
    }
  }

  /** The earliest wrong answer. Later ones usually only repeat it. */
  Optional<Violation> firstViolation(String name) {
    answers.sort(comparingLong(Proof::start));
    proofs.sort(comparingLong(Proof::end));
    int ended = 0;
    for (Proof answer : answers) {
      while (ended < proofs.size() && proofs.get(ended).end() < answer.start()) {
        remember(proofs.get(ended++));
      }
      Violation violation = judge(name, answer);
      if (violation != null) {
        return Optional.of(violation);
      }
    }
    return Optional.empty();
  }

  private void remember(Proof proof) {
    if (proof.value() == Row.NULL) {
      latestMiss = latestMiss == null || proof.start() > latestMiss.start() ? proof : latestMiss;
    } else if (latest == null || proof.start() > latest.start()) {
      if (latest != null && latest.value() != proof.value()) {
        latestOther = latest;
      }
      latest = proof;
    } else if (proof.value() != latest.value()
        && (latestOther == null || proof.start() > latestOther.start())) {
      latestOther = proof;
    }
  }

  private @Nullable Violation judge(String name, Proof answer) {
    if (answer.value() == Row.NULL) {
      return latest == null ? null : replaced(name + " is missing", latest, answer.request());
    }
    Write source = writes.get(answer.value());
    if (source == null || source.start() > answer.end()) {
      return Violation.of(
          DURABLE_WRITES, name + " holds a value that nobody had written to it", answer.request());
    }
    Proof newer = latest != null && latest.value() == answer.value() ? latestOther : latest;
    long answeredAt = source.call().status() == 503 ? source.call().end() : source.call().settled();
    long tookEffectBy = Math.min(answeredAt, firstSeen.getOrDefault(source.id(), answer.end()));
    if (latestMiss != null && tookEffectBy < latestMiss.start()) {
      return Violation.of(
          DURABLE_WRITES, name + " appeared late", source, latestMiss.request(), answer.request());
    }
    if (newer != null && tookEffectBy < newer.start()) {
      return replaced(name + " went back to write " + source.id(), newer, answer.request(), source);
    }
    return null;
  }

  private Violation replaced(String summary, Proof newer, Request... others) {
    var evidence = new ArrayList<Request>(List.of(others));
    evidence.add(newer.request());
    Write newerWrite = writes.get(newer.value());
    if (newerWrite != null) {
      evidence.add(newerWrite);
    }
    return new Violation(
        DURABLE_WRITES, summary + " after holding write " + newer.value(), List.copyOf(evidence));
  }
}
