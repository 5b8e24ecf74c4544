package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class DeclaredTypesInLinesTest {
  @Test
  void aRefusalNamesTheDeclaredTypeAndHowToWriteIt() {
    Stage stage = new Stage(1);
    stage.stopLoad();
    var client = new TextClient(stage.world, stage.cluster, stage.world.machine("gateway-1"));
    String table = "CREATE TABLE bills (time TIMESTAMP PRIMARY KEY, amount NUMERIC)";
    assertThat(stage.await(client.sql(Stage.DATABASE, table)).status()).isEqualTo(200);

    assertThat(stage.await(client.write(Stage.DATABASE, "bills amount=1.5")).error())
        .contains("holds numeric, which is written as text, not double");
    assertThat(stage.await(client.write(Stage.DATABASE, "bills amount=\"1.5\"")).status())
        .isEqualTo(204);
  }
}
