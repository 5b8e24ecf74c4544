package io.tallow.transfer;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The note in an exported Parquet file from which an import makes a table of the same key. The time
 * and the tags are the file's first columns, so their numbers are enough.
 */
final class KeyNote {
  private static final Pattern NOTE =
      Pattern.compile("key: times=([01]) tags=(\\d{1,4}) first=(-1|\\d{1,4})");

  private KeyNote() {}

  /** A view has no key, and gets no note. */
  static String of(TableShape shape) {
    int first = shape.firstTag() == null ? -1 : shape.tags().indexOf(shape.firstTag());
    return shape.time() == null && shape.tags().isEmpty()
        ? ""
        : "key: times="
            + (shape.time() == null ? 0 : 1)
            + " tags="
            + shape.tags().size()
            + " first="
            + first;
  }

  /** If the file has such a note, it settles whatever the user's options leave open. */
  static void apply(ParquetFile file, CsvOptions options) throws TransferException {
    Matcher note = NOTE.matcher(file.note());
    if (!note.matches()) {
      return;
    }
    List<String> names = file.columns().stream().map(ParquetColumn::name).toList();
    int times = Integer.parseInt(note.group(1));
    int tags = Integer.parseInt(note.group(2));
    int first = Integer.parseInt(note.group(3));
    if (times + tags > names.size() || first >= tags) {
      throw new TransferException("the file's note on its key does not match its columns");
    }
    options.hasTypeLine = true;
    if (options.time == null && times == 1 && !options.noTime) {
      options.time = names.getFirst();
      options.newTimeName = names.getFirst();
    }
    options.noTime |= options.time == null;
    if (options.tags.isEmpty()) {
      options.tags = names.subList(times, times + tags);
      options.firstTag = first < 0 ? null : options.tags.get(first);
    }
  }
}
