package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import io.tallow.model.expression.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What an export says of each column, so that an import can make the same table. A kind is a
 * field's type, or a role: {@code time}, {@code tag} or {@code first-tag}. A type follows the role,
 * unless it is the usual one.
 */
final class ColumnKinds {
  static final String TIME = "time";
  static final String TAG = "tag";
  static final String FIRST_TAG = "first-tag";

  private static final String TIME_OF_DAY = ValueType.TIME.sqlName();

  private ColumnKinds() {}

  static List<String> of(StoredTable table) {
    TableShape shape = table.shape();
    var kinds = new ArrayList<String>();
    if (shape.time() != null) {
      kinds.add(TIME);
    }
    for (TableColumn tag : shape.tags()) {
      String type = ColumnTypes.nameOf(tag);
      kinds.add(
          (tag.name().equals(shape.firstTag()) ? FIRST_TAG : TAG)
              + (type.equals("text") ? "" : " " + type));
    }
    for (TableColumn field : shape.fields()) {
      String type = ColumnTypes.nameOf(field);
      String asTime = field.type() == ValueType.TIMESTAMP ? TIME : TIME + " " + type;
      kinds.add(field.name().equals(table.timeOfView()) ? asTime : type);
    }
    return kinds;
  }

  /** The kinds of a file's first columns settle what the user and an existing table leave open. */
  static void apply(
      List<String> kinds, List<String> names, Optional<TableShape> existing, CsvOptions options)
      throws TransferException {
    options.hasTypeLine = true;
    boolean userChoseTags = !options.tags.isEmpty();
    boolean hasKey = false;
    for (int position = 0; position < kinds.size(); position++) {
      String name = names.get(position);
      String kind = kinds.get(position);
      String[] words = kind.split(" ", 2);
      String type = kind;
      if (words[0].equals(TIME) && !kind.equals(TIME_OF_DAY)) {
        type = words.length == 1 ? "timestamptz" : words[1];
        if (!options.noTime && (options.time == null || options.time.equals(name))) {
          options.time = name;
          options.newTimeName = name;
          continue;
        }
      } else if (words[0].equals(TAG) || words[0].equals(FIRST_TAG)) {
        hasKey = true;
        type = words.length == 1 ? "text" : words[1];
        if (!userChoseTags && existing.flatMap(table -> table.column(name)).isEmpty()) {
          options.tags.add(name);
          options.firstTag = words[0].equals(FIRST_TAG) ? name : options.firstTag;
        }
      }
      options.types.putIfAbsent(
          name,
          ColumnTypes.named(type)
              .orElseThrow(() ->
                  new TransferException(
                      "the file calls column %s %s, which is not a type"
                          .formatted(quote(name), quote(kind)))));
    }
    // Whoever gives tags to rows that had no key means them to go with the rows' time.
    boolean seeksTime =
        userChoseTags
            && !hasKey
            && options.types.values().stream().anyMatch(type -> type.type().isTimestamp());
    options.noTime |= options.time == null && existing.isEmpty() && !seeksTime;
  }
}
