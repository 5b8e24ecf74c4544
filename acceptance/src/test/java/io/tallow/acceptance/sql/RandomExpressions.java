package io.tallow.acceptance.sql;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Expands templates into seeded expressions over {@link Readings}. A name in braces stands for one
 * of its forms; past a depth, for one of its simple ones. None can fail or depends on rounding.
 */
final class RandomExpressions {
  private static final Pattern SLOT = Pattern.compile("\\{(\\w+)}");

  private static final Map<String, String> SIMPLE =
      Map.ofEntries(
          Map.entry("real", "power; power; wind; 2.5::float8"),
          Map.entry("integer", "status; status; {digit}"),
          Map.entry("text", "farm; turbine; note; {word}::text"),
          Map.entry("time", "time"),
          Map.entry(
              "decimal",
              "status::numeric; (status * 1.25); {digit}.50; power::numeric; (-0.{digit}5)"),
          Map.entry("date", "time::date; time::date; DATE '2024-04-0{day}'"),
          Map.entry("day", "1; 2; 6; 7"),
          Map.entry("clock", "time::time; TIME '0{digit}:30'; TIME '23:59:59.5'"),
          Map.entry(
              "reading",
              "time::timestamp; (time AT TIME ZONE {zone}); TIMESTAMP '2024-03-31 0{digit}:30'"),
          Map.entry(
              "span",
              "INTERVAL {length}; (time - TIMESTAMPTZ {instant}); (status * INTERVAL {length})"),
          Map.entry(
              "pattern_of_time",
              """
              'YYYY-MM-DD HH24:MI:SS.MS'; 'FMDay, FMDDth Month YY'; 'IYYY-"W"IW-ID hh12 am OF';
              'Q DDD Dy MON J'\
              """),
          Map.entry(
              "pattern_of_number",
              "'9990.00'; 'FM999,990.099'; 'S99D9'; '0999MI'; '9G999.99PR'; 'FM9.9\" kW\"'; 'MI99.0'"),
          Map.entry(
              "condition",
              """
              running; farm = {farm}; farm IN ({farm}, {farm}); turbine = {turbine}; {farm} = farm;
              (farm = {farm} OR farm = {farm}); turbine NOT IN ({turbine}, {turbine});
              time {compare} {instant}; {instant} {compare} time; time BETWEEN {instant} AND {instant};
              time > TIMESTAMPTZ {instant} - INTERVAL {length}; power {compare} {digit}00.25;
              status {compare} {digit}; note IS NULL; wind IS NOT NULL; farm {compare} {farm}\
              """),
          Map.entry("compare", "=; <>; <; <=; >; >="),
          Map.entry("digit", "0; 1; 2; 3; 5; 7"),
          Map.entry("pattern", "'%a%'; 't0_'; 't\\_%'; '50\\%%'; '_'; '%OK'; 'm%e'; ''"),
          Map.entry("width", "'7 minutes'; '1 hour'; '90 minutes'; '6 hours'; '1 day'; '2 days'"),
          Map.entry("length", "'1 day'; '36 hours'; '1 month'; '2 days 03:00:00'; '-1.5 weeks'"),
          Map.entry(
              "unit", "'second'; 'minute'; 'hour'; 'day'; 'week'; 'month'; 'quarter'; 'year'"),
          Map.entry("field", "year; month; day; hour; minute; dow; isodow; doy; week; quarter"),
          Map.entry("zone", "'Europe/Berlin'; 'Australia/Sydney'; 'Asia/Kolkata'; 'UTC'; 'UTC+3'"),
          Map.entry("column", "power; wind; status; note; running; turbine"),
          Map.entry("fraction", "0; 0.25; 0.5; 0.9; 1"),
          Map.entry("direction", "; ; ASC; DESC; DESC NULLS LAST; NULLS FIRST"),
          Map.entry("filter", "; ; ; FILTER (WHERE {condition})"),
          Map.entry(
              "key",
              """
              farm; farm; turbine; status; running; note; {text}; {integer}; {condition}; {time};
              date_bin({width}, time); time_bucket({width}, time); date_trunc({unit}, time);
              {date}; {clock}; {reading}; {decimal}; extract({field} from {time});
              floor(extract(epoch from time)/7200)*7200\
              """),
          Map.entry(
              "exact",
              "count(*); count({column}); sum(power); max({real}); min({integer}); sum({integer})"),
          Map.entry(
              "aggregate",
              """
              count(*) {filter}; count({column}) {filter}; sum({real}) {filter}; avg({real}) {filter};
              avg(wind); sum(power); sum({integer}); avg(status); min({real}); max(wind); max(time);
              min({time}); min({text}); max({text}) {filter}; max(time) - min(time); stddev(wind);
              first({column}, time); last({column}, time); last({column}, time); var_pop({real});
              variance(power) {filter}; stddev_pop(status); bool_and({condition}); bool_or(running);
              count(DISTINCT {column}) {filter}; sum(DISTINCT status); coalesce({exact}, 0) + {exact};
              sum({decimal})::text; avg({decimal})::text; avg({integer})::text; max({decimal});
              stddev({integer})::text; var_pop({decimal})::text; min({date}); max({clock});
              min({reading}); sum({span}); avg({span}); count(DISTINCT {span}); bit_or({integer});
              string_agg(DISTINCT turbine, ',' ORDER BY turbine {direction}) {filter};
              string_agg({text}, '/' ORDER BY time, farm, turbine); array_agg(DISTINCT {integer});
              (array_agg({value} ORDER BY time {direction}, farm, turbine) {filter})::text;
              mode() WITHIN GROUP (ORDER BY {column} {direction}); covar_samp(power, wind) {filter};
              regr_count(wind, status); corr(power, wind); regr_slope(wind, power); regr_r2(power, status);
              regr_intercept(power, status); regr_sxx(wind, power); regr_avgy(wind, power);
              percentile_disc(ARRAY[0.1, NULL, 0.9]) WITHIN GROUP (ORDER BY {date});
              percentile_cont({fraction}) WITHIN GROUP (ORDER BY time - TIMESTAMPTZ {instant});
              1 - sum(status) / nullif(count(*) * 600, 0);
              percentile_cont({fraction}) WITHIN GROUP (ORDER BY {real} {direction});
              percentile_disc({fraction}) WITHIN GROUP (ORDER BY {column} {direction})\
              """),
          Map.entry(
              "value",
              """
              {real}; {integer}; {text}; {time}; {condition}; {column}; {decimal}; {date}; {clock};
              {reading}; {span}\
              """));

