package io.tallow.sql.parse;

import io.tallow.sql.syntax.Errors;
import io.tallow.sql.syntax.SessionCommand;
import java.util.Set;

/** DECLARE, FETCH, MOVE and CLOSE. */
final class CursorParser {
  private static final Set<String> OTHER_DIRECTIONS =
      Keywords.words("prior first last absolute relative backward");

  private final Tokens tokens;

  CursorParser(Tokens tokens) {
    this.tokens = tokens;
  }

  SessionCommand parse() {
    Token first = tokens.take();
    return switch (first.text()) {
      case "declare" -> declare();
      case "close" -> new SessionCommand.Close(tokens.accept("all") ? null : tokens.name().text());
      default -> {
        long count = tokens.remaining() > 1 ? count() : 1;
        var _ = tokens.accept("from") || tokens.accept("in");
        yield new SessionCommand.Fetch(tokens.name().text(), count, first.is("move"));
      }
    };
  }

  private SessionCommand declare() {
    String name = tokens.name().text();
    var _ = tokens.accept("asensitive");
    var _ = tokens.accept("no", "scroll");
    if (tokens.peek(0).isWordIn(Keywords.words("binary scroll insensitive"))) {
      throw Errors.unsupported("a cursor that is " + tokens.peek(0).inCapitals());
    }
    tokens.expect("cursor");
    boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
    tokens.expect("for");
    return new SessionCommand.Declare(name, Parser.query(tokens), withHold);
  }

  private long count() {
    if (tokens.accept("next")) {
      return 1;
    }
    tokens.accept("forward");
    if (tokens.accept("all")) {
      return Long.MAX_VALUE;
    }
    Token next = tokens.peek(0);
    if (next.isWordIn(OTHER_DIRECTIONS) || next.is("-") || next.text().matches("0+")) {
      throw Errors.unsupported("moving a cursor other than forward");
    }
    if (next.kind() != Token.Kind.NUMBER) {
      return 1;
    }
    if (!next.text().matches("\\d{1,18}")) {
      throw next.unexpected();
    }
    return Long.parseLong(tokens.take().text());
  }
}
