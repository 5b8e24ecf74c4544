package io.tallow.model.expression;

import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Zones as people name them in SQL. */
public final class Zones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?i)(?:[a-z]{3,6}(?=[+-])|utc|gmt|[pmce]st)?([+-]?)(\\d\\d?)(?::(\\d\\d))?");

  /**
   * An abbreviation is one offset all year. Those with several meanings, like IST, are left out.
   */
  private static final Map<String, ZoneOffset> ABBREVIATIONS =
      Arrays.stream(
              """
              UTC+00 UT+00 UCT+00 GMT+00 Z+00 ZULU+00 WET+00 BST+01 CET+01 MET+01 MEZ+01 WAT+01
              CEST+02 MEST+02 MESZ+02 EET+02 SAST+02 EEST+03 EAT+03 PKT+05 HKT+08 AWST+08 JST+09 KST+09
              ACST+09:30 ACDT+10:30 AEST+10 AEDT+11 NZST+12 NZDT+13 NDT-02:30 NST-03:30 ADT-03 BRT-03
              AST-04 EDT-04 EST-05 CDT-05 CST-06 MDT-06 MST-07 PDT-07 PST-08 AKDT-08 AKST-09 HST-10\
              """
                  .split("\\s"))
          .map(entry -> entry.split("(?=[+-])", -1))
          .collect(Collectors.toUnmodifiableMap(pair -> pair[0], pair -> ZoneOffset.of(pair[1])));

  private Zones() {}

  /** A zone as SET TIME ZONE names it. As in PostgreSQL, an offset in a name counts westwards. */
  public static ZoneId named(String name) {
    Matcher posix = POSIX_OFFSET.matcher(name);
    if (!posix.matches()) {
      if (name.matches("(?i)(utc?|gmt)?[+-].*")) {
        throw Failures.unknownZone(name);
      }
      return Timestamps.zone(name);
    }
    String sign = posix.group(1).equals("-") ? "+" : "-";
    String hours = posix.group(2).length() == 1 ? "0" + posix.group(2) : posix.group(2);
    return Timestamps.zone(sign + hours + ":" + Objects.requireNonNullElse(posix.group(3), "00"));
  }

  /** A zone as literals and functions name it, where an abbreviation comes first. */
  public static ZoneId abbreviatedOrNamed(String name) {
    ZoneOffset offset = ABBREVIATIONS.get(name.toUpperCase(Locale.ROOT));
    return offset == null ? named(name) : offset;
  }

  /** What the zone is called at a time. */
  static String abbreviation(ZoneId zone, long time) {
    if (zone.equals(ZoneOffset.UTC)) {
      return "UTC";
    }
    var local = Instant.EPOCH.plusNanos(time).atZone(zone);
    String name = DateTimeFormatter.ofPattern("zzz", Locale.US).format(local);
    if (!local.getOffset().equals(ABBREVIATIONS.get(name))) {
      throw Failures.unsupported("the abbreviation of the zone " + zone + " (use OF)");
    }
    return name;
  }
}
