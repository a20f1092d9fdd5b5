package dev.lockstep.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.Batch;
import dev.lockstep.core.Column;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.evaluation.Evaluator;
import dev.lockstep.expression.evaluation.RowFilter;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.query.feed.FeedView;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicIndexTest {
    /** A column with the texts of its values, and constants of other types that it is compared with. */
    private record Domain(String name, DataType type, List<String> values, List<String> otherConstants) {
        Domain(String name, DataType type, String values, String... otherConstants) {
            this(name, type, List.of(values.split("\\|", -1)), List.of(otherConstants));
        }
    }

    private static final String NUMBERS = "-2|-1|0|1|2|3|50|";
    private static final String[] DECIMALS = {"1.5", "-0.005", "2.000", "1e30", "-1e30", "1::float8", "3"};
    private static final String TEXTS = "|a|a |ab|B|é|\uffee|😀|a text that is a handle|a text that is a handle too";
    private static final String TIMES = "-infinity|2026-01-01|2026-01-02|2026-01-02 12:00|infinity";
    private static final String[] OTHER_TIMES = {
        "date '2026-01-02'", "timestamp '2026-01-01 06:00'", "timestamptz '2026-01-02 12:00Z'"
    };
    private static final List<Domain> DOMAINS = List.of(
            new Domain("id", DataType.BIGINT, NUMBERS + "9223372036854775807|-9223372036854775808", DECIMALS),
            new Domain("branch", DataType.INTEGER, NUMBERS + "2147483647", DECIMALS),
            new Domain("amount", DataType.numeric(38, 2), NUMBERS + "1.49|1.5|-0.01|1e30|-2e30", DECIMALS),
            new Domain("ratio", DataType.NUMERIC, NUMBERS + "1.0|1.00|1.5|1e30|0.00", DECIMALS),
            new Domain("score", DataType.DOUBLE, NUMBERS + "-0|1.5|NaN|Infinity|-Infinity", DECIMALS),
            new Domain("factor", DataType.REAL, NUMBERS + "-0|-0.005|NaN", DECIMALS),
            new Domain("label", DataType.TEXT, TEXTS),
            new Domain("code", DataType.varchar(40), TEXTS),
            new Domain("padded", DataType.PADDED_TEXT, TEXTS),
            new Domain("due_date", DataType.DATE, TIMES, OTHER_TIMES),
            new Domain("local_time", DataType.TIMESTAMP, TIMES, OTHER_TIMES),
            new Domain("instant", DataType.TIMESTAMPTZ, TIMES, OTHER_TIMES),
            new Domain("span", DataType.INTERVAL, "0|-1 hour|1 day|24 hours|30 days|1 month|1 year"),
            new Domain("is_open", DataType.BOOLEAN, "true|false"),
            new Domain(
                    "token",
                    DataType.UUID,
                    "0".repeat(32) + "|" + "7".repeat(32) + "|" + "8".repeat(32) + "|" + "f".repeat(32)));
    private static final int NUMBER_DOMAIN_COUNT = 6;
    private static final CatalogView VIEW = createView();

    private final ValuePool pool = new ValuePool();
    private final TopicIndex index = new TopicIndex(pool);
    private final Random random = new Random(0);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void agreesWithPlainEvaluationWhileTopicsChange(long seed) {
        random.setSeed(seed);
        List<Topic> topics = new ArrayList<>();
        for (int round = 0; round < 4; round++) {
            while (topics.size() < 400) {
                Topic topic = createTopic(createFilter(chooseElement(DOMAINS), random.nextInt(4)));
                if (topic.key != null) {
                    index.addTopic(topic);
                    topics.add(topic);
                }
            }
            for (int count = 0; count < 150; count++) {
                Topic removed = topics.remove(random.nextInt(topics.size()));
                index.removeTopic(removed);
                removed.key.forEachEndpoint(pool::release);
            }
            pool.sweep();
            Batch rows = createRows();
            Map<Topic, List<Integer>> matches = findMatches(rows);
            topics.forEach(topic -> checkTopic(topic, rows, matches.getOrDefault(topic, List.of())));
        }
    }

    @Test
    void indexesListsAndRangesOfEveryType() {
        for (Domain domain : DOMAINS) {
            for (String template : List.of("%s IN ('%s', '%s')", "%s BETWEEN '%s' AND '%s'")) {
                String filter = template.formatted(domain.name, domain.values.get(0), domain.values.get(1));
                assertThat(createTopic(filter).key).as(filter).isNotNull();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id IN (K, K + 1)",
                "id = ANY (ARRAY[K, K + 1])",
                "id BETWEEN K AND K + 1",
                "id > K - 0.5 AND id < K + 1.25",
                "branch = 1 AND id BETWEEN K AND K + 1",
                "label IN ('a', 'b') AND amount > 0 AND id IN (K, K + 1) AND 1 / branch > 0",
                "(id = K AND branch = 1) OR (id = K + 1 AND amount < 0)",
                "id IN (K, K + 1, LIST)"
            })
    void examinesFewOfManyDistinctFilters(String template) {
        String list = IntStream.range(5_000, 5_100).mapToObj(Integer::toString).collect(Collectors.joining(", "));
        for (int id = 0; id < 200; id++) {
            index.addTopic(
                    createTopic(template.replace("K", Integer.toString(id)).replace("LIST", list)));
        }
        Batch rows = createRows();

        assertThat(findMatches(rows).values().stream().mapToInt(List::size).sum())
                .isBetween(1, 4 * rows.getRowCount());
    }

    private void checkTopic(Topic topic, Batch rows, List<Integer> matches) {
        assertThat(matches).doesNotHaveDuplicates();
        RowFilter filter = new RowFilter(topic.view.filter());
        RowFilter keyPredicate = new RowFilter(topic.key.createPredicate());
        for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            boolean isMatch = matches.contains(rowIndex);
            long actual = isMatch ? topic.evaluateRow(rows, rowIndex, pool) : Words.FALSE;
            long expected = filter.evaluateRow(rows, rowIndex, pool);
            assertThat(actual == Words.NULL ? Words.FALSE : actual)
                    .as(topic.view.name())
                    .isEqualTo(expected == Words.NULL ? Words.FALSE : expected);
            assertThat(keyPredicate.evaluateRow(rows, rowIndex, pool) == Words.TRUE)
                    .as(topic.view.name())
                    .isEqualTo(isMatch);
        }
    }

    private Map<Topic, List<Integer>> findMatches(Batch rows) {
        Map<Topic, List<Integer>> matches = new HashMap<>();
        index.forEachMatch(
                rows,
                (topics, rowIndex) -> topics.forEach(topic ->
                        matches.computeIfAbsent(topic, _ -> new ArrayList<>()).add(rowIndex)));
        return matches;
    }

    private Topic createTopic(String filter) {
        return index.createTopic(new FeedView(1, filter, VIEW.columns(), Binder.bindRowFilter(VIEW, filter)));
    }

    private String createFilter(Domain preferred, int depth) {
        Domain domain = random.nextInt(4) == 0 ? chooseElement(DOMAINS) : preferred;
        if (depth > 0) {
            return chooseElement(List.of(
                            "(%s AND %s)",
                            "(%s AND %s AND %s)",
                            "(%s OR %s)",
                            "(%s OR %s OR %s)",
                            "NOT (%s)",
                            "CASE WHEN %s THEN %s ELSE %s END"))
                    .formatted(
                            createFilter(domain, depth - 1), createFilter(domain, depth - 1), createFilter(domain, 0));
        }
        String operator = chooseElement(List.of("=", "<", "<=", ">", ">=", "<>"));
        return switch (random.nextInt(9)) {
            case 0, 1 -> "%s %s %s".formatted(domain.name, operator, createConstant(domain));
            case 2 -> "%s %s %s".formatted(createConstant(domain), operator, domain.name);
            case 3, 4 -> "%s BETWEEN %s AND %s".formatted(domain.name, createConstant(domain), createConstant(domain));
            case 5, 6 -> "%s IN (%s, %s)".formatted(domain.name, createConstant(domain), createConstant(domain));
            case 7 ->
                random.ints(80, -50, 60)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(
                                ", ", DOMAINS.get(random.nextInt(NUMBER_DOMAIN_COUNT)).name + " IN (", ")"));
            default -> chooseElement(List.of("6 / branch > 2", "id < branch", domain.name + " IS NULL", "is_open"));
        };
    }

    private String createConstant(Domain domain) {
        if (random.nextInt(20) == 0) {
            return "NULL";
        }
        return domain.otherConstants.isEmpty() || random.nextInt(3) > 0
                ? "'" + chooseElement(domain.values) + "'"
                : chooseElement(domain.otherConstants);
    }

    private Batch createRows() {
        Batch rows = new Batch(DOMAINS.size());
        while (rows.getRowCount() < 80) {
            int rowIndex = rows.addRow(1);
            for (int column = 0; column < DOMAINS.size(); column++) {
                Domain domain = DOMAINS.get(column);
                var text = new Expression.Literal(chooseElement(domain.values), DataType.TEXT);
                long word = Evaluator.evaluateConstant(new Expression.Cast(text, domain.type), pool);
                assertThat(Words.isError(word))
                        .as("%s as %s", text, domain.type)
                        .isFalse();
                rows.getColumn(column)[rowIndex] = random.nextInt(8) == 0 ? Words.NULL : word;
            }
        }
        return rows;
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private static CatalogView createView() {
        var select = (Statement.Select)
                Binder.bind(Catalog.EMPTY, SqlParser.parse("SELECT 1").getFirst(), List.of())
                        .statement();
        List<Column> columns = DOMAINS.stream()
                .map(domain -> new Column(domain.name, domain.type, true))
                .toList();
        return new CatalogView(1, "view", columns, true, select.plan(), List.of(), "", List.of(), Duration.ZERO);
    }
}
