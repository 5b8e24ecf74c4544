package io.tallow.cli.admin;

import io.tallow.cli.common.Output;
import io.tallow.client.GatewayOptions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, moves and splits regions. */
@Command(
    name = "regions",
    description = "List, move or split regions.",
    synopsisSubcommandLabel = "COMMAND")
public final class RegionsCommand {
  @Command(description = "List the regions that are not serving.")
  void list(
      @Option(names = "--all", description = "Include those that are serving.") boolean all,
      @Mixin GatewayOptions gateway,
      @Mixin Output output)
      throws IOException {
    String filter = all ? "" : " WHERE state <> 'open'";
    output.print(
        gateway
            .client()
            .execute(null, "SELECT * FROM system.regions" + filter + " ORDER BY region_id"));
  }

  @Command(description = "Move a region to another storage node.")
  void move(
      @Parameters(paramLabel = "REGION") long region,
      @Option(
              names = "--to",
              paramLabel = "NODE",
              description = "Default: the coordinator picks one.")
          @Nullable String node,
      @Mixin AdminApi api)
      throws IOException {
    api.run("regions/move", "region", region, "node", node);
  }

  @Command(description = "Cut a region in two.")
  void split(@Parameters(paramLabel = "REGION") long region, @Mixin AdminApi api)
      throws IOException {
    api.run("regions/split", "region", region);
  }
}
