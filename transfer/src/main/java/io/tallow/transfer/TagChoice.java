package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import java.util.LinkedHashSet;
import java.util.List;

/** Finds the columns of a file that are tags, by the user's word or in an existing table. */
final class TagChoice {
  private TagChoice() {}

  /** The file calls its columns by the {@code headings}, and the table by the {@code names}. */
  static List<Integer> positions(
      List<String> headings,
      List<String> names,
      List<Integer> time,
      List<String> tagsOfTable,
      CsvOptions options)
      throws TransferException {
    var positions = new LinkedHashSet<Integer>();
    for (String tag : options.tags) {
      String name = headings.contains(tag) ? tag : tag.strip();
      positions.add(CsvHeader.position(headings, name, "--tags"));
    }
    tagsOfTable.stream().filter(names::contains).forEach(tag -> positions.add(names.indexOf(tag)));
    if (positions.stream().anyMatch(time::contains)) {
      throw new TransferException("--tags: the time column cannot be a tag");
    }
    if (options.noTime && !names.containsAll(tagsOfTable)) {
      throw new TransferException(
          "the file needs every column of the table's key: " + CsvHeader.list(tagsOfTable));
    }
    List<String> lacking =
        tagsOfTable.stream()
            .filter(tag -> !names.contains(tag) && !options.withoutTags.contains(tag))
            .toList();
    if (!lacking.isEmpty()) {
      throw new TransferException(
          ("the file has no column for the table's tag %s, so its rows could overwrite those of"
                  + " other files; it has %s. Add or rename a column, or give --without-tags %s")
              .formatted(
                  CsvHeader.list(lacking),
                  CsvHeader.list(headings),
                  quote(String.join(",", lacking))));
    }
    return List.copyOf(positions);
  }
}
