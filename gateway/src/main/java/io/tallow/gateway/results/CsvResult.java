package io.tallow.gateway.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.ResultColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a result as CSV under a line of names. Numbers and times are spelled as in JSON. */
public final class CsvResult extends ResultEncoder {
  private final List<ResultColumn> columns;
  private final boolean guardsFormulas;
  private final @Nullable JsonColumn[] spellers;
  private final EncodedTexts[] texts;

  public CsvResult(List<ResultColumn> columns, boolean guardsFormulas) {
    this.columns = columns;
    this.guardsFormulas = guardsFormulas;
    spellers = new @Nullable JsonColumn[columns.size()];
    texts = new EncodedTexts[columns.size()];
    for (int i = 0; i < texts.length; i++) {
      ValueType type = columns.get(i).type();
      texts[i] = new EncodedTexts(type, type == ValueType.INTERVAL ? text -> text : this::cell);
      put(cell(columns.get(i).name()).getBytes(UTF_8));
      endCell(i);
    }
  }

  @Override
  public void start(Page next) {
    super.start(next);
    for (int i = 0; next.size() > 0 && i < spellers.length; i++) {
      ValueType type = columns.get(i).type();
      boolean isText = type.storage() == ValueType.Storage.TEXTS && !type.isNumber();
      spellers[i] = isText ? null : new JsonColumn(type, next.column(i), false);
    }
  }

  @Override
  public void fill(int enoughBytes) {
    for (; row < page.size() && out.size() < enoughBytes; row++) {
      for (int i = 0; i < spellers.length; i++) {
        Vector vector = page.column(i);
        JsonColumn speller = spellers[i];
        if (vector.isNull(row)) {
          // Readers skip an empty line, so a null that stands alone needs quotes.
          if (spellers.length == 1) {
            put(cell("").getBytes(UTF_8));
          }
        } else if (speller == null) {
          put(texts[i].at(vector, row));
        } else {
          putWithoutQuotes(speller);
        }
        endCell(i);
      }
    }
  }

  private void putWithoutQuotes(JsonColumn speller) {
    byte[] bytes = out.reserve(speller.widest() + (speller.isSpelled() ? speller.prepare(row) : 0));
    int start = out.size();
    int end = speller.write(row, bytes, start);
    if (bytes[start] == '"') {
      end -= 2;
      System.arraycopy(bytes, start + 1, bytes, start, end - start);
    }
    out.resize(end);
  }

  private void endCell(int column) {
    out.reserve(1)[out.size()] = (byte) (column == spellers.length - 1 ? '\n' : ',');
    out.resize(out.size() + 1);
  }

  private String cell(String value) {
    String text = guardsFormulas ? Formulas.guardInner(value) : value;
    if (guardsFormulas && Formulas.startsWithOne(text)) {
      text = Formulas.GUARD + text;
    }
    boolean needsQuotes =
        text.isEmpty() || text.contains(",") || text.contains("\"") || Formulas.hasBreak(text);
    return needsQuotes ? '"' + text.replace("\"", "\"\"") + '"' : text;
  }
}
