package io.tallow.bench.fleet;

import io.tallow.bench.load.Request;
import io.tallow.bench.load.WrongAnswerException;
import io.tallow.client.Reply;
import io.tallow.client.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A query about to be sent. It notes what is acknowledged now, which the answer must hold. */
final class Question {
  private final Load load;
  private final Query query;
  private final Tenant tenant;
  private final List<Collector> farms;
  private final long[] acknowledged;

  Question(Load load, Query query, Tenant tenant, List<Collector> farms) {
    this.load = load;
    this.query = query;
    this.tenant = tenant;
    this.farms = farms;
    this.acknowledged = farms.stream().mapToLong(Collector::acknowledged).toArray();
  }

  Request request() {
    return Request.sql(tenant.database(), query.sql());
  }

  /** Sends it and returns the answer, if that is right. */
  Rows ask() throws IOException {
    return check(load.gateways.send(request()));
  }

  Rows check(Reply reply) throws IOException {
    var deliveries = new ArrayList<Delivery>();
    for (Collector each : farms) {
      deliveries.add(new Delivery(each.farm(), acknowledged[deliveries.size()], each.sent()));
    }
    if (!reply.succeeded()) {
      throw new IOException(reply + context());
    }
    try {
      Rows answer = reply.rows();
      query.check(answer, deliveries);
      load.measurements.answerChecked();
      return answer;
    } catch (WrongAnswerException wrong) {
      throw new WrongAnswerException(wrong.getMessage() + context());
    }
  }

  private String context() {
    return "; in " + tenant.database() + ": " + "%.400s".formatted(query.sql());
  }
}
