package io.tallow.cli.admin;

import io.tallow.cli.common.Output;
import io.tallow.client.GatewayOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, empties and forgets nodes. */
@Command(
    name = "nodes",
    description = "List nodes, or take them out of use.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExample:%n",
    footer = "  tallow nodes drain db4")
public final class NodesCommand {
  @Command(description = "List every node and its state.")
  void list(@Mixin GatewayOptions gateway, @Mixin Output output) throws IOException {
    output.print(gateway.client().execute(null, "SELECT * FROM system.nodes ORDER BY role, node"));
  }

  @Command(description = "Move everything off a node or a whole host, and keep it empty.")
  void drain(@Parameters(paramLabel = "NODE_OR_HOST") String name, @Mixin AdminApi api)
      throws IOException {
    api.run("nodes/drain", "node", name);
  }

  @Command(description = "Let a drained node or host be used again.")
  void undrain(@Parameters(paramLabel = "NODE_OR_HOST") String name, @Mixin AdminApi api)
      throws IOException {
    api.run("nodes/undrain", "node", name);
  }

  @Command(
      description = "Forget a node that is gone for good, once its copies are restored elsewhere.")
  void remove(@Parameters(paramLabel = "NODE") String name, @Mixin AdminApi api)
      throws IOException {
    api.run("nodes/remove", "node", name);
  }

  @Command(
      name = "force-seal",
      description = {
        "Finish a failover that waits for disk nodes which will never return.",
        "Acknowledged writes that only those disk nodes hold are lost for good."
      })
  void forceSeal(
      @Parameters(paramLabel = "LEASE", description = "From the stuck failover's target.")
          long lease,
      @Option(
              names = "--accept-loss",
              required = true,
              description = "Confirm that the risk is understood.")
          boolean accepted,
      @Mixin AdminApi api)
      throws IOException {
    if (accepted) {
      api.run("logs/force-seal", "lease", lease);
    }
  }
}
