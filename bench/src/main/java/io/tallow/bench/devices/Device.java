package io.tallow.bench.devices;

import io.tallow.bench.load.Clock;
import io.tallow.bench.load.Gateways;
import io.tallow.bench.load.Manners;
import io.tallow.bench.load.Request;
import io.tallow.client.Reply;
import java.io.IOException;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;

/** One device. It sends one row a second, and the next only once the last is acknowledged. */
final class Device {
  static final int FARM_SIZE = 50;

  private final int number;
  private final String target;
  private final int fields;
  private final Gateways gateways;
  private final Semaphore connections;
  private final SplittableRandom random;
  private long sumOfCounts;

  Device(int number, String database, int fields, Gateways gateways, Semaphore connections) {
    this.connections = connections;
    this.number = number;
    this.target = "/write?precision=s&db=" + database;
    this.fields = fields;
    this.gateways = gateways;
    random = new SplittableRandom(number);
  }

  /** Gives the microseconds from when the row was due until it was acknowledged. */
  long send(long due) throws IOException {
    var line = new StringBuilder("readings,farm=f").append(number / FARM_SIZE);
    int count = random.nextInt(1000);
    line.append(",turbine=t").append(number).append(" revolutions=").append(count).append('i');
    for (int field = 1; field < fields; field++) {
      line.append(",sensor_").append(field).append('=').append(random.nextInt(900));
      line.append('.').append(random.nextInt(100));
    }
    line.append(' ').append(due / Clock.SECOND);
    Request request = Request.post(target, line.toString());
    Clock.sleepUntil(due);
    Reply reply;
    connections.acquireUninterruptibly();
    try {
      reply = gateways.send(number, request, Manners.PATIENT);
    } finally {
      connections.release();
    }
    if (!reply.succeeded()) {
      throw new IOException("device " + number + " got " + reply);
    }
    sumOfCounts += count;
    return Clock.now() - due;
  }

  long sumOfCounts() {
    return sumOfCounts;
  }
}
