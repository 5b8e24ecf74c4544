package io.tallow.bench.peers;

import io.tallow.client.Reply;
import java.io.IOException;
import tools.jackson.databind.JsonNode;

/** A server that speaks SQL. */
interface SqlServer extends Server {
  Reply run(String sql) throws IOException;

  JsonNode rows(Reply reply);

  /** Its statement that makes a table of a data set. */
  String definition(String table, DataSet data);

  String spell(Question question, DataSet data);
}
