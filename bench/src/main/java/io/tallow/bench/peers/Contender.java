package io.tallow.bench.peers;

/** The databases that can be compared. */
enum Contender {
  TALLOW("Tallow, one process"),
  TALLOW3("Tallow, three copies"),
  QUESTDB("QuestDB"),
  VICTORIAMETRICS("VictoriaMetrics"),
  INFLUXDB("InfluxDB"),
  DUCKDB("DuckDB");

  final String label;

  Contender(String label) {
    this.label = label;
  }

  boolean isPeer() {
    return this != TALLOW && this != TALLOW3;
  }

  boolean runs(PeersCommand.Workload workload) {
    return switch (this) {
      case TALLOW, TALLOW3 -> true;
      case QUESTDB -> workload != PeersCommand.Workload.INFLUXQL;
      case VICTORIAMETRICS -> !workload.needsSql() && workload != PeersCommand.Workload.INFLUXQL;
      case INFLUXDB -> !workload.needsSql();
      case DUCKDB -> workload == PeersCommand.Workload.YEAR;
    };
  }
}
