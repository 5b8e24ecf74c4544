package io.tallow.bench.fleet;

import io.tallow.client.Json;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;

/**
 * Everything that one generator measured, as it is saved. Times are microseconds since 1970.
 *
 * @param latencies compressed histograms of microseconds
 * @param retries by cause
 * @param problems the first few of each kind
 * @param failedOver the node failovers that began during the run
 * @param seconds the timeline, by Unix second
 * @param episodes those of a run at peak
 * @param highestMultiple of the load that was held; 0 if none was, and negative if none was tried
 */
public record FleetResult(
    History history,
    Steady steady,
    Map<String, byte[]> latencies,
    long checkedAnswers,
    Map<String, Long> retries,
    Map<Problem, Long> problemCounts,
    Map<Problem, List<String>> problems,
    List<Round> rounds,
    List<Fault> faults,
    List<Failover> failedOver,
    Map<Long, Timeline.Saved> seconds,
    int calmMillis,
    List<Episode> episodes,
    List<Cost> costs,
    double highestMultiple,
    double backlogSeconds) {

  /** What the cluster holds afterwards, from which a later run can go on. */
  public record History(String fleet, long origin, Map<String, Progress> farms) {
    Progress progressOf(Farm farm) {
      return farms.getOrDefault(farm.name(), Progress.before(origin));
    }
  }

  /** The last batch that a farm has had acknowledged, and the last that it has sent. */
  public record Progress(long acknowledged, long sent) {
    static Progress before(long first) {
      return new Progress(first - 1, first - 1);
    }
  }

  /**
   * A disturbance, and the time for which it was watched.
   *
   * @param since from when the time until calm counts
   * @param recovered whether it became calm in time, and did so again after any lapse
   * @param remark a figure that only this kind has
   */
  public record Episode(
      String kind, long start, long since, long end, boolean recovered, String remark) {
    Episode until(long later) {
      return new Episode(kind, start, since, later, recovered, remark);
    }
  }

  /**
   * How many of something the nodes spend: on a write, on a query, and in a second without and with
   * load.
   */
  public record Cost(String name, double write, double query, double idle, double loaded) {}

  /** The figures of the stretch without faults. */
  public record Steady(
      long start,
      long end,
      int cores,
      double samplesPerSecond,
      double generatorCores,
      Map<String, Usage> roles) {}

  public record Usage(int nodes, double cores, long memoryBytes, long diskBytes) {
    static final Usage NONE = new Usage(0, 0, 0, 0);

    Usage plus(Usage other) {
      return new Usage(
          nodes + other.nodes,
          cores + other.cores,
          memoryBytes + other.memoryBytes,
          diskBytes + other.diskBytes);
    }
  }

  /**
   * From the start of a probe until all regions of its tenant had taken a write, and those that it
   * asked had answered.
   *
   * @param isFollowUp whether it asks all regions, after a round that asked only the struck ones
   */
  public record Round(String tenant, long start, long end, boolean isFollowUp) {}

  public record Failover(String node, long start) {}

  /**
   * A fault.
   *
   * @param since from when its blind time counts: its start, or the end of what nothing can serve
   *     through
   * @param failovers how many node failovers it justifies
   * @param struck the nodes that those may be of; empty if that is not known
   */
  public record Fault(
      String kind,
      String detail,
      long start,
      long since,
      long end,
      boolean planned,
      int failovers,
      List<String> struck) {
    Fault(
        String kind,
        String detail,
        long start,
        long end,
        boolean planned,
        int failovers,
        List<String> struck) {
      this(kind, detail, start, start, end, planned, failovers, struck);
    }

    Fault(String kind, String detail, long start, long end, boolean planned, int failovers) {
      this(kind, detail, start, end, planned, failovers, List.of());
    }
  }

  static FleetResult read(Path file) throws IOException {
    try {
      return Json.MAPPER.readValue(Files.readAllBytes(file), FleetResult.class);
    } catch (JacksonException other) {
      throw new IOException(
          file + " is not a result that this release's `bench fleet` saved", other);
    }
  }

  void write(Path file) throws IOException {
    Files.write(file, Json.MAPPER.writeValueAsBytes(this));
  }

  static <K> Map<K, byte[]> pack(Map<K, Histogram> histograms) {
    var packed = new TreeMap<K, byte[]>();
    histograms.forEach((name, histogram) -> packed.put(name, pack(histogram)));
    return packed;
  }

  static byte[] pack(Histogram histogram) {
    var buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoCompressedByteBuffer(buffer));
  }

  static Histogram unpack(byte[] packed) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(packed), 0);
    } catch (DataFormatException damaged) {
      throw new IllegalArgumentException("a saved histogram is damaged", damaged);
    }
  }
}
