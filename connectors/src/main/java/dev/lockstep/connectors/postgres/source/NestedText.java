package dev.lockstep.connectors.postgres.source;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Splits PostgreSQL's text format of the types that contain other values. Malformed text gives arbitrary parts. */
final class NestedText {
    private static final String QUOTED = "\"((?:[^\"\\\\]++|\\\\.|\"\")*+)\"";
    private static final Pattern ELEMENT = Pattern.compile(QUOTED + "|[^{},\"]+", Pattern.DOTALL);
    private static final Pattern FIELD = Pattern.compile("(?<=^\\(|,)(?:" + QUOTED + "|[^,)]*)", Pattern.DOTALL);
    private static final Pattern BOUND = Pattern.compile(QUOTED + "|[^()\\[\\],\"]+", Pattern.DOTALL);
    private static final Pattern ESCAPE = Pattern.compile("[\\\\\"](.)", Pattern.DOTALL);

    private NestedText() {}

    /** Returns an array's elements that are not NULL. */
    static List<String> listElements(String text) {
        List<String> elements = new ArrayList<>();
        // The array's bounds may precede its first brace.
        Matcher matcher = ELEMENT.matcher(text).region(Math.max(0, text.indexOf('{')), text.length());
        while (matcher.find()) {
            if (!matcher.group().equals("NULL")) {
                elements.add(unquoteMatch(matcher));
            }
        }
        return elements;
    }

    /** Returns the fields of a composite value, with an empty string for NULL. */
    static List<String> listFields(String text) {
        return FIELD.matcher(text).results().map(NestedText::unquoteMatch).toList();
    }

    /** Returns the finite bounds of a range or multirange. */
    static List<String> listBounds(String text) {
        if (text.length() < 2 || text.equals("empty")) {
            return List.of();
        }
        return BOUND.matcher(text.substring(1, text.length() - 1))
                .results()
                .map(NestedText::unquoteMatch)
                .toList();
    }

    private static String unquoteMatch(MatchResult match) {
        return match.group(1) == null
                ? match.group()
                : ESCAPE.matcher(match.group(1)).replaceAll("$1");
    }
}
