package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.history.Promise.RECOVERY;
import static io.tallow.check.promises.history.RunClock.SECOND;

import io.tallow.check.promises.history.Call;
import io.tallow.check.promises.history.Fault;
import io.tallow.check.promises.history.History;
import io.tallow.check.promises.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Promise 4. A temporary failure is a 503 with Retry-After, and a healthy gateway answers. */
final class Replies {
  // A restarted gateway needs a while before it listens, and TCP backs off during a partition.
  private static final long GATEWAY_GRACE = 30 * SECOND;

  private Replies() {}

  static List<Violation> check(History history) {
    List<Fault> gatewayFaults =
        history.all(Fault.class).stream().filter(Replies::mayStrikeGateway).toList();
    var violations = new ArrayList<Violation>();
    for (Request request : history.all(Request.class)) {
      Call call = request.call();
      if (call.status() == Call.NO_REPLY) {
        if (request instanceof Request.Write
            && gatewayFaults.stream()
                .noneMatch(
                    fault -> fault.overlaps(call.start() - GATEWAY_GRACE, call.end() + SECOND))) {
          violations.add(Violation.of(RECOVERY, "a healthy gateway did not answer", request));
        }
      } else if (call.status() == 503) {
        if (request instanceof Request.Write && !call.retryAfter()) {
          violations.add(Violation.of(RECOVERY, "a 503 had no Retry-After", request));
        }
      } else if (!call.succeeded() && !definiteRefusals(request).contains(call.status())) {
        violations.add(Violation.of(RECOVERY, "a failure was not reported as retryable", request));
      }
    }
    return violations;
  }

  private static boolean mayStrikeGateway(Fault fault) {
    return fault.nodes().isEmpty()
        || fault.nodes().stream().anyMatch(node -> node.startsWith("gateway"));
  }

  /** The refusals that such a request can earn. Whether it did is for promise 2 to judge. */
  private static Set<Integer> definiteRefusals(Request request) {
    return switch (request) {
      case Request.Write _, Request.Read _, Request.Owners _ -> Set.of();
      case Request.ShapeWrite _ -> Set.of(400);
      case Request.ShapeRead _ -> Set.of(404);
      case Request.Change _, Request.Upkeep _ -> Set.of(400, 404, 409);
    };
  }
}
