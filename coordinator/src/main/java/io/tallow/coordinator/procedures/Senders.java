package io.tallow.coordinator.procedures;

import io.tallow.coordinator.state.Change;
import io.tallow.model.ErrorCode;
import io.tallow.model.SchemaChange;
import io.tallow.model.TallowException;
import io.tallow.procedure.Failure;
import io.tallow.procedure.Outcome;
import io.tallow.procedure.Result;
import io.tallow.wire.Address;
import io.tallow.wire.CorrectionOrder;
import io.tallow.wire.GatewayRequest;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Asks the gateway of a correction or a block whether its client still waits (S19, S20). */
public final class Senders {
  private static final String NOT_AWAITED =
      "its client no longer waited, or its gateway did not answer";
  private static final Duration LIMIT = Duration.ofSeconds(1);

  private Senders() {}

  static Outcome<Task, Change> ifAwaited(
      Context context, SchemaChange.Block block, Supplier<Outcome<Task, Change>> then) {
    SchemaChange.Block.Sender first = block.sender();
    if (first == null) {
      return then.get();
    }
    SchemaChange.Block.Sender from = context.blockTries().latestOf(first);
    var sender =
        new CorrectionOrder.Sender(new Address(from.host(), from.port()), from.statement());
    return ifAwaited(context, sender, true, then);
  }

  /** A gateway that does not answer may have lost its client, and will send it again if not. */
  static Outcome<Task, Change> ifAwaited(
      Context context,
      CorrectionOrder.Sender sender,
      boolean toCommit,
      Supplier<Outcome<Task, Change>> then) {
    return ask(
        context, sender, new GatewayRequest.IsAwaited(sender.statement(), toCommit, false), then);
  }

  private static Outcome<Task, Change> ask(
      Context context,
      CorrectionOrder.Sender sender,
      GatewayRequest.IsAwaited question,
      Supplier<Outcome<Task, Change>> then) {
    if (mayBeAnOriginals(context, sender.gateway())) {
      throw notAwaited();
    }
    return context.call(
        "its gateway",
        io ->
            io.network()
                .call(sender.gateway(), question, LIMIT)
                .exceptionally(_ -> new GatewayRequest.Awaited(false, false)),
        answer -> {
          if (answer.isChecking()) {
            var repeat =
                new GatewayRequest.IsAwaited(sender.statement(), question.toCommit(), true);
            return ask(context, sender, repeat, then);
          }
          if (!answer.byClient()) {
            throw notAwaited();
          }
          return then.get();
        });
  }

  /** A procedure keeps its gateway's address when the coordinators forget all others (S17). */
  private static boolean mayBeAnOriginals(Context context, Address gateway) {
    List<Address> known =
        context.state().nodes(Role.GATEWAY).stream()
            .map(node -> node.identity().address())
            .toList();
    return !known.contains(gateway) && known.stream().anyMatch(each -> each.port() == 0);
  }

  private static TallowException notAwaited() {
    return new TallowException(ErrorCode.SERIALIZATION_FAILURE, NOT_AWAITED);
  }

  /** Whether a procedure left no trace only because no client was found waiting. */
  public static boolean wasNotAwaited(Result result) {
    return new Failure(ErrorCode.SERIALIZATION_FAILURE.name(), NOT_AWAITED)
        .equals(result.failure());
  }
}
