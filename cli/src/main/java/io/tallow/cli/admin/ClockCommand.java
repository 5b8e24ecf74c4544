package io.tallow.cli.admin;

import io.tallow.client.Reply;
import io.tallow.wire.Reports;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows the cluster's time, and sets a lone host's to its clock. */
@Command(
    name = "clock",
    description = "Show the time by which rows expire, or confirm a lone host's clock.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExample:%n",
    footer = "  tallow clock status")
public final class ClockCommand {
  @Command(description = "Show the time by which rows expire, and whether the clock differs.")
  void status(@Mixin AdminApi api) throws IOException {
    print(api.get("clock"));
  }

  @Command(
      description = {
        "Let rows expire by a lone host's clock, as after it was switched off. Check the clock first.",
        "What this hides is deleted after the undrop window. Until then, setting the clock back and"
            + " confirming again shows it again."
      })
  void confirm(@Mixin AdminApi api) throws IOException {
    print(api.post("clock/confirm"));
  }

  private static void print(Reply reply) {
    Reports.Clock clock = AdminApi.read(reply, Reports.Clock.class);
    Instant time = Instant.EPOCH.plusNanos(clock.clusterNanos()).truncatedTo(ChronoUnit.SECONDS);
    System.out.println("Rows expire by the time " + time);
    if (clock.remark() != null) {
      System.out.println("But " + clock.remark() + ".");
    }
  }
}
