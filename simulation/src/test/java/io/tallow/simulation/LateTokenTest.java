package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.AdminRequest;
import io.tallow.wire.Token;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class LateTokenTest {
  @Test
  @ExpectedToFail(
      value = "the leader forgets dropped tokens",
      withExceptions = AssertionError.class)
  void aLateCopyOfItsCreationDoesNotBringADroppedTokenBack() {
    var stage = new Stage(1);
    var create = new AdminRequest.CreateToken("meters", Stage.DATABASE, Token.Right.WRITE, "hash");
    stage.await(stage.ask(create));
    stage.await(stage.ask(new AdminRequest.DropToken("meters")));

    stage.await(stage.ask(create).handle((_, _) -> "answered"));

    assertThat(stage.state().catalog().tokens()).isEmpty();
  }
}