  private static final Map<String, String> NESTED =
      Map.of(
          "decimal",
          """
          ({decimal} + {decimal}); ({decimal} - {integer}); ({decimal} * {decimal}); ({integer} / 3.0);
          ({decimal} / nullif({decimal}, 0)); ({decimal} % 1.5); round({decimal}, {digit} - 2);
          round({decimal}); trunc({decimal}, 1); ceil({decimal}); abs({decimal}); sqrt(abs({decimal}));
          ln(abs({decimal}) + 0.5); exp({decimal} % 20); power(abs({decimal}) + 1, 1.5);
          ({decimal} ^ 2); log(abs({decimal}) + 2); ({decimal} % 1000)::numeric(8, 2);
          extract(epoch from {time}); extract(epoch from {span}); extract(second from {clock});
          extract(hour from {span}); extract({field} from {reading}); coalesce({decimal}, {integer})\
          """,
          "date",
          """
          ({date} + ({integer})::int); ({date} - {digit}); ({reading})::date; ({time})::date;
          greatest({date}, {date})\
          """,
          "clock",
          "({clock} + {span}); ({clock} - {span}); ({reading})::time; ({clock})::time(0)",
          "reading",
          """
          ({reading} + {span}); ({date} - {span}); ({date} + {clock}); date_trunc({unit}, {reading});
          ({time} AT TIME ZONE {zone}); ({time})::timestamp(0); coalesce({reading}, {date});
          date_bin({width}, {reading}, TIMESTAMP '2001-02-03 04:05')\
          """,
          "span",
          """
          ({span} + {span}); ({span} * 1.5); ({span} / 7); (- {span}); ({time} - {time});
          ({reading} - {date}); ({clock} - {clock}); age({time}, {time}); justify_interval({span});
          justify_hours({span}); justify_days({span}); date_trunc('hour', {span});
          make_interval(days => ({integer})::int, secs => 1.5); ({span})::interval day to minute\
          """,
          "real",
          """
          ({real} + {real}); ({real} - {integer}); ({real} * {digit}); {real} / 4; abs({real});
          ({real} / nullif({integer}, 0)); floor({real}); ceil({real}); round({real}); (- ({real}));
          round(({real})::numeric, 1)::float8; sqrt(abs({real})); coalesce({real}, {real});
          greatest({real}, {real}); least({real}, {integer}); ({integer})::double precision;
          CASE WHEN {condition} THEN {real} ELSE {integer} END; (2 * status::float8 ^ 2)\
          """,
          "integer",
          """
          ({integer} + {integer} * {digit}); ({integer} - {integer}); ({integer} / 2); abs({integer});
          ({integer} % 3); ({date} - {date}); ({decimal} % 100)::int; ({integer} & 6 | 1 # status);
          (status << 2); width_bucket({real}, 0, 2000, 12); width_bucket({decimal}, 9, -3, 7); length({text}); CAST({real} AS bigint); ({condition})::int;
          extract({field} from {time})::bigint; nullif({integer}, {digit}); strpos({text}, 'a');
          CASE {integer} WHEN 1 THEN 10 WHEN {digit} THEN {integer} END;
          CASE WHEN status <> 0 THEN 100 / status ELSE -1 END\
          """,
          "text",
          """
          ({text} || {text}); ({text} || {integer} + 1); upper({text}); lower({text}); trim({text});
          substring({text} from {digit} for 2); left({text}, {digit} - 2); right({text}, {digit} - 2);
          replace({text}, 'a', 'xy'); split_part({text}, ' ', 2); coalesce({text}, 'none');
          ({decimal} + 0.0)::varchar(12); ({date})::text; ({clock})::text; ({reading})::text;
          ({span})::text; to_char({time}, {pattern_of_time}); to_char({reading}, {pattern_of_time});
          to_char({decimal}, {pattern_of_number}); to_char(wind, {pattern_of_number});
          lpad({text}, {digit}, '0-'); (ARRAY[{text}, {text}])[status]; (ARRAY[{date}, {date}])::text;
          format('%s=%L %1$I', coalesce(farm, ''), {value}); concat_ws('-', {value}, {value});
          array_to_string(string_to_array({text}, ' '), '/');
          ({real})::text; ({time})::text; concat({text}, '/', {integer}, {condition});
          CASE WHEN {condition} THEN {text} WHEN {condition} THEN 'other' END\
          """,
          "time",
          """
          ({time} + INTERVAL {length}); ({time} - INTERVAL {length}); date_trunc({unit}, {time});
          date_trunc({unit}, {time}, {zone}); date_bin({width}, {time}, TIMESTAMPTZ '2001-02-03 04:05Z');
          (date_trunc('day', time AT TIME ZONE {zone}) AT TIME ZONE {zone});
          to_timestamp(floor(extract(epoch from time) / 300) * 300);
          ({time} + {span}); ({reading} AT TIME ZONE {zone}); ({reading})::timestamptz;
          date_trunc('day', time, CASE WHEN running THEN {zone} ELSE {zone} END);
          ({date})::timestamptz; (time + status * INTERVAL '90 minutes')\
          """,
          "condition",
          """
          ({condition} AND {condition}); ({condition} OR {condition} AND NOT {condition});
          (NOT ({condition})); {real} {compare} {real}; {integer} {compare} {real};
          {text} {compare} {text}; {time} {compare} {instant}; {integer} IN ({digit}, {digit}, {integer});
          {integer} NOT IN ({digit}, NULL); {real} NOT BETWEEN {digit} AND {digit}00;
          {text} LIKE {pattern}; {text} NOT ILIKE {pattern}; {text} ~ '^[a-m]|1$'; {text} !~* 'k';
          {text} IS NULL; ({condition}) IS NOT TRUE; ({condition}) IS FALSE;
          {integer} IS DISTINCT FROM {integer}; farm = ANY(ARRAY[{farm}, {farm}]);
          {integer} {compare} {decimal}; {decimal} {compare} {decimal}; {real} {compare} {decimal};
          {decimal} IN (2.5, 5, {decimal}); {date} {compare} {time}; {reading} {compare} {time};
          {date} {compare} {instant}; {clock} {compare} '12:00'; {span} {compare} {span};
          time {compare} {date}; time {compare} 'infinity'; {reading} {compare} DATE '9999-12-31';
          extract({field} from time) {compare} {digit}.5; ARRAY[status, 1] && ARRAY[{integer}, status];
          status <> ALL(ARRAY[1, {digit}])\
          """);

  private final Random random;

  RandomExpressions(Random random) {
    this.random = random;
  }

  String expand(String template) {
    return expand(template, random.nextInt(4));
  }

  private String expand(String template, int depth) {
    return SLOT.matcher(template)
        .replaceAll(slot -> Matcher.quoteReplacement(form(slot.group(1), depth)));
  }

  private String form(String name, int depth) {
    return switch (name) {
      case "farm" -> literal(Readings.FARMS);
      case "turbine" -> literal(Readings.TURBINES);
      case "word" -> literal(Readings.NOTES);
      case "instant" ->
          "'" + Readings.START.plusSeconds(600L * random.nextInt(Readings.DAYS * 144)) + "'";
      default -> {
        boolean nests = NESTED.containsKey(name) && depth > 0 && random.nextInt(3) > 0;
        String[] forms = (nests ? NESTED : SIMPLE).get(name).split(";", -1);
        yield expand(forms[random.nextInt(forms.length)].strip(), nests ? depth - 1 : depth);
      }
    };
  }

  private String literal(List<String> stored) {
    return random.nextInt(10) == 0
        ? "'absent'"
        : Readings.quoted(stored.get(random.nextInt(stored.size())));
  }
}
