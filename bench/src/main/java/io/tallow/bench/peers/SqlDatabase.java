package io.tallow.bench.peers;

import io.tallow.client.Reply;
import java.io.IOException;

/** A data set in a server that speaks SQL. */
record SqlDatabase(SqlServer server, DataSet data) implements Database {
  static Database create(SqlServer server, DataSet data) throws IOException {
    for (String table : data.tableNames()) {
      server.run(server.definition(table, data)).orThrow();
    }
    return new SqlDatabase(server, data);
  }

  @Override
  public Reply ask(Question question) throws IOException {
    return server.run(server.spell(question, data));
  }

  @Override
  public long compact() throws IOException {
    return server.compact();
  }

  @Override
  public Points read(Question question, Reply answer) {
    return SqlAnswers.read(question, server.rows(answer), data);
  }
}
