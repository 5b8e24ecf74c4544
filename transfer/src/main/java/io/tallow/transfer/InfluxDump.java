package io.tallow.transfer;

import static io.tallow.transfer.TransferException.quote;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Follows the comments by which {@code influx_inspect export} divides its line protocol. */
final class InfluxDump {
  private static final Pattern STATEMENT =
      Pattern.compile("(?i)\\s*(CREATE|ALTER) (DATABASE|RETENTION POLICY) ");
  private static final Pattern CONTEXT =
      Pattern.compile("# ?CONTEXT-(DATABASE|RETENTION-POLICY): *(.*)");

  private final Map<String, String> context = new HashMap<>();
  private boolean inDefinitions;

  /** Rows of two databases or policies would overwrite each other in one. */
  void observeComment(String comment, long line) throws TransferException {
    inDefinitions = comment.equals("# DDL") || (inDefinitions && !comment.equals("# DML"));
    Matcher named = CONTEXT.matcher(comment);
    if (named.matches()) {
      String first = context.computeIfAbsent(named.group(1), _ -> named.group(2));
      if (!first.equals(named.group(2))) {
        throw new TransferException(
            ("line %d: the rows of %s follow those of %s, some of which may have been stored;"
                    + " export one database and retention policy at a time")
                .formatted(line, quote(named.group(2)), quote(first)));
      }
    }
  }

  /** Whether the entry makes InfluxDB's own database, for which {@code --db} stands here. */
  boolean isStatement(String entry) {
    return inDefinitions && STATEMENT.matcher(entry).lookingAt();
  }
}
