package io.tallow.transfer;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The note in an exported Parquet file that gives its {@link ColumnKinds}. It travels in a URL, so
 * it lists each kind once, and then a kind's number for each column: {@code columns: time;double
 * 0.1.1}.
 */
final class KeyNote {
  private static final Pattern NOTE =
      Pattern.compile("columns: (.+) (\\d{1,4}+(?:\\.\\d{1,4}+)*+)");

  /** Files from 0.5.0 only count the columns of the key, which come first. */
  private static final Pattern ONLY_KEY =
      Pattern.compile("key: times=([01]) tags=(\\d{1,4}) first=(-1|\\d{1,4})");

  private KeyNote() {}

  static String of(StoredTable table) {
    List<String> kinds = ColumnKinds.of(table);
    List<String> distinct = kinds.stream().distinct().toList();
    return "columns: "
        + String.join(";", distinct)
        + " "
        + kinds.stream()
            .map(kind -> Integer.toString(distinct.indexOf(kind)))
            .collect(joining("."));
  }

  /** If the file has such a note, it settles whatever the user's options leave open. */
  static void apply(ParquetFile file, Optional<TableShape> existing, CsvOptions options)
      throws TransferException {
    var kinds = new ArrayList<String>();
    Matcher note = NOTE.matcher(file.note());
    Matcher key = ONLY_KEY.matcher(file.note());
    if (note.matches()) {
      String[] distinct = note.group(1).split(";", -1);
      for (String number : note.group(2).split("\\.", -1)) {
        int index = Integer.parseInt(number);
        require(index < distinct.length);
        kinds.add(distinct[index]);
      }
    } else if (key.matches()) {
      kinds.addAll(Collections.nCopies(Integer.parseInt(key.group(1)), ColumnKinds.TIME));
      for (int tag = 0; tag < Integer.parseInt(key.group(2)); tag++) {
        kinds.add(tag == Integer.parseInt(key.group(3)) ? ColumnKinds.FIRST_TAG : ColumnKinds.TAG);
      }
    } else {
      return;
    }
    List<String> names = file.columns().stream().map(ParquetColumn::name).toList();
    require(kinds.size() <= names.size());
    ColumnKinds.apply(kinds, names, existing, options);
  }

  private static void require(boolean matches) throws TransferException {
    if (!matches) {
      throw new TransferException("the file's note on its key does not match its columns");
    }
  }
}
