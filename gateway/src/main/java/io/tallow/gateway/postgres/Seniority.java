package io.tallow.gateway.postgres;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.memory.MemoryBudget.Reservation;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Decides whose batch is refused when memory is short. Left to chance, all would grow side by side
 * and few would finish. Nobody waits, since a connection that is not read hides a hang-up (S9).
 */
final class Seniority {
  /** A connection that is sending a batch. */
  interface Sender {
    /** Drops its waiting INSERTs, and says whether it could. Its client is to get the refusal. */
    boolean giveWay(TallowException refusal);
  }

  /** The oldest first. */
  private final SequencedMap<Account, Sender> senders = new LinkedHashMap<>();

  /** One connection's memory. */
  final class Account {
    private final Reservation memory;

    Account(Reservation memory) {
      this.memory = memory;
    }

    /** It keeps its place through all of a long batch's pieces. */
    void enlist(Sender sender) {
      senders.putIfAbsent(this, sender);
    }

    void leave() {
      senders.remove(this);
    }

    /** Takes the bytes, from younger batches if need be, or throws. */
    void charge(long bytes) {
      while (true) {
        try {
          memory.charge(bytes);
          return;
        } catch (TallowException refusal) {
          if (refusal.code() != ErrorCode.OVERLOADED || !displaceYoungest(refusal)) {
            throw refusal;
          }
        }
      }
    }

    void release(long bytes) {
      memory.release(bytes);
    }

    private boolean displaceYoungest(TallowException refusal) {
      if (!senders.containsKey(this)) {
        return false;
      }
      for (Map.Entry<Account, Sender> other : senders.reversed().entrySet()) {
        if (other.getKey() == this) {
          break;
        }
        if (other.getKey().memory.tenant().equals(memory.tenant())
            && other.getValue().giveWay(refusal)) {
          return true;
        }
      }
      return false;
    }
  }
}
