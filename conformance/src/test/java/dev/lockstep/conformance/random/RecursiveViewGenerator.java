package dev.lockstep.conformance.random;

import java.util.List;

/**
 * Generates recursive queries over {@link RecursiveWorkload} that always end. The table {@code r} has the columns {@code origin} and
 * {@code id} and one more, {@code extra}. Every query has the integer columns {@code c0} and {@code c1}.
 */
final class RecursiveViewGenerator {
    /** The third column. If it {@code isFinite}, it has few values, and UNION ends even on a cycle. */
    private record Extra(String seed, String step, boolean isFinite, String bound) {}

    private static final List<Extra> EXTRAS = List.of(
            new Extra("0", "0", true, ""),
            new Extra("0", "e.cost", true, ""),
            new Extra("1", "(r.extra + e.cost) % 3", true, ""),
            new Extra("1.0", "r.extra * 1.0", true, ""),
            new Extra("0::float8", "-r.extra", true, ""),
            new Extra(
                    "0",
                    "(SELECT count(*)::integer FROM edges x WHERE x.source = e.target AND x.cost > r.extra)",
                    true,
                    ""),
            new Extra("0", "r.extra + 1", false, "r.extra < 3"),
            new Extra("0::bigint", "r.extra + e.cost", false, "r.extra + e.cost < 6"),
            new Extra("1::numeric", "r.extra * e.cost * 0.25", false, "r.extra > 0.3"),
            new Extra(
                    "'/'::text",
                    "r.extra || e.target || '/'",
                    false,
                    "strpos(r.extra, '/' || e.target || '/') = 0 AND length(r.extra) < 11"));

    private final Choices choices;
    private final List<String> viewNames;

    RecursiveViewGenerator(Choices choices, List<String> viewNames) {
        this.choices = choices;
        this.viewNames = viewNames;
    }

    String generateQuery() {
        return switch (choices.pickNumber(0, 9)) {
            case 0 ->
                "SELECT o.id AS c0, (%s SELECT count(*)::integer FROM r) AS c1 FROM nodes o"
                        .formatted(generateWith(true));
            case 1 ->
                "SELECT o.id AS c0, l.id AS c1, l.extra FROM nodes o %s JOIN LATERAL (%s TABLE r) l ON true"
                        .formatted(choices.pickText("INNER", "LEFT"), generateWith(true));
            case 2 ->
                "SELECT id AS c0, kind AS c1 FROM nodes o WHERE %s EXISTS (%s SELECT FROM r WHERE id = %s)"
                        .formatted(choices.pickText("", "NOT"), generateWith(true), pickNode());
            default -> generateWith(false) + " " + generateBody();
        };
    }

    private String generateBody() {
        return choices.pickText(
                "SELECT origin AS c0, id AS c1, extra FROM r",
                "SELECT origin AS c0, id AS c1, extra FROM r",
                "SELECT origin AS c0, id AS c1 FROM r WHERE origin = " + pickNode(),
                "SELECT origin AS c0, id AS c1, min(extra), count(*) FROM r GROUP BY 1, 2",
                "SELECT origin AS c0, kind AS c1, sum(amount) FROM r JOIN nodes USING (id) GROUP BY 1, 2",
                "SELECT id AS c0, kind AS c1 FROM nodes WHERE NOT EXISTS (SELECT FROM r WHERE r.id = nodes.id AND origin <> r.id)",
                "SELECT a.origin AS c0, a.id AS c1 FROM r a WHERE (a.id, a.origin) IN (SELECT origin, id FROM r)",
                "SELECT origin AS c0, id AS c1 FROM r ORDER BY 2 DESC, 1 LIMIT 5");
    }

    /** @param isCorrelated whether the query may read the row {@code o} of {@code nodes} */
    private String generateWith(boolean isCorrelated) {
        Extra extra = choices.pickElement(EXTRAS);
        boolean isAll = choices.isChosen(40);
        boolean isAcyclic = (isAll && extra.isFinite()) || choices.isChosen(25);
        String edges = isAcyclic ? generateAcyclicEdges() : generateEdges();
        String conditions = String.join(" AND ", choices.generateList(0, 2, () -> generateCondition(isCorrelated)));
        String term = generateTerm(
                extra,
                edges,
                (conditions.isEmpty() ? "true" : conditions)
                        + (extra.isFinite() || isAcyclic ? "" : " AND " + extra.bound()),
                !isAll && extra.isFinite());
        return "WITH RECURSIVE r (origin, id, extra) AS (%s UNION%s %s)"
                .formatted(generateSeed(isCorrelated).formatted(extra.seed()), isAll ? " ALL" : "", term);
    }

    private String generateSeed(boolean isCorrelated) {
        if (isCorrelated && choices.isChosen(80)) {
            return choices.pickText(
                    "SELECT o.id, o.id, %s", "SELECT o.kind, target, %s FROM edges WHERE source = o.parent_id");
        }
        return choices.pickText(
                "SELECT id, id, %s FROM nodes",
                "SELECT id, id, %s FROM nodes WHERE parent_id IS NULL",
                "SELECT kind, id, %s FROM nodes WHERE kind = " + choices.pickConstant(List.of("1", "2", "3")),
                "SELECT source, target, %s FROM edges",
                "SELECT source, min(target), %s FROM edges GROUP BY source",
                "VALUES (0, " + pickNode() + ", %s)");
    }

