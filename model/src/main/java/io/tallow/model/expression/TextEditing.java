package io.tallow.model.expression;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;

/** The functions on text that queries use less often. Lengths count code points. */
final class TextEditing {
  private static final int REMOVED = -1;

  private TextEditing() {}

  static RowFunction of(Operation operation) {
    return switch (operation) {
      case LPAD -> row -> pad(row.text(0), row.integer(1), row.text(2), true);
      case RPAD -> row -> pad(row.text(0), row.integer(1), row.text(2), false);
      case REPEAT -> row -> repeat(row.text(0), row.integer(1));
      case FIT_TEXT -> row -> TextLimits.fit(row.text(0), row.integer(1));
      case REVERSE -> row -> new StringBuilder(row.text(0)).reverse().toString();
      case INITCAP -> row -> capitalize(row.text(0));
      case TRANSLATE -> row -> translate(row.text(0), row.text(1), row.text(2));
      case ASCII -> row -> Long.valueOf(row.text(0).codePoints().findFirst().orElse(0));
      case CHR -> row -> character(row.integer(0));
      case OCTET_LENGTH -> row -> Long.valueOf(row.text(0).getBytes(UTF_8).length);
      case HASH_TEXT -> row -> Long.valueOf(TextHash.of(row.text(0)));
      case MD5 -> row -> md5(row.text(0));
      case TO_HEX ->
          row ->
              row.type(0) == ValueType.INTEGER
                  ? Integer.toHexString((int) row.integer(0))
                  : Long.toHexString(row.integer(0));
      case QUOTE_LITERAL -> row -> quote(row.text(0));
      case QUOTE_IDENT -> row -> Identifiers.quote(row.text(0));
      case FORMAT_IDENT ->
          row -> {
            if (row.orNull(0) == null) {
              throw row.count() == 1
                  ? Failures.invalidArgument("null values cannot be formatted as an SQL identifier")
                  : new TallowException(ErrorCode.valueOf(row.text(1)), row.text(2));
            }
            return Identifiers.quote(row.text(0));
          };
      case PARSE_IDENT -> row -> Identifiers.split(row.text(0));
      default -> new RegexFunctions().of(operation);
    };
  }

  private static String pad(String text, long length, String filler, boolean atStart) {
    long missing = length - text.codePointCount(0, text.length());
    if (missing <= 0 || filler.isEmpty()) {
      return TextFunctions.slice(text, 0, length);
    }
    long times = Math.ceilDiv(missing, filler.codePointCount(0, filler.length()));
    String padding = TextFunctions.slice(repeat(filler, times), 0, missing);
    return atStart ? padding + text : text + padding;
  }

  private static String repeat(String text, long times) {
    int count = Math.clamp(times, 0, Integer.MAX_VALUE);
    TextLimits.checkValue((long) text.length() * count);
    return text.repeat(count);
  }

  private static String capitalize(String text) {
    StringBuilder result = new StringBuilder();
    boolean inWord = false;
    for (int letter : text.codePoints().toArray()) {
      result.appendCodePoint(
          inWord ? Character.toLowerCase(letter) : Character.toUpperCase(letter));
      inWord = Character.isLetterOrDigit(letter);
    }
    return result.toString();
  }

  private static String translate(String text, String from, String to) {
    Map<Integer, Integer> replacements = new HashMap<>();
    var targets = to.codePoints().iterator();
    from.codePoints()
        .forEach(each ->
            replacements.putIfAbsent(each, targets.hasNext() ? targets.nextInt() : REMOVED));
    StringBuilder result = new StringBuilder();
    text.codePoints()
        .map(each -> replacements.getOrDefault(each, each))
        .filter(each -> each != REMOVED)
        .forEach(result::appendCodePoint);
    return result.toString();
  }

  private static String character(long code) {
    if (code <= 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw Failures.invalidArgument("requested character is not valid: " + code);
    }
    return Character.toString((int) code);
  }

  private static String md5(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException absent) {
      throw Failures.unsupported("md5() in this Java runtime");
    }
  }

  private static String quote(String text) {
    String doubled = text.replace("'", "''").replace("\\", "\\\\");
    return (text.contains("\\") ? "E'" : "'") + doubled + "'";
  }
}
