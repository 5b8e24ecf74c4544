package io.tallow.check.hostile;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Draws statements from the rules in {@code statements.txt}, whose head explains them. */
record Grammar(Dice dice) {
  private static final Map<String, List<String>> RULES = readRules();
  private static final Pattern SLOT =
      Pattern.compile("<([a-z]+|[~=]?\\d+)(?:\\*([~=]?\\d+)([^>]*))?>");
  private static final int DEEPEST = 5;
  private static final int LONGEST = 600_000;

  private static Map<String, List<String>> readRules() {
    try (InputStream file =
        Objects.requireNonNull(Grammar.class.getResourceAsStream("statements.txt"))) {
      Map<String, List<String>> rules = new HashMap<>();
      List<String> choices = new ArrayList<>();
      for (String line : new String(file.readAllBytes(), StandardCharsets.UTF_8).lines().toList()) {
        if (line.startsWith("  ")) {
          choices.addAll(List.of(line.strip().split(" ;; ", -1)));
        } else if (line.endsWith(":") && !line.startsWith("#")) {
          choices = new ArrayList<>();
          rules.put(line.substring(0, line.length() - 1), choices);
        }
      }
      return rules;
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  String statement() {
    var text = new StringBuilder();
    expand("statement", 0, 0, text);
    return text.toString();
  }

  private void expand(String rule, int depth, int copy, StringBuilder text) {
    List<String> choices = Objects.requireNonNull(RULES.get(rule), rule);
    String choice = depth > DEEPEST ? choices.getFirst() : dice.oneOf(choices);
    int copied = 0;
    for (Matcher slot = SLOT.matcher(choice); slot.find(); copied = slot.end()) {
      text.append(choice, copied, slot.start());
      String name = slot.group(1);
      if (name.equals("copy") || name.equals("previous")) {
        text.append(name.equals("copy") ? copy : copy - 1);
      } else if (!Character.isLetter(name.charAt(0))) {
        text.append(number(name));
      } else if (slot.group(2) == null) {
        expand(name, depth + 1, copy, text);
      } else {
        int count = number(slot.group(2));
        for (int each = 1; each <= count && text.length() < LONGEST; each++) {
          // Many copies are each kept short.
          expand(
              name,
              count > 8 ? DEEPEST : depth + 1,
              each,
              text.append(each > 1 ? slot.group(3) : ""));
        }
      }
    }
    text.append(choice, copied, choice.length());
  }

  private int number(String bound) {
    return switch (bound.charAt(0)) {
      case '~' -> dice.around(Integer.parseInt(bound.substring(1)));
      case '=' -> Integer.parseInt(bound.substring(1));
      default -> dice.upTo(Long.parseLong(bound));
    };
  }
}
