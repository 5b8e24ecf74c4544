package io.tallow.model.version;

/**
 * What a cluster does only from some version on. Until an operator turns that version on, nodes of
 * the release before may run, and must understand all that is sent and stored.
 *
 * <p>Code asks a feature whether it is on, and never compares versions. A feature leaves this list
 * once the {@linkplain VersionRange#OF_THIS_BUILD oldest version of the build} has it.
 */
public enum Feature {
  /** A flush records its columns' types and defaults, for an accepted loss. */
  FLUSHED_COLUMNS(6),

  /** A flush stores the region's totals by minute in a primer, for its next owner. */
  PRIMERS(6),

  /** A row batch holds a widened 32-bit float in four bytes. */
  FLOAT_CELLS(6),

  /** Objects have pages of 8 KB, for which 0.5.1 sets too few keys aside in its cache. */
  SMALL_PAGES(6),

  /** A large chunk of doubles is stored with its sum and its bounds. */
  CHUNK_SUMMARIES(6),

  /** A table records that it took its TTL from its database. */
  INHERITED_TTL(6),

  /** Messages and log records carry the committed index that their sender knows. */
  STAMPS(6),

  /** In a cluster of several cells, one disk node talks to the leader for each. */
  DEPUTIES(6),

  /** The leader finds out whether a host loses large packets. */
  PACKET_TRIALS(6),

  /** Time-weighted aggregates take a longest gap, and can give the time that counted. */
  GAPS(6),

  /** Time-weighted aggregates end a series at Prometheus's stale marker. */
  SERIES_ENDS(7),

  /** Owners tell their heirs their schemas, and orders leave out what their receiver has. */
  SHORT_ORDERS(7),

  /** The catalog holds alerts. */
  ALERTS(6),

  /** The catalog says which databases are being restored. */
  RESTORE_MARKS(7),

  /** No leader cancels a hand-over without writing that to the archive. */
  RECORDED_CANCELLATIONS(7),

  /** Storage nodes read the archive's files back. */
  READ_BACK(7),

  /** A backup is one checkpoint, and a restore fills many tables at once. */
  CHECKPOINTS(6),
  /** The cluster can write an archive, and restore from one. */
  ARCHIVE(6);

  private final int since;

  Feature(int since) {
    this.since = since;
  }

  public boolean isOn(int clusterVersion) {
    return clusterVersion >= since;
  }
}
