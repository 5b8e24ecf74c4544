package io.tallow.model;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.tallow.model.Declaration.Fallback;
import io.tallow.model.bytes.ByteSink;
import io.tallow.model.bytes.ByteSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest says of itself, for coordinators that have lost their record of it: how much of
 * the log it holds, and under which definitions its columns were written. It counts only after an
 * accepted loss, and ends the manifest's contents.
 *
 * @param epoch the manifest holds all that was logged under earlier epochs
 * @param beforeEntry and all of this epoch before this entry of its owner's log
 * @param nextColumnId the table's, so that a column below it which is not listed has been dropped;
 *     or {@link #ONLY_DEFAULTS}
 */
public record FlushMark(
    long epoch, long beforeEntry, List<Form> columns, int nextColumnId, FlushedExpiry expiry) {
  /** Before cluster version 6, a mark lists only the fields that store NULL, and no types. */
  private static final int ONLY_DEFAULTS = -1;

  /** It lies before all records, and knows no column. */
  public static final FlushMark NONE =
      new FlushMark(0, 0, List.of(), ONLY_DEFAULTS, FlushedExpiry.NONE);

  // A mark is found from its end, so a signature has its number of ids, or of bytes, added to it.
  private static final long SIGNATURE_OF_IDS = 0x9e3d_466c_7573_68b8L;
  private static final long SIGNATURE_OF_FORMS = 0x9e3e_466f_0000_0000L;
  private static final int FIXED_BYTES = 3 * Long.BYTES;

  private static final int STORES_NULL = 1;
  private static final int HAS_TYPE = 2;
  private static final int OVER_DEFAULTS = 4;
  private static final int OVER_FORMER_TYPE = 8;

  /**
   * How a field reads a hidden column where it has no value of its own.
   *
   * @param stored how the field itself is stored
   */
  public record Link(Fallback fallback, ColumnType stored) {}

  /**
   * All of a column's definition that can change under one id, and that its values depend on.
   *
   * @param type a {@linkplain Declaration#ofType declaration of only a type}
   * @param storesNull whether it stores NULL as a reserved value
   */
  public record Form(int id, Declaration type, boolean storesNull, @Nullable Link link) {
    private static Form storingNull(int id) {
      return new Form(id, Declaration.NONE, true, null);
    }

    private static Form of(Column column) {
      Declaration declared = column.declaration();
      Fallback fallback = declared.fallback();
      boolean isLinked = fallback != null && fallback.source() != Fallback.Source.CONSTANT;
      return new Form(
          column.id(),
          Declaration.NONE.withTypeOf(declared),
          fallback != null,
          isLinked ? new Link(requireNonNull(fallback), column.type()) : null);
    }

    public boolean isOver(Fallback.Source source) {
      return link != null && link.fallback().source() == source;
    }

    private void writeTo(ByteSink sink) {
      boolean hasType = !type.equals(Declaration.NONE);
      sink.putUnsigned(id);
      sink.putByte(
          (storesNull ? STORES_NULL : 0)
              | (hasType ? HAS_TYPE : 0)
              | (isOver(Fallback.Source.DEFAULTS) ? OVER_DEFAULTS : 0)
              | (isOver(Fallback.Source.FORMER_TYPE) ? OVER_FORMER_TYPE : 0));
      if (link != null) {
        sink.putUnsigned(link.fallback().columnId());
        writeName(link.stored().name(), sink);
      }
      if (hasType) {
        writeName(type.type() == null ? "" : type.type().name(), sink);
        sink.putUnsigned(type.length());
        sink.putSigned(type.scale());
      }
    }

    private static Form readFrom(ByteSource source) {
      int id = source.getCount();
      int flags = source.getByte();
      Link link = null;
      if ((flags & (OVER_DEFAULTS | OVER_FORMER_TYPE)) != 0) {
        Fallback.Source kind =
            (flags & OVER_DEFAULTS) != 0 ? Fallback.Source.DEFAULTS : Fallback.Source.FORMER_TYPE;
        link =
            new Link(
                new Fallback(kind, source.getCount(), null), ColumnType.valueOf(readName(source)));
      }
      Declaration type =
          (flags & HAS_TYPE) == 0
              ? Declaration.NONE
              : Declaration.ofType(readType(source), source.getCount(), (int) source.getSigned());
      return new Form(id, type, (flags & STORES_NULL) != 0, link);
    }

    private static Declaration.@Nullable Type readType(ByteSource source) {
      String name = readName(source);
      return name.isEmpty() ? null : Declaration.Type.valueOf(name);
    }

    private static void writeName(String name, ByteSink sink) {
      sink.putSized(name.getBytes(US_ASCII), 0, name.length());
    }

    private static String readName(ByteSource source) {
      int length = source.getCount();
      return new String(source.array(), source.skip(length), length, US_ASCII);
    }
  }

  public boolean hasTypes() {
    return nextColumnId != ONLY_DEFAULTS;
  }

  public FlushMark at(long newEpoch, long newEntry) {
    return new FlushMark(newEpoch, newEntry, columns, nextColumnId, expiry);
  }

  /** The mark of a manifest that was written under this version of the table. */
  public FlushMark under(TableSchema table, FlushedExpiry newExpiry) {
    List<Form> forms = table.columns().stream().map(Form::of).toList();
    return new FlushMark(epoch, beforeEntry, forms, table.nextColumnId(), newExpiry);
  }

  /** The same as 0.5.1 reads it. Dropped fields stay listed, since objects may still hold them. */
  public FlushMark withDefaultsOf(TableSchema table) {
    List<Form> fields =
        Stream.concat(table.columns().stream().map(Form::of), columns.stream())
            .filter(Form::storesNull)
            .map(form -> Form.storingNull(form.id()))
            .distinct()
            .limit(TableSchema.MOST_COLUMNS)
            .toList();
    return new FlushMark(epoch, beforeEntry, fields, ONLY_DEFAULTS, FlushedExpiry.NONE);
  }

  public static FlushMark of(byte[] section) {
    if (section.length == 0) {
      return NONE;
    }
    int end = section.length - FIXED_BYTES;
    ByteBuffer bytes = ByteBuffer.wrap(section);
    List<Form> columns = new ArrayList<>();
    int nextColumnId = ONLY_DEFAULTS;
    FlushedExpiry expiry = FlushedExpiry.NONE;
    if (bytes.getLong(end) == SIGNATURE_OF_FORMS + end) {
      var source = new ByteSource(section, 0);
      nextColumnId = source.getCount();
      expiry = FlushedExpiry.readFrom(source);
      while (source.position() < end) {
        columns.add(Form.readFrom(source));
      }
    } else {
      while (bytes.position() < end) {
        columns.add(Form.storingNull(bytes.getInt()));
      }
    }
    bytes.position(end + Long.BYTES);
    return new FlushMark(bytes.getLong(), bytes.getLong(), columns, nextColumnId, expiry);
  }

  public byte[] toSection() {
    var forms = new ByteSink(16);
    if (hasTypes()) {
      forms.putUnsigned(nextColumnId);
      expiry.writeTo(forms);
      columns.forEach(form -> form.writeTo(forms));
    }
    int length = hasTypes() ? forms.size() : columns.size() * Integer.BYTES;
    ByteBuffer bytes = ByteBuffer.allocate(length + FIXED_BYTES);
    if (hasTypes()) {
      bytes.put(forms.array(), 0, length).putLong(SIGNATURE_OF_FORMS + length);
    } else {
      columns.forEach(form -> bytes.putInt(form.id()));
      bytes.putLong(SIGNATURE_OF_IDS + columns.size());
    }
    return bytes.putLong(epoch).putLong(beforeEntry).array();
  }

  /** Returns the mark that lies before an encoded manifest's checksum, or no bytes. */
  public static byte[] sectionIn(byte[] manifest) {
    int end = manifest.length - Long.BYTES;
    int fixed = end - FIXED_BYTES;
    long signature = fixed > 0 ? ByteBuffer.wrap(manifest).getLong(fixed) : 0;
    long ids = signature - SIGNATURE_OF_IDS;
    long length =
        ids >= 0 && ids <= TableSchema.MOST_COLUMNS
            ? ids * Integer.BYTES
            : signature - SIGNATURE_OF_FORMS;
    return length >= 0 && length < fixed
        ? Arrays.copyOfRange(manifest, fixed - (int) length, end)
        : new byte[0];
  }
}
