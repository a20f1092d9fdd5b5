package dev.lockstep.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.optimizer.Optimizer;
import dev.lockstep.plan.catalog.Catalog;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that exactly the views that depend on a row report its error. */
final class ErrorIsolationTest {
    private static final List<String> OVERFLOW = List.of(ErrorCode.NUMERIC_OUT_OF_RANGE.name());
    private static final String OWNERS = " JOIN owners o USING (owner_id)";
    private static final String OVERFLOW_CREDIT = "UPDATE cards SET credit = credit + 9999 + 9999 WHERE card_id = 1";

    private final EmbeddedBackend backend = new EmbeddedBackend(3);
    private final SqlSession session = ChangeStreamSessions.openSession(backend);

    @AfterEach
    void closeBackend() {
        backend.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT card_id FROM cards WHERE kind = '?' AND credit > 0",
                "SELECT region_id, sum(credit) FROM cards WHERE kind = '?' GROUP BY 1",
                "SELECT region_id, count(*) FROM cards WHERE kind = '?' AND credit > 0 GROUP BY 1",
                "SELECT count(*) FROM cards WHERE kind = '?' GROUP BY credit",
                "SELECT card_id FROM cards WHERE kind = '?' ORDER BY credit LIMIT 1",
                "SELECT card_id FROM cards WHERE kind = '?' AND timestamp '2000-01-01' + credit * interval '1 day' < now()",
                "SELECT tier, count(*) FROM cards" + OWNERS + " WHERE tier = '?' AND credit > 0 GROUP BY 1"
            })
    void confinesAnErrorInAColumnToOneFamilyMember(String template) {
        assertOnlyFirstMemberFails(template, OVERFLOW_CREDIT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT card_id FROM cards" + OWNERS + " WHERE kind = '?'",
                "SELECT count(*) FROM cards" + OWNERS + " WHERE kind = '?'",
                "SELECT region_id, count(*) FROM cards" + OWNERS + " WHERE kind = '?' GROUP BY 1",
                "SELECT count(*) FROM cards" + OWNERS + " WHERE kind = '?' GROUP BY tier",
                "SELECT 1 FROM cards" + OWNERS + " WHERE kind = '?' GROUP BY tier",
                "SELECT card_id FROM cards c WHERE kind = '?' AND NOT EXISTS (SELECT 1 FROM alerts WHERE owner_id = c.owner_id)",
                "SELECT tier, sum(amount) FROM charges JOIN cards USING (card_id)" + OWNERS
                        + " WHERE channel = '?' GROUP BY 1",
                "SELECT kind, sum(amount) FROM charges JOIN cards USING (card_id)" + OWNERS
                        + " WHERE channel = '?' GROUP BY 1"
            })
    void confinesAnErrorInAJoinKeyToOneFamilyMember(String template) {
        assertOnlyFirstMemberFails(
                template, "UPDATE cards SET owner_id = owner_id + 9223372036854775807 WHERE card_id = 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT card_id FROM cards" + OWNERS + " WHERE credit > 0",
                "SELECT tier, count(*) FROM cards" + OWNERS + " WHERE credit > 0 AND kind <> 'z' GROUP BY 1",
                "SELECT kind, sum(credit * score) FROM cards" + OWNERS + " WHERE credit > 0 GROUP BY 1",
                "SELECT amount FROM charges JOIN cards USING (card_id)" + OWNERS + " WHERE credit > 0",
                "SELECT amount FROM charges JOIN cards ON kind = channel" + OWNERS + " WHERE credit > 0",
                "SELECT card_id FROM cards c WHERE credit > 0 AND EXISTS (SELECT 1 FROM owners WHERE owner_id = c.owner_id)"
            })
    void raisesAFiltersErrorOnlyWhileTheJoinsKeepTheRow(String query) {
        createViews(List.of(query));
        run(OVERFLOW_CREDIT);
        assertThat(readView(session, 0)).isEqualTo(OVERFLOW);
        run("DELETE FROM owners WHERE owner_id = 1");
        assertThat(readView(session, 0)).hasSize(1).isNotEqualTo(OVERFLOW);
        run("INSERT INTO owners VALUES (1, 'a', 0, 0)");
        assertThat(readView(session, 0)).isEqualTo(OVERFLOW);
    }

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("lockstep.sharedPlanSeeds", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void optionalRulesChangeNoViewsErrors(int seed) {
        RandomGenerator random = new SplittableRandom(seed);
        List<String> queries = IntStream.range(0, 12)
                .mapToObj(_ -> SnowflakeWorkload.generateFamily(random))
                .flatMap(List::stream)
                .toList();
        createViews(queries);
        try (EmbeddedBackend reference = new EmbeddedBackend(1)) {
            Catalog catalog = backend.getCachedCatalog();
            Catalog.Builder unplanned = reference.getCachedCatalog().buildNextVersion();
            catalog.getRelations().forEach(unplanned::putRelation);
            reference.runStep(1, List.of(), Optimizer.attachPlan(unplanned.build(), Set.of()));
            SqlSession referenceSession = ChangeStreamSessions.openSession(reference);
            insertRows(referenceSession);
            for (int round = 0; round < 12; round++) {
                String script = IntStream.range(0, 15)
                                .mapToObj(_ -> SnowflakeWorkload.generateChange(random) + ";")
                                .collect(Collectors.joining())
                        + generateOverflow(random);
                run(script);
                Scripts.runScript(referenceSession, script);
                for (int index = 0; index < queries.size(); index++) {
                    assertThat(readView(session, index))
                            .as("seed=%d round=%d: %s", seed, round, queries.get(index))
                            .containsExactlyInAnyOrderElementsOf(readView(referenceSession, index));
                }
            }
        }
    }

    private static String generateOverflow(RandomGenerator random) {
        List<String> updates = List.of(
                "cards SET credit = credit * 100000 WHERE card_id",
                "cards SET owner_id = owner_id + 9223372036854775807 WHERE card_id",
                "cards SET region_id = region_id + 2147483647 WHERE card_id",
                "owners SET score = score + 2147483647 WHERE owner_id",
                "owners SET sponsor_id = sponsor_id + 9223372036854775807 WHERE owner_id",
                "charges SET card_id = card_id + 9223372036854775807 WHERE amount > 4 AND card_id");
        return "UPDATE %s = %d".formatted(updates.get(random.nextInt(updates.size())), random.nextInt(6));
    }

    private void assertOnlyFirstMemberFails(String template, String overflowOfFirstCard) {
        createViews(List.of(template.replace('?', 'a'), template.replace('?', 'b')));
        List<String> expectedFirst = readView(session, 0);
        List<String> expectedSecond = readView(session, 1);
        assertThat(expectedSecond).hasSize(1).isNotEqualTo(OVERFLOW);
        run(overflowOfFirstCard);
        assertThat(readView(session, 0)).isEqualTo(OVERFLOW);
        assertThat(readView(session, 1)).isEqualTo(expectedSecond);
        run("INSERT INTO cards VALUES (1, 1, 1, 'a', 7)");
        assertThat(readView(session, 0)).isEqualTo(expectedFirst).isNotEqualTo(OVERFLOW);
    }

    private void createViews(List<String> queries) {
        run(SnowflakeWorkload.SCHEMA + Scripts.formatViews(0, queries));
        insertRows(session);
    }

    private static void insertRows(SqlSession target) {
        Scripts.runScript(target, """
            INSERT INTO owners VALUES (1, 'a', 0, 0), (2, 'b', 0, 0);
            INSERT INTO cards VALUES (1, 1, 1, 'a', 7), (2, 2, 1, 'b', 5);
            INSERT INTO charges VALUES (1, 1, 'a'), (2, 1, 'b')""");
    }

    /** Returns the view's rows, or the name of its error. */
    private static List<String> readView(SqlSession source, int index) {
        try {
            return Scripts.runScript(source, "SELECT * FROM v" + index);
        } catch (LockstepException error) {
            return List.of(error.getCode().name());
        }
    }

    private void run(String script) {
        Scripts.runScript(session, script);
    }
}
