package io.tallow.model.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names as SQL text, for quote_ident and parse_ident. */
public final class Identifiers {
  private static final Pattern PLAIN = Pattern.compile("[a-z_][a-z0-9_]*+");
  private static final Pattern PART =
      Pattern.compile(
          "\\G\\s*+(?:\"((?:[^\"]++|\"\")++)\"|([\\p{L}_][\\p{L}\\d_$]*+))\\s*+(?:\\z|\\.(?!\\z))");

  /** The words that PostgreSQL does not allow as a name everywhere. */
  private static final Set<String> KEYWORDS =
      Set.of(
          """
          all analyse analyze and any array as asc asymmetric authorization between bigint binary
          bit boolean both case cast char character check coalesce collate collation column
          concurrently constraint create cross current_catalog current_date current_role
          current_schema current_time current_timestamp current_user dec decimal default
          deferrable desc distinct do else end except exists extract false fetch float for foreign
          freeze from full grant greatest group grouping having ilike in initially inner inout int
          integer intersect interval into is isnull join lateral leading least left like limit
          localtime localtimestamp national natural nchar none normalize not notnull null nullif
          numeric offset on only or order out outer overlaps overlay placing position precision
          primary real references returning right row select session_user setof similar smallint
          some substring symmetric table tablesample then time timestamp to trailing treat trim
          true union unique user using values varchar variadic verbose when where window with
          xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi
          xmlroot xmlserialize xmltable\
          """
              .split("\\s"));

  private Identifiers() {}

  public static String quote(String name) {
    return PLAIN.matcher(name).matches() && !KEYWORDS.contains(name)
        ? name
        : '"' + name.replace("\"", "\"\"") + '"';
  }

  static List<String> split(String qualified) {
    List<String> names = new ArrayList<>();
    int end = 0;
    for (Matcher part = PART.matcher(qualified); part.find(); end = part.end()) {
      String quoted = part.group(1);
      names.add(
          quoted == null ? part.group(2).toLowerCase(Locale.ROOT) : quoted.replace("\"\"", "\""));
    }
    if (end == 0 || end < qualified.length()) {
      throw Failures.invalidArgument(
          "string is not a valid identifier: \"" + Failures.shortened(qualified) + "\"");
    }
    return names;
  }
}
