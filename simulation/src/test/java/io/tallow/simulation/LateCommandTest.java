package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.gateway.routing.ChangeDelivery;
import io.tallow.gateway.routing.Router;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.CoordinatorRequest.Changed;
import io.tallow.wire.CoordinatorRequest.Ticket;
import io.tallow.wire.Token;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late copy of an operator's request does not undo the next one (S18). */
@ParameterizedClass(name = "at cluster version {0}")
@ValueSource(ints = {5, 6})
class LateCommandTest {
  private final Stage stage;

  LateCommandTest(int version) {
    stage = Stage.heldAtVersion(version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCopyOfItsCreationDoesNotBringADroppedTokenBack(boolean newLeader) {
    var create = createToken("hash");
    dropToken();
    if (newLeader) {
      stage.leader().kill();
    }

    deliverAgain(create);

    assertThat(stage.state().catalog().tokens()).isEmpty();
  }

  @Test
  void aLateCopyOfADropSparesTheNextTokenOfThatName() {
    createToken("old");
    var drop = dropToken();
    createToken("new");

    deliverAgain(drop);

    assertThat(stage.state().catalog().tokens()).extracting(Token::hash).containsExactly("new");
  }

  /** A gateway of 0.5.1 sends it so until it has heard the cluster's version. */
  @Test
  void aTicketThatCameAsAHintCountsToo() {
    var hold = send(ticket -> new AdminRequest.HoldStep("commit", null, true, null, ticket));
    send(ticket -> new AdminRequest.HoldStep("commit", null, false, null, ticket));

    deliverAgain(hold);

    assertThat(stage.ledger().holds()).isEmpty();
  }

  @Test
  void aLateCopyOfAHoldDoesNotFollowItsRelease() {
    var hold = send(ticket -> new AdminRequest.HoldStep("commit", null, true, ticket));
    send(ticket -> new AdminRequest.HoldStep("commit", null, false, ticket));

    deliverAgain(hold);

    assertThat(stage.ledger().holds()).isEmpty();
  }

  private AdminRequest<Changed> createToken(String hash) {
    return send(ticket ->
        new AdminRequest.CreateToken(
            "meters", Stage.DATABASE, Token.Right.WRITE, hash, null, ticket));
  }

  private AdminRequest<Changed> dropToken() {
    return send(ticket -> new AdminRequest.DropToken("meters", null, ticket));
  }

  /** Gives the request as a gateway sent it. */
  private <R> AdminRequest<R> send(Function<Ticket, AdminRequest<R>> request) {
    var sent = new AtomicReference<AdminRequest<R>>();
    onGateway(router ->
        new ChangeDelivery(router, () -> {})
            .command(ticket -> sent.updateAndGet(_ -> request.apply(ticket))));
    return sent.get();
  }

  private void deliverAgain(AdminRequest<?> request) {
    assertThat(
            this.<ErrorCode>onGateway(router ->
                router
                    .ask(request, Router.PATIENCE)
                    .handle((_, failure) ->
                        failure == null ? null : TallowException.of(failure).code())))
        .isEqualTo(ErrorCode.OVERTAKEN);
  }

  private <R> R onGateway(Function<Router, CompletableFuture<R>> action) {
    var reply = new CompletableFuture<CompletableFuture<R>>();
    stage.cluster.onAnyGateway(router -> reply.complete(action.apply(router)));
    return stage.await(stage.await(reply));
  }
}
