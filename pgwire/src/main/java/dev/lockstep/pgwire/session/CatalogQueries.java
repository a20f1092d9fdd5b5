package dev.lockstep.pgwire.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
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

    private CatalogQueries() {}

    /** Returns any text but a SELECT that names {@code pg_catalog} unchanged. */
    static String rewriteQuery(String text) {
        if (text.length() > MAX_QUERY_LENGTH
                || !text.regionMatches(true, 0, "select", 0, 6)
                || !text.contains("pg_catalog.")) {
            return text;
        }
        String rewritten = text;
        for (Rule rule : RULES) {
            String input = rewritten;
            rewritten = rule.pattern()
                    .matcher(input)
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
