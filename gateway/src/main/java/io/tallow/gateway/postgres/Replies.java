package io.tallow.gateway.postgres;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelOutboundInvoker;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import io.tallow.sql.api.Session;
import io.tallow.sql.api.Transaction;
import io.tallow.sql.pgcatalog.PgType;
import io.tallow.sql.syntax.CopyFormat;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the server's messages. Nothing leaves until a flush. */
final class Replies {
  static final char PARSE_COMPLETE = '1';
  static final char BIND_COMPLETE = '2';
  static final char CLOSE_COMPLETE = '3';
  static final char PORTAL_SUSPENDED = 's';
  static final char COPY_IN = 'G';
  static final char COPY_OUT = 'H';
  static final char COPY_DONE = 'c';

  private static final int ROW_BUFFER_BYTES = 64 << 10;
  private static final int CLEARTEXT_PASSWORD = 3;

  private final Channel channel;
  private final ChannelOutboundInvoker out;
  private final SortedMap<Integer, String> newTags = new TreeMap<>();
  private @Nullable ByteBuf held;

  Replies(Channel channel) {
    this(channel, channel);
  }

  /** {@code out} is the place in the channel's pipeline at which the messages enter. */
  Replies(Channel channel, ChannelOutboundInvoker out) {
    this.channel = channel;
    this.out = out;
  }

  void acknowledge(char type) {
    send(type, _ -> {});
  }

  void negotiateVersion(int version, List<String> unknownOptions) {
    send(
        'v',
        body -> {
          body.writeInt(version).writeInt(unknownOptions.size());
          unknownOptions.forEach(option -> writeText(body, option));
        });
  }

  /** Tokens are stored only as hashes, which rules out PostgreSQL's challenge methods. */
  void askForPassword() {
    send('R', body -> body.writeInt(CLEARTEXT_PASSWORD));
  }

  void authenticated(long cancelKey) {
    send('R', body -> body.writeInt(0));
    send('K', body -> body.writeLong(cancelKey));
  }

  void parameterStatus(String name, String value) {
    send('S', body -> writeText(writeText(body, name), value));
  }

  void readyForQuery(Transaction.State state) {
    char status =
        switch (state) {
          case IDLE -> 'I';
          case IN_BLOCK -> 'T';
          case FAILED -> 'E';
        };
    send('Z', body -> body.writeByte(status));
  }

  void parameterDescription(List<Integer> types) {
    send(
        't',
        body -> {
          body.writeShort(types.size());
          types.forEach(body::writeInt);
        });
  }

  void rowDescription(List<ResultColumn> columns, List<Boolean> formats) {
    if (columns.isEmpty()) {
      acknowledge('n');
      return;
    }
    send(
        'T',
        body -> {
          body.writeShort(columns.size());
          for (int i = 0; i < columns.size(); i++) {
            PgType type =
                Objects.requireNonNullElse(
                    PgType.withOid(columns.get(i).catalogOid()), PgType.of(columns.get(i).type()));
            // No table is named: pgjdbc would look it up, which fails while the coordinators are
            // away.
            writeText(body, columns.get(i).name()).writeInt(0).writeShort(0);
            boolean isArray = columns.get(i).type().isArray();
            body.writeInt(isArray ? type.arrayOid : type.oid);
            body.writeShort(isArray ? -1 : type.length).writeInt(-1);
            body.writeShort(Message.isBinary(formats, i) ? 1 : 0);
          }
        });
  }

  /** Writes rows from {@code from} until {@code to} or a full buffer, and returns how many. */
  int dataRows(RowWriter encoder, Page page, int from, int to) {
    ByteSink buffer = new ByteSink(Math.clamp(128L * (to - from), 1, ROW_BUFFER_BYTES + 1024));
    Vector[] columns = page.columns().toArray(Vector[]::new);
    int row = from;
    for (; row < to && buffer.size() < ROW_BUFFER_BYTES; row++) {
      encoder.write(columns, row, buffer);
    }
    out.write(Unpooled.wrappedBuffer(buffer.array(), 0, buffer.size()));
    return row - from;
  }

  void beginCopy(char direction, CopyFormat format, int columns) {
    int code = format.kind() == CopyFormat.Kind.BINARY ? 1 : 0;
    send(
        direction,
        body -> {
          body.writeByte(code).writeShort(columns);
          IntStream.range(0, columns).forEach(_ -> body.writeShort(code));
        });
  }

