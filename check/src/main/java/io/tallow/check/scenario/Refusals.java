package io.tallow.check.scenario;

import io.tallow.check.promises.history.Request;
import io.tallow.check.promises.verdict.Verdict;
import java.util.List;
import java.util.function.Consumer;

/** The condition that ledger writes and queries go on undisturbed for a time. */
final class Refusals {
  private Refusals() {}

  static String expectNone(Verdict verdict, long from, long to, Consumer<String> unmet) {
    List<Request> sent =
        verdict.history().all(Request.class).stream()
            .filter(request -> request instanceof Request.Write || request instanceof Request.Read)
            .filter(request -> from <= request.start() && request.start() <= to)
            .toList();
    List<Request> refused = sent.stream().filter(request -> !request.call().succeeded()).toList();
    if (!refused.isEmpty()) {
      unmet.accept(
          refused.size() + " requests were refused, first " + refused.getFirst().describe());
    }
    return refused.size() + " of " + sent.size() + " writes and queries refused meanwhile";
  }
}
