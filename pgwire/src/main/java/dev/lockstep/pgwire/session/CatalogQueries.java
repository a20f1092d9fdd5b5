package dev.lockstep.pgwire.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.query.ParsedScript;
import dev.lockstep.query.SqlSession;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Rewrites the catalog queries of psql, pgbench and pgjdbc. The SQL engine has their relations, but not the arrays,
 * object id types and system functions that they use; {@code catalog-queries.txt} replaces those.
 */
final class CatalogQueries {
    private static final int MAX_QUERY_LENGTH = 16_384;
    private static final List<Rule> RULES = loadRules();

    private record Rule(Pattern pattern, String replacement) {}

    /** Charges each character that a pattern reads, so that backtracking can be canceled. */
    private record ChargedText(String text) implements CharSequence {
        @Override
        public char charAt(int index) {
            WorkBudget.chargeCurrent(Long.BYTES);
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    private CatalogQueries() {}

    /** Parses a text, after rewriting it if it is a SELECT that names {@code pg_catalog}. */
    static ParsedScript parseScript(String text, SqlSession session) {
        if (text.length() > MAX_QUERY_LENGTH
                || !text.regionMatches(true, 0, "select", 0, 6)
                || !text.contains("pg_catalog.")) {
            return session.parseScript(text);
        }
        session.restartStatementTimer();
        return session.parseScript(session.getWaiter().runStatement(() -> rewriteQuery(text)));
    }

    private static String rewriteQuery(String text) {
        String rewritten = text;
        for (Rule rule : RULES) {
            String input = rewritten;
            rewritten = rule.pattern()
                    .matcher(new ChargedText(input))
                    .replaceAll(match -> isInsideString(input, match.start()) ? "$0" : rule.replacement());
        }
        return rewritten;
    }

    private static boolean isInsideString(String text, int index) {
        return text.chars().limit(index).filter(character -> character == '\'').count() % 2 == 1;
    }

    private static List<Rule> loadRules() {
        try {
            List<String> lines =
                    Resources.readLines(Resources.getResource(CatalogQueries.class, "catalog-queries.txt"), UTF_8)
                            .stream()
                            .filter(line -> !line.isBlank() && !line.startsWith("#"))
                            .toList();
            return Lists.partition(lines, 2).stream()
                    .map(pair -> new Rule(
                            Pattern.compile(pair.getFirst().replace(" ", "\\s+"), Pattern.DOTALL),
                            pair.getLast().strip()))
                    .toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
