package io.tallow.transfer;

/** The rows of another {@link FileRows}, changed in some way. */
abstract class ForwardingRows implements FileRows {
  final FileRows rows;

  ForwardingRows(FileRows rows) {
    this.rows = rows;
  }

  @Override
  public TableShape shape() {
    return rows.shape();
  }

  @Override
  public long count() {
    return rows.count();
  }

  @Override
  public String place() {
    return rows.place();
  }

  @Override
  public boolean hasFractions(int field) {
    return rows.hasFractions(field);
  }

  @Override
  public boolean assumedUtc() {
    return rows.assumedUtc();
  }
}
