package io.tallow.check.promises.verdict;

import static io.tallow.check.promises.verdict.Histories.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.promises.history.Event;
import io.tallow.check.promises.history.Request.Owner;
import io.tallow.check.promises.history.Request.Owners;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SingleWriterTest {
  @Test
  void aWriteThatBeganBeforeTheFailoverMayBeAcknowledgedAfterIt() {
    assertThat(check(write(10, 90, 1), write(20, 30, 2), owner(40, 50, 2, "b"))).isEmpty();
  }

  @Test
  void aDeposedOwnerMustAcknowledgeNothingNew() {
    assertThat(check(write(10, 20, 2), write(30, 40, 1))).hasSize(1);
    assertThat(check(owner(10, 20, 2, "b"), write(30, 40, 1))).hasSize(1);
  }

  @Test
  void anEpochHasOneOwner() {
    assertThat(check(owner(10, 20, 2, "a"), owner(30, 40, 2, "b"))).hasSize(1);
  }

  private static Event write(long start, long end, long epoch) {
    return Histories.write(start, call(start, end, 204), false, Map.of(7L, epoch));
  }

  private static Event owner(long start, long end, long epoch, String node) {
    return new Owners(call(start, end, 200), List.of(new Owner(7, epoch, node)));
  }

  private static List<Violation> check(Event... events) {
    return SingleWriter.check(Histories.of(events));
  }
}
