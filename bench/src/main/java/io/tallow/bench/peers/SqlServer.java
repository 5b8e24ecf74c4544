package io.tallow.bench.peers;

import io.tallow.client.Reply;
import java.io.IOException;
import tools.jackson.databind.JsonNode;

/** A server that speaks SQL, and can hold a {@link DataSet}. */
interface SqlServer extends SqlEngine {
  /** See {@link Database#compact}. */
  long compact() throws IOException;

  JsonNode rows(Reply reply);

  /** Its statement that makes a table of a data set. */
  String definition(String table, DataSet data);

  String spell(Question question, DataSet data);
}
