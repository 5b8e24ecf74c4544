package io.tallow.acceptance.promises;

import io.tallow.acceptance.sql.Tools;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A real Alertmanager gets every alarm, and no false resolution, while nodes fail. */
class AlarmsTest extends TimedScenario {
  @Test
  void noFaultResolvesOrHidesAnAlarm() throws IOException {
    Tools.require("prometheus-alertmanager", "prometheus-alertmanager");
    assertPasses("alarms");
  }
}
