package io.tallow.wire.netty;

import io.tallow.wire.DiskRequest;
import io.tallow.wire.Request;

/** The kinds of calls that each get their own connection to a node. */
enum Traffic {
  USUAL,
  /** See {@link Request#bulk}. */
  BULK,
  /** A disk node reads these on the thread that syncs them, where no other call should wait. */
  APPENDS;

  static Traffic of(Request<?> request) {
    if (request instanceof DiskRequest.AppendEntries) {
      return APPENDS;
    }
    return request.bulk() ? BULK : USUAL;
  }
}
