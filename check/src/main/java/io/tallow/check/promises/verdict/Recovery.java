package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.history.Promise.RECOVERY;
import static io.tallow.check.promises.history.RunClock.SECOND;

import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.RunClock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Promise 4. While at most one host has failed, no wait for full service exceeds 30 s. After
 * several hosts have failed together, service returns within 60 s of that ending. The same holds
 * through each gateway that was not struck itself, since a cut may concern only some of them.
 */
final class Recovery {
  private static final long LIMIT = 30 * SECOND;

  private Recovery() {}

  static List<Violation> check(History history, Service service) {
    List<Fault> faults = history.all(Fault.class);
    List<Violation> violations = check(service, faults, "", _ -> false);
    if (!violations.isEmpty()) {
      return violations;
    }
    return history.all(Request.Write.class).stream()
        .map(write -> write.call().gateway())
        .distinct()
        .flatMap(gateway -> checkGateway(history, gateway).stream())
        .toList();
  }

  private static List<Violation> checkGateway(History history, int gateway) {
    return check(
        new Service(history, call -> call.gateway() == gateway),
        history.all(Fault.class),
        " through gateway " + (gateway + 1),
        fault -> fault.mayStrikeGateway(gateway));
  }

  private static List<Violation> check(
      Service service, List<Fault> faults, String where, Predicate<Fault> excuses) {
    var violations = new ArrayList<Violation>();
    long time = service.first();
    while (time < service.last()) {
      long served = service.servingAfter(time);
      if (served - time > LIMIT
          && !excused(service, faults, time)
          && during(faults, time - LIMIT, time + LIMIT).stream().noneMatch(excuses)) {
        String summary =
            "from %s, some region did not serve%s for %.1f s"
                .formatted(RunClock.format(time), where, RunClock.seconds(served - time));
        List<Event> evidence = List.copyOf(during(faults, time - LIMIT, time + LIMIT));
        violations.add(new Violation(RECOVERY, summary, evidence));
        time = served;
      }
      time += Service.STEP;
    }
    return violations;
  }

  private static boolean excused(Service service, List<Fault> faults, long time) {
    if (severalHosts(during(faults, time, time + LIMIT))) {
      return true;
    }
    return during(faults, time - LIMIT, time).stream()
        .map(Fault::end)
        .filter(end -> end <= time && severalHosts(during(faults, end, end)))
        .anyMatch(end -> service.servingAfter(end) > time);
  }

  private static List<Fault> during(List<Fault> faults, long from, long to) {
    return faults.stream().filter(fault -> fault.overlaps(from, to)).toList();
  }

  private static boolean severalHosts(List<Fault> faults) {
    return faults.stream().flatMap(fault -> fault.hosts().stream()).distinct().count() > 1;
  }
}