    private String generateAcyclicEdges() {
        return choices.pickText(
                "(SELECT parent_id AS source, id AS target, kind AS cost FROM nodes)",
                "(SELECT id AS source, parent_id AS target, kind AS cost FROM nodes)",
                "(SELECT * FROM edges WHERE source < target)");
    }

    private String generateEdges() {
        if (!viewNames.isEmpty() && choices.isChosen(10)) {
            return "(SELECT c0 AS source, min(c1) AS target, 1 AS cost FROM %s GROUP BY 1)"
                    .formatted(choices.pickElement(viewNames));
        }
        return choices.pickText(
                "edges",
                "edges",
                "edges",
                "(SELECT * FROM edges WHERE expiry > now())",
                "(SELECT source, target, min(cost) AS cost FROM edges GROUP BY 1, 2)",
                "(SELECT source, target, cost FROM edges UNION ALL SELECT id, parent_id, kind FROM nodes)",
                "(WITH RECURSIVE up (source, target, cost) AS (SELECT id, parent_id, kind FROM nodes"
                        + " UNION SELECT source, parent_id, cost FROM up JOIN nodes ON id = target) TABLE up)");
    }

    private String generateCondition(boolean isCorrelated) {
        if (isCorrelated && choices.isChosen(40)) {
            return choices.pickText("e.target <> o.id", "e.cost <= o.kind", "e.target IS DISTINCT FROM o.parent_id");
        }
        return choices.pickText(
                "e.cost < 3",
                "e.target <> r.origin",
                "e.target <> " + pickNode(),
                "e.target IN (SELECT id FROM nodes)",
                "r.id NOT IN (SELECT id FROM nodes WHERE kind = 3 AND amount > 5)",
                "NOT EXISTS (SELECT FROM edges x WHERE x.source = e.target AND x.target = r.id)",
                "(e.cost = 1 OR EXISTS (SELECT FROM nodes n WHERE n.id = r.id AND n.kind >= e.cost))",
                "e.cost >= (SELECT min(cost) FROM edges x WHERE x.source = r.id)",
                "e.cost <= (SELECT avg(kind) FROM nodes)",
                "e.target IS DISTINCT FROM (SELECT target FROM edges x WHERE x.cost < r.id AND x.source > r.origin ORDER BY 1 LIMIT 1)",
                "now() < timestamptz '2024-06-01 12:00:00Z' + (r.id + e.cost) * interval '20 seconds'");
    }

    /** @param allowsConstantRows whether the recursion still ends if each iteration derives the same rows */
    private String generateTerm(Extra extra, String edges, String condition, boolean allowsConstantRows) {
        String outputs = "r.origin, e.target, " + extra.step();
        String plain = "SELECT %s FROM r JOIN %s e ON e.source = r.id WHERE %s".formatted(outputs, edges, condition);
        return switch (choices.pickNumber(0, 15)) {
            case 0 -> "SELECT %s FROM %s e, r WHERE e.source = r.id AND %s".formatted(outputs, edges, condition);
            case 1 ->
                "SELECT %s FROM r LEFT JOIN %s e ON e.source = r.id WHERE r.id IS NOT NULL AND %s"
                        .formatted(outputs, edges, condition);
            case 2 ->
                "SELECT %s FROM r JOIN %s e ON e.source = r.id JOIN nodes n ON n.id = e.target WHERE %s"
                        .formatted(outputs, edges, condition);
            case 3 ->
                "SELECT %s FROM r, LATERAL (SELECT * FROM %s x WHERE x.source = r.id ORDER BY target, cost LIMIT 2) e WHERE %s"
                        .formatted(outputs, edges, condition);
            case 4 -> plain.replaceFirst("SELECT", "SELECT DISTINCT");
            case 5 -> "(%s ORDER BY 2, 1, 3 LIMIT 4)".formatted(plain);
            case 6 -> "SELECT a, b, min(c) FROM (%s) s (a, b, c) GROUP BY a, b".formatted(plain);
            case 7 ->
                "SELECT a, b, c FROM (SELECT *, rank() OVER (PARTITION BY a ORDER BY b) AS position FROM (%s) s (a, b, c)) t WHERE position < 3"
                        .formatted(plain);
            case 8 -> "(%s EXCEPT SELECT source, target, %s FROM edges)".formatted(plain, extra.seed());
            case 9 ->
                "(WITH w AS (%s) SELECT * FROM w UNION ALL SELECT * FROM w WHERE origin = target)".formatted(plain);
            case 10 ->
                allowsConstantRows
                        ? "(%s UNION ALL SELECT 0, id, %s FROM nodes WHERE kind = 1)".formatted(plain, extra.seed())
                        : plain;
            default -> plain;
        };
    }

    private String pickNode() {
        return choices.pickConstant(List.of("1", "2", "3", "5", "8"));
    }
}
