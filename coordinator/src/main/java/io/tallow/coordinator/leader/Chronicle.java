package io.tallow.coordinator.leader;

import io.tallow.procedure.Failure;
import io.tallow.procedure.Result;
import io.tallow.procedure.StepStart;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs how the cluster's own procedures end, so that the log tells a failover's story. */
final class Chronicle {
  private static final Logger LOG = LoggerFactory.getLogger(Chronicle.class);

  private Chronicle() {}

  static void finished(Result result) {
    Failure failure = result.failure();
    if (failure != null && failure.code().equals(Failure.INTERNAL)) {
      LOG.error("{} of {} broke: {}", result.type(), result.subject(), failure.message());
    } else if (result.tenant() != null) {
      return;
    } else if (failure != null) {
      LOG.info("{} of {} gave up: {}", result.type(), result.subject(), failure.message());
    } else {
      LOG.info("{} of {} is done: {}", result.type(), result.subject(), timings(result));
    }
  }

  private static String timings(Result result) {
    List<StepStart> steps = result.history();
    List<String> timings = new ArrayList<>();
    for (int i = 0; i < steps.size(); i++) {
      long end = i + 1 < steps.size() ? steps.get(i + 1).atMillis() : result.finishedAtMillis();
      timings.add(steps.get(i).step() + " " + (end - steps.get(i).atMillis()) + " ms");
    }
    return String.join(", ", timings);
  }
}
