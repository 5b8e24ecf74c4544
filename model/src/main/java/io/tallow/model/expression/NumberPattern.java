package io.tallow.model.expression;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a number for to_char: digits, groups, a point and a sign, with text on either side. */
final class NumberPattern {
  private static final int LONGEST = 256;
  private static final String TEXT = "(?:\"[^\"\\\\]*+\"|[^\"\\\\,.09a-z])*+";
  private static final Pattern FORM =
      Pattern.compile(
          "(?<fill>FM)?(?<before>T)(?<lead>S|MI|SG)?(?<whole>(?:[90][90,G]*+)?)".replace("T", TEXT)
              + "(?:[.D](?<fraction>[90]*+))?(?<trail>S|MI|SG|PR)?(?<after>T)".replace("T", TEXT),
          Pattern.CASE_INSENSITIVE);

  private final Matcher form;
  private final String blank;
  private final StringBuilder text = new StringBuilder();

  private NumberPattern(Matcher form) {
    this.form = form;
    this.blank = form.group("fill") == null ? " " : "";
  }

  static String format(ValueType type, Number value, String pattern) {
    Matcher form = FORM.matcher(pattern);
    if (pattern.length() > LONGEST
        || !form.matches()
        || form.group("whole").isEmpty()
        || (form.group("lead") != null && form.group("trail") != null)) {
      throw Failures.unsupported("the pattern \"" + Failures.shortened(pattern) + "\" of to_char");
    }
    if (value instanceof Double special && !Double.isFinite(special)) {
      throw Failures.unsupported("to_char of " + special);
    }
    return new NumberPattern(form).write(type, value);
  }

  private String write(ValueType type, Number value) {
    String places = form.group("fraction");
    int decimals = places == null ? 0 : places.length();
    BigDecimal number;
    boolean negative;
    if (value instanceof BigDecimal exact) {
      number = exact.setScale(decimals, RoundingMode.HALF_UP);
      negative = number.signum() < 0;
    } else {
      // A float gets no more decimals than it has digits for.
      BigDecimal exact = new BigDecimal(value.doubleValue());
      int wholeDigits = exact.setScale(0, RoundingMode.HALF_EVEN).precision();
      decimals = Math.clamp((type == ValueType.REAL ? 6 : 15) - wholeDigits, 0, decimals);
      number = exact.setScale(decimals, RoundingMode.HALF_EVEN);
      negative = Math.copySign(1, value.doubleValue()) < 0;
    }
    if (places != null && decimals == 0) {
      throw Failures.unsupported("a point with no decimals after it in to_char");
    }
    String[] digits = (number.abs().toPlainString() + ".").split("\\.", -1);
    String whole = form.group("whole");
    int room = whole.replaceAll("[^90]", "").length();
    boolean overflows = digits[0].length() > room;
    String fraction = overflows ? "#".repeat(decimals) : digits[1];
    if (blank.isEmpty() && places != null) {
      int kept = Math.max(fraction.replaceFirst("0+$", "").length(), places.lastIndexOf('0') + 1);
      fraction = fraction.substring(0, Math.min(kept, decimals));
    }
    boolean bare = digits[0].equals("0") && !whole.contains("0") && !fraction.isEmpty();

    text.append(form.group("before").replace("\"", ""));
    String lead = sign("lead");
    String trail = sign("trail");
    text.append(lead.equals("S") ? "" : signText(lead, negative));
    String beside =
        lead.equals("S") || (lead + trail).isEmpty()
            ? signText(lead.isEmpty() ? "MI" : lead, negative)
            : trail.equals("PR") ? (negative ? "<" : blank) : "";
    writeWhole(whole, overflows ? "#".repeat(room) : bare ? "" : digits[0], room, beside);
    text.append(places == null ? "" : "." + fraction).append(signText(trail, negative));
    return text.append(form.group("after").replace("\"", "")).toString();
  }

  /** Writes blanks up to the first digit or stated zero, then the sign, then the digits. */
  private void writeWhole(String places, String digits, int room, String sign) {
    boolean started = false;
    int next = digits.length() - room;
    for (int i = 0; i < places.length(); i++) {
      char place = places.charAt(i);
      boolean isDigit = place == '9' || place == '0';
      if (!started && isDigit && (place == '0' || next >= 0)) {
        text.append(sign);
        started = true;
      }
      text.append(!started ? blank : !isDigit ? "," : next < 0 ? "0" : digits.charAt(next));
      next += isDigit ? 1 : 0;
    }
    text.append(started ? "" : sign);
  }

  private String sign(String group) {
    return form.group(group) == null ? "" : form.group(group).toUpperCase(Locale.ROOT);
  }

  private String signText(String kind, boolean negative) {
    return switch (kind) {
      case "S", "SG" -> negative ? "-" : "+";
      case "MI" -> negative ? "-" : blank;
      case "PR" -> negative ? ">" : blank;
      default -> "";
    };
  }
}
