package io.tallow.wire;

import io.tallow.model.ListingFilter;
import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * Requests from operators. Lists are read through the log, so they are never stale. A request that
 * another can undo carries a ticket (S18); without one, it runs however late it arrives.
 */
public sealed interface AdminRequest<R> extends CoordinatorRequest.Administrative<R> {

  record ListNodes(@Since(value = 5, hint = true) boolean gatewaysOnly)
      implements AdminRequest<Reports.Nodes> {
    public ListNodes() {
      this(false);
    }
  }

  /** Turns on a cluster version, unless the cluster already has it. 0 thus only asks. */
  record RaiseVersion(int to) implements AdminRequest<VersionReport> {}

  /**
   * Lists or counts the visible regions of one database, or of all.
   *
   * @param filter on the columns of {@code system.regions}
   */
  record ListRegions(
      @Nullable String database,
      @Since(value = 5, hint = true) boolean countsOnly,
      @Since(value = 5, hint = true) @Nullable ListingFilter filter)
      implements AdminRequest<Reports.Regions> {
    public ListRegions(@Nullable String database, boolean countsOnly) {
      this(database, countsOnly, null);
    }

    public ListRegions(@Nullable String database) {
      this(database, false);
    }
  }

  /**
   * Lists all unfinished procedures, their locks, and the latest finished ones.
   *
   * @param matching if not null, only procedures with this text in their type, target or state
   * @param after if not 0, only the finished ones that would be listed after this one
   */
  record ListProcedures(
      @Nullable String database, int finishedLimit, @Nullable String matching, long after)
      implements AdminRequest<Reports.Procedures> {
    public ListProcedures(@Nullable String database, int finishedLimit) {
      this(database, finishedLimit, null, 0);
    }
  }

  record ListDroppedTables(@Nullable String database)
      implements AdminRequest<Reports.DroppedTables> {}

  record ListBackups(String folder) implements AdminRequest<Reports.Backups> {}

  @Since(6)
  record FindCheckpoint(String folder, Archived.Wish wish)
      implements AdminRequest<Archived.Found> {}

  /**
   * Sets a lone host's time to its clock, if that still reads about this. It is sent only to a
   * leader that has reported a {@link Reports.Clock}, so it needs no new cluster version.
   */
  @Since(value = 6, hint = true)
  record ConfirmClock(long clockNanos) implements AdminRequest<Reports.Clock> {}

  record ListFailovers() implements AdminRequest<Reports.Failovers> {}

  /** Answers once the operation is queued, or at once with the one that has the same key. */
  record StartOperation(Operation operation, String idempotencyKey)
      implements AdminRequest<Reports.Procedure> {}

  /** Answers when the procedure has finished, or after {@code waitMillis}. */
  record AwaitProcedure(long id, int waitMillis) implements AdminRequest<Reports.Procedure> {}

  /** Rolls a procedure back. It is refused past the commit point. */
  record CancelProcedure(long id) implements AdminRequest<Reports.Procedure> {}

  /** Stops a schema change before its next step, with its locks held, or lets it go on. */
  record SuspendProcedure(
      long id,
      boolean suspended,
      @Since(5) @Nullable Ticket ticket,
      @Since(value = 5, hint = true) @Nullable Ticket hintedTicket)
      implements AdminRequest<Reports.Procedure>, Ticketed {
    public SuspendProcedure(long id, boolean suspended, @Nullable Ticket ticket) {
      this(id, suspended, ticket, null);
    }

    public SuspendProcedure(long id, boolean suspended) {
      this(id, suspended, null);
    }
  }

  /**
   * Stops schema changes, of one database or of all, before they run the named step; or, with
   * {@code held} false, lifts that hold.
   */
  record HoldStep(
      String step,
      @Nullable String database,
      boolean held,
      @Since(5) @Nullable Ticket ticket,
      @Since(value = 5, hint = true) @Nullable Ticket hintedTicket)
      implements AdminRequest<Done>, Ticketed {
    public HoldStep(String step, @Nullable String database, boolean held, @Nullable Ticket ticket) {
      this(step, database, held, ticket, null);
    }

    public HoldStep(String step, @Nullable String database, boolean held) {
      this(step, database, held, null);
    }
  }

  /** Adds a token for one database, or for all. Its name must be new. */
  record CreateToken(
      String name,
      @Nullable String database,
      Token.Right right,
      String hash,
      @Since(value = 5, hint = true) @Nullable Author author,
      @Since(5) @Nullable Ticket ticket,
      @Since(value = 5, hint = true) @Nullable Ticket hintedTicket)
      implements AdminRequest<CoordinatorRequest.Changed>, Ticketed {
    public CreateToken(
        String name,
        @Nullable String database,
        Token.Right right,
        String hash,
        @Nullable Author author,
        @Nullable Ticket ticket) {
      this(name, database, right, hash, author, ticket, null);
    }

    public CreateToken(String name, @Nullable String database, Token.Right right, String hash) {
      this(name, database, right, hash, null, null);
    }
  }

  /** Removes a token, if there is one of that name. */
  record DropToken(
      String name,
      @Since(value = 5, hint = true) @Nullable Author author,
      @Since(5) @Nullable Ticket ticket,
      @Since(value = 5, hint = true) @Nullable Ticket hintedTicket)
      implements AdminRequest<CoordinatorRequest.Changed>, Ticketed {
    public DropToken(String name, @Nullable Author author, @Nullable Ticket ticket) {
      this(name, author, ticket, null);
    }

    public DropToken(String name) {
      this(name, null, null);
    }
  }

  /** Lists who changed what, in one database or with 0 in the whole cluster. */
  @Since(5)
  record ListChanges(long databaseId) implements AdminRequest<RecordedChange.Listing> {}

  /** Lists connections' locks, in one database or with 0 in all. */
  @Since(5)
  record ListSessionLocks(long databaseId) implements AdminRequest<LockHolder.Listing> {}
}
