package io.tallow.sql.api;

import static java.util.Map.entry;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.sql.syntax.Errors;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A setting, which takes only values that are honoured.
 *
 * @param reader gives a value as SHOW spells it, or null to refuse it
 * @param allowed describes the values to a user
 */
record Setting(String initial, String allowed, Function<String, @Nullable String> reader) {
  private static final int LONGEST_VALUE = 1024;
  private static final String ON = "on|true|t|yes|y|1";
  private static final String OFF = "off|false|f|no|n|0";
  private static final String SCHEMA = "\"?(\\$user|pg_catalog|public)\"?";

  private static final Map<String, Setting> ALL =
      Map.ofEntries(
          // For clients such as postgres_fdw, which cannot ask for less than REPEATABLE READ.
          entry(Settings.WEAKER_ISOLATION, flag()),
          entry("application_name", anyText("")),
          // psql asks for SQL_ASCII in the C locale, which means that bytes pass unchanged.
          entry("client_encoding", fixed("UTF8", "'?(utf-?8|unicode|sql_ascii)'?")),
          // No notices are sent, at any level.
          entry(
              "client_min_messages",
              oneOf(
                  "notice", "debug", "debug1", "debug2", "debug3", "debug4", "debug5", "log",
                  "info", "warning", "error")),
          entry("datestyle", fixed("ISO, MDY", "(iso|mdy|us)( *, *(iso|mdy|us))?")),
          // As in PostgreSQL, only serializable transactions would have anything to wait for.
          entry("default_transaction_deferrable", flag()),
          // Each statement sees all earlier writes. Nothing stronger is offered.
          entry("default_transaction_isolation", oneOf("read committed", "read uncommitted")),
          entry("default_transaction_read_only", flag()),
          entry("default_table_access_method", fixed("heap", "heap")),
          entry("default_tablespace", fixed("", "")),
          // These all mean the shortest exact digits. Lower values would round.
          entry("extra_float_digits", oneOf("1", "2", "3")),
          entry("idle_in_transaction_session_timeout", fixed("0", "0")),
          entry("idle_session_timeout", fixed("0", "0")),
          entry("in_hot_standby", fixed("off", OFF)),
          entry("integer_datetimes", fixed("on", ON)),
          entry("intervalstyle", fixed("postgres", "postgres")),
          entry("jit", fixed("off", OFF)),
          entry("lc_collate", fixed("C", "c")),
          entry("lc_ctype", fixed("C", "c")),
          entry(Settings.LOCK_TIMEOUT, readBy("0", Settings::timeoutNanos)),
          entry("max_identifier_length", fixed("1024", "1024")),
          entry("max_index_keys", fixed("32", "32")),
          entry("role", fixed("none", "none")),
          entry("row_security", fixed("on", ON)),
          // Names are always found in these, and there are no others.
          entry("search_path", fixed("public", SCHEMA + "( *, *" + SCHEMA + "){0,5}")),
          entry("server_encoding", fixed("UTF8", "utf8")),
          entry(
              "server_version",
              fixed(Settings.SERVER_VERSION, Pattern.quote(Settings.SERVER_VERSION))),
          entry("server_version_num", fixed("150000", "150000")),
          entry(Settings.USER, anyText("tallow")),
          entry("standard_conforming_strings", fixed("on", ON)),
          entry(Settings.TIMEOUT, readBy("0", Settings::timeoutNanos)),
          entry("synchronous_commit", fixed("on", ON)),
          entry(Settings.ZONE, readBy("UTC", Settings::sessionZone)));

  static Set<String> names() {
    return ALL.keySet();
  }

  /** A transaction's mode takes the same values as its default. */
  static Setting named(String name) {
    Setting setting = ALL.get(Settings.isMode(name) ? "default_" + name : name);
    if (setting == null) {
      throw new TallowException(
          ErrorCode.UNKNOWN_OBJECT, "unrecognized configuration parameter \"" + name + "\"");
    }
    return setting;
  }

  String read(String name, String written) {
    if (written.length() > LONGEST_VALUE) {
      throw Errors.pastLimit("a setting is longer than " + LONGEST_VALUE + " characters");
    }
    String value = reader.apply(written);
    if (value == null) {
      String what =
          name.endsWith(Settings.ISOLATION)
              ? "without the setting " + Settings.WEAKER_ISOLATION + ", an isolation level"
              : "a value of " + name;
      throw Errors.unsupported(what + " other than " + allowed);
    }
    return value;
  }

  private static Setting anyText(String initial) {
    return readBy(initial, text -> text);
  }

  /** The parser throws its own errors. */
  private static Setting readBy(String initial, Function<String, ?> parser) {
    return new Setting(
        initial,
        "",
        text -> {
          var _ = parser.apply(text);
          return text;
        });
  }

  private static Setting fixed(String value, String spellings) {
    return new Setting(value, value, text -> lower(text).matches(spellings) ? value : null);
  }

  private static Setting oneOf(String... values) {
    return new Setting(
        values[0],
        String.join(" or ", values),
        text -> List.of(values).contains(lower(text)) ? lower(text) : null);
  }

  private static Setting flag() {
    return new Setting(
        "off",
        "on or off",
        text -> lower(text).matches(ON) ? "on" : lower(text).matches(OFF) ? "off" : null);
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
