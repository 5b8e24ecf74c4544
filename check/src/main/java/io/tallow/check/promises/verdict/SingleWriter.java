package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.history.Promise.SINGLE_WRITER;
import static java.util.Comparator.comparingLong;

import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.history.Request.Owner;
import io.tallow.check.promises.history.Request.Owners;
import io.tallow.check.promises.history.Request.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Promise 3. Once a region is known to be open under some epoch, no later write is acknowledged
 * under a lower one, and an epoch never belongs to two nodes.
 */
final class SingleWriter {
  private record Sighting(Request request, long epoch) {}

  private record Reign(long region, long epoch) {}

  private record Claim(Owners request, String node) {}

  private SingleWriter() {}

  static List<Violation> check(History history) {
    var violations = new ArrayList<Violation>();
    var sightings = new TreeMap<Long, List<Sighting>>();
    for (Write write : history.all(Write.class)) {
      write.epochs().forEach((region, epoch) -> add(sightings, region, new Sighting(write, epoch)));
    }
    var claims = new HashMap<Reign, Claim>();
    for (Owners owners : history.all(Owners.class)) {
      for (Owner owner : owners.owners()) {
        add(sightings, owner.region(), new Sighting(owners, owner.epoch()));
        var reign = new Reign(owner.region(), owner.epoch());
        Claim earlier = claims.put(reign, new Claim(owners, owner.node()));
        if (earlier != null && !earlier.node().equals(owner.node())) {
          String summary =
              "region %d was open under epoch %d on both %s and %s"
                  .formatted(owner.region(), owner.epoch(), earlier.node(), owner.node());
          violations.add(Violation.of(SINGLE_WRITER, summary, earlier.request(), owners));
        }
      }
    }
    sightings.forEach((region, seen) -> firstDeposedWrite(region, seen).ifPresent(violations::add));
    return violations;
  }

  private static void add(Map<Long, List<Sighting>> sightings, long region, Sighting sighting) {
    sightings.computeIfAbsent(region, _ -> new ArrayList<>()).add(sighting);
  }

  /** Writes come in order of their start. */
  private static Optional<Violation> firstDeposedWrite(long region, List<Sighting> sightings) {
    List<Sighting> byEnd =
        sightings.stream().sorted(comparingLong(seen -> seen.request().call().end())).toList();
    Sighting highest = null;
    int ended = 0;
    for (Sighting seen : sightings) {
      if (!(seen.request() instanceof Write write)) {
        continue;
      }
      while (ended < byEnd.size() && byEnd.get(ended).request().call().end() < write.start()) {
        Sighting earlier = byEnd.get(ended++);
        if (highest == null || earlier.epoch() > highest.epoch()) {
          highest = earlier;
        }
      }
      if (highest != null && seen.epoch() < highest.epoch()) {
        String summary =
            "region %d acknowledged a write under epoch %d after epoch %d had begun"
                .formatted(region, seen.epoch(), highest.epoch());
        return Optional.of(Violation.of(SINGLE_WRITER, summary, highest.request(), write));
      }
    }
    return Optional.empty();
  }
}
