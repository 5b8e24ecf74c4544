package io.tallow.check.promises.verdict;

import static java.util.Comparator.comparingLong;

import io.tallow.check.promises.history.Event.Finding;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Promise;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.RunClock;
import java.util.ArrayList;
import java.util.List;

/** What a history shows: its violations, earliest first, and how long each fault blinded it. */
public record Verdict(History history, Service service, List<Violation> violations) {
  private static final int SHOWN_PER_PROMISE = 3;

  public static Verdict of(History history) {
    var service = new Service(history);
    var violations = new ArrayList<Violation>();
    violations.addAll(DurableWrites.check(history));
    violations.addAll(AtomicSchema.check(history));
    violations.addAll(SingleWriter.check(history));
    violations.addAll(Recovery.check(history, service));
    violations.addAll(Replies.check(history));
    if (service.last() == 0) {
      violations.add(Violation.of(Promise.SCENARIO, "no load was recorded, so nothing is proved"));
    }
    return new Verdict(history, service, violations).with(history.all(Finding.class));
  }

  public Verdict with(List<Finding> findings) {
    var all = new ArrayList<>(violations);
    findings.forEach(finding -> all.add(Violation.of(finding.promise(), finding.text(), finding)));
    all.sort(comparingLong(Violation::time));
    return new Verdict(history, service, List.copyOf(all));
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  public List<Violation> against(Promise promise) {
    return violations.stream().filter(violation -> violation.promise() == promise).toList();
  }

  /** One line for each promise, and the evidence for its first violations. */
  public String describe() {
    var text = new StringBuilder();
    for (Promise promise : Promise.values()) {
      List<Violation> broken = against(promise);
      text.append(broken.isEmpty() ? "kept    " : "BROKEN  ").append(promise.title());
      text.append(broken.isEmpty() ? "\n" : " (violations: " + broken.size() + ")\n");
      broken.stream()
          .limit(SHOWN_PER_PROMISE)
          .forEach(violation -> text.append("  ").append(violation.describe()).append('\n'));
    }
    return text.toString();
  }

  public String summary() {
    List<Fault> faults = history.all(Fault.class);
    long worst = faults.stream().mapToLong(service::blindTime).max().orElse(0);
    return "%d faults, %d writes, %d queries, %d schema changes, %d violations, longest blind time %.2f s"
        .formatted(
            faults.size(),
            succeeded(Request.Write.class) + succeeded(Request.ShapeWrite.class),
            succeeded(Request.Read.class) + succeeded(Request.ShapeRead.class),
            succeeded(Request.Change.class),
            violations.size(),
            RunClock.seconds(worst));
  }

  private long succeeded(Class<? extends Request> type) {
    return history.all(type).stream().filter(request -> request.call().succeeded()).count();
  }
}
