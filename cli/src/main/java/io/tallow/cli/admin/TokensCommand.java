package io.tallow.cli.admin;

import io.tallow.cli.common.Output;
import io.tallow.client.Json;
import io.tallow.wire.Token;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Makes and revokes clients' tokens. */
@Command(
    name = "tokens",
    description = "Make, list or revoke access tokens.",
    synopsisSubcommandLabel = "COMMAND",
    footerHeading = "%nExample:%n",
    footer = "  tallow tokens create north-collectors --db north --right write")
public final class TokensCommand {
  @Command(description = "Make a token and print it. It cannot be shown again.")
  void create(
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--db",
              required = true,
              paramLabel = "NAME",
              description = "A database, or '*' for all.")
          String database,
      @Option(names = "--right", required = true, description = "One of: read, write, admin.")
          Token.Right right,
      @Mixin AdminApi api)
      throws IOException {
    var reply =
        api.post(
            "tokens/create",
            "name",
            name,
            "db",
            database,
            "right",
            right.name().toLowerCase(Locale.ROOT));
    System.out.println(Json.MAPPER.readTree(reply.body()).path("token").asString());
  }

  @Command(description = "List the tokens, without their secrets.")
  void list(@Mixin AdminApi api, @Mixin Output output) throws IOException {
    List<String> columns = List.of("name", "database", "right");
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (JsonNode token : Json.MAPPER.readTree(api.get("tokens").body()).path("tokens")) {
      List<@Nullable Object> row = new ArrayList<>();
      columns.forEach(column -> row.add(token.path(column).asString()));
      rows.add(row);
    }
    output.print(columns, rows);
  }

  @Command(description = "Revoke a token.")
  void drop(@Parameters(paramLabel = "NAME") String name, @Mixin AdminApi api) throws IOException {
    api.post("tokens/drop", "name", name);
  }
}
