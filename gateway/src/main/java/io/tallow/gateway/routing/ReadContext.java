package io.tallow.gateway.routing;

import io.tallow.wire.Caller;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.fair.Job;
import io.tallow.wire.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a request takes along to the storage nodes.
 *
 * @param deadline when it gives up, even if the nodes are working on it
 * @param patience when it gives up if it is waiting for a region
 */
public record ReadContext(Job job, Deadline deadline, Deadline patience, Observer observer) {
  /** Enough to confirm a lease, so that a try after a late failover can still succeed. */
  private static final int LEAST_WAIT_MILLIS = 300;

  /** Hears where a read runs. */
  public interface Observer {
    Observer NONE = new Observer() {};

    default void sent(NodeIdentity node, long sentAt) {}

    /** Hears of a call's reply or failure, before the router acts on it. */
    default void ended(
        NodeIdentity node, long sentAt, @Nullable Object reply, @Nullable Throwable failure) {}
  }

  /** An context that no client can stop. */
  public static ReadContext of(Loop loop, String tenant, Duration limit) {
    Duration patience = limit.compareTo(Router.PATIENCE) < 0 ? limit : Router.PATIENCE;
    return new ReadContext(
        Job.unmetered(loop, tenant),
        Deadline.after(loop, limit),
        Deadline.after(loop, patience),
        Observer.NONE);
  }

  Caller caller() {
    int wait = Math.max(LEAST_WAIT_MILLIS, (int) patience.remaining().toMillis());
    return new Caller(job.tenant(), job.id(), (int) deadline.remaining().toMillis(), wait);
  }
}
