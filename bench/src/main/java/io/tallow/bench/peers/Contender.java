package io.tallow.bench.peers;

/** The databases that can be compared. */
enum Contender {
  TALLOW("Tallow, one process"),
  TALLOW3("Tallow, three copies"),
  QUESTDB("QuestDB"),
  VICTORIAMETRICS("VictoriaMetrics"),
  INFLUXDB("InfluxDB");

  final String label;

  Contender(String label) {
    this.label = label;
  }

  boolean isPeer() {
    return this != TALLOW && this != TALLOW3;
  }

  boolean speaksSql() {
    return !isPeer() || this == QUESTDB;
  }
}
