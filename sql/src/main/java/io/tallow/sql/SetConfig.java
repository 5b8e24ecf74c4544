package io.tallow.sql;

import io.tallow.sql.api.Session;
import io.tallow.sql.syntax.Body;
import io.tallow.sql.syntax.SessionCommand;
import io.tallow.sql.syntax.Syntax;
import io.tallow.sql.syntax.TypeName;
import java.util.List;
import java.util.Locale;

/** PostgreSQL's {@code set_config(name, value, local)}, which is SET as a function. */
final class SetConfig {
  static final String NAME = "set_config";

  private SetConfig() {}

  static boolean isCall(Body.Item item) {
    return item.value() instanceof Syntax.Call call
        && call.name().equals(NAME)
        && call.arguments().size() == 3;
  }

  /** A call's arguments as "local,name,value". */
  static Syntax argumentsOf(Syntax.Call call) {
    var comma = new Syntax.Untyped(",");
    // A value of NULL resets the setting. It takes its comma with it.
    return Syntax.Call.of(
        "concat",
        List.of(
            new Syntax.Cast(call.argument(2), TypeName.of("bool")),
            comma,
            call.argument(0),
            Syntax.Operator.of("||", comma, call.argument(1))));
  }

  /** Returns the new value. */
  static String call(Session session, String arguments) {
    String[] parts = arguments.split(",", 3);
    String name = parts[1].toLowerCase(Locale.ROOT);
    String value = parts.length == 3 ? parts[2] : null;
    var _ =
        SessionCommands.run(
            session, new SessionCommand.Assign(name, value, parts[0].startsWith("t")));
    return session.settings().get(name);
  }
}