  void copyData(byte[] data) {
    if (data.length > 0) {
      send('d', body -> body.writeBytes(data));
    }
  }

  void commandComplete(String tag) {
    if (tag.isEmpty()) {
      acknowledge('I');
    } else {
      send('C', body -> writeText(body, tag));
    }
  }

  /**
   * The note follows the message.
   *
   * @param isUndone whether the failed transaction has left no change behind
   */
  void error(Throwable failure, String note, boolean isUndone) {
    if (!(TallowException.unwrap(failure) instanceof Prepared.ResultChanged)) {
      report("ERROR", TallowException.of(failure), note, null);
    } else if (isUndone) {
      // Drivers know this text or routine, and by themselves send all since the last Sync again.
      var changed =
          new TallowException(ErrorCode.NOT_SUPPORTED, "cached plan must not change result type");
      report("ERROR", changed, note, "RevalidateCachedQuery");
    } else {
      var changed =
          new TallowException(
              ErrorCode.NOT_SUPPORTED,
              "the columns of the statement's result have changed, so it must be prepared again");
      report("ERROR", changed, note, null);
    }
  }

  /** PostgreSQL sends this level whatever {@code client_min_messages} says. */
  void info(String text) {
    report('N', "INFO", "00000", text, null);
  }

  void fatal(TallowException failure) {
    report("FATAL", failure, "", null);
    close();
  }

  void close() {
    out.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  /** Keeps all messages back until {@link #release}. No rows may be sent meanwhile. */
  void hold() {
    held = Unpooled.buffer();
  }

  int heldBytes() {
    return Objects.requireNonNull(held).writerIndex();
  }

  void dropHeldFrom(int position) {
    Objects.requireNonNull(held).writerIndex(position).capacity(position);
  }

  /** Gives the held CommandComplete at this position another tag. No position moves. */
  void replaceHeldTag(int position, String tag) {
    newTags.put(position, tag);
  }

  void release() {
    ByteBuf all = Objects.requireNonNull(held);
    held = null;
    newTags.forEach((position, tag) -> {
      out.write(all.readRetainedSlice(position - all.readerIndex()));
      all.skipBytes(1 + all.getInt(position + 1));
      commandComplete(tag);
    });
    newTags.clear();
    out.write(all);
  }

  void flush() {
    out.flush();
  }

  /** Completes on a later turn of the loop, and sends nothing unless the buffer is full. */
  CompletableFuture<Replies> drainedIfFull() {
    return channel.isWritable()
        ? CompletableFuture.supplyAsync(() -> this, channel.eventLoop())
        : drained();
  }

  /** Completes on a later turn of the loop, once the socket has taken all that was written. */
  CompletableFuture<Replies> drained() {
    CompletableFuture<Replies> drained = new CompletableFuture<>();
    out.writeAndFlush(Unpooled.EMPTY_BUFFER)
        .addListener(written -> {
          if (written.isSuccess()) {
            channel.eventLoop().execute(() -> drained.complete(this));
          } else {
            drained.completeExceptionally(Session.cancelled());
          }
        });
    return drained;
  }

  private void report(
      String severity, TallowException failure, String note, @Nullable String routine) {
    report('E', severity, failure.code().sqlState(), failure.getMessage() + note, routine);
  }

  private void report(
      char type, String severity, String sqlState, String text, @Nullable String routine) {
    send(
        type,
        body -> {
          writeText(body.writeByte('S'), severity);
          writeText(body.writeByte('V'), severity);
          writeText(body.writeByte('C'), sqlState);
          writeText(body.writeByte('M'), text);
          if (routine != null) {
            writeText(body.writeByte('R'), routine);
          }
          body.writeByte(0);
        });
  }

  private void send(char type, Consumer<ByteBuf> fields) {
    ByteBuf buffer = held != null ? held : channel.alloc().buffer();
    int lengthAt = buffer.writeByte(type).writerIndex();
    fields.accept(buffer.writeInt(0));
    buffer.setInt(lengthAt, buffer.writerIndex() - lengthAt);
    if (held == null) {
      out.write(buffer);
    }
  }

  /** A zero byte ends the field, so one inside a user's name or value must not go out. */
  private static ByteBuf writeText(ByteBuf buffer, String text) {
    ByteBufUtil.writeUtf8(buffer, text.replace('\0', '\uFFFD'));
    return buffer.writeByte(0);
  }
}
