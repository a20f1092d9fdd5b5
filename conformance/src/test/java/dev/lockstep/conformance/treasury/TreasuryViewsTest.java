package dev.lockstep.conformance.treasury;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lockstep.conformance.database.ViewComparison;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.syntax.StatementSyntax.CreateView;
import dev.lockstep.testing.TreasuryTransactions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The 250 views of the treasury example, unchanged, at every timestamp. */
class TreasuryViewsTest {
    private static final Path EXAMPLE_DIRECTORY = Path.of("..", "examples", "treasury");
    private static final int STEP_COUNT = Integer.getInteger("lockstep.treasury.steps", 6);
    private static final int INVARIANT_VIEW_COUNT = 2;

    @ParameterizedTest(name = "createsViewsFirst={0}")
    @ValueSource(booleans = {true, false})
    void agreesWithPostgres(boolean createsViewsFirst) throws IOException {
        TreasuryTransactions transactions = new TreasuryTransactions();
        Map<String, String> views = readViews();
        try (ViewComparison comparison = new ViewComparison(4)) {
            comparison.execute(Files.readString(EXAMPLE_DIRECTORY.resolve("schema.sql")));
            if (createsViewsFirst) {
                comparison.createViews(views);
            }
            comparison.execute(transactions.generateLoad()
                    + transactions.generateTraffic(500, comparison.getLockstep().getTime()));
            if (!createsViewsFirst) {
                comparison.createViews(views);
            }
            comparison
                    .getPostgres()
                    .execute("ANALYZE accounts, branches, counterparties, customers, fx_rates, postings, watchlist");
            for (int step = 0; step < STEP_COUNT; step++) {
                if (step % 3 == 2) {
                    comparison.getLockstep().advanceTime(35_000);
                } else {
                    comparison.execute(transactions.generateTraffic(
                            step % 3 == 0 ? 200 : 2, comparison.getLockstep().getTime()));
                }
                comparison.compareViews("after step " + step);
            }
            assertThat(comparison.getMismatches()).isEmpty();
            assertThat(views).hasSize(250);
            assertThat(comparison.getNonemptyQueryCount()).isEqualTo(views.size() - INVARIANT_VIEW_COUNT);
        }
    }

    private static Map<String, String> readViews() throws IOException {
        Map<String, String> views = new LinkedHashMap<>();
        for (ParsedStatement statement : SqlParser.parse(Files.readString(EXAMPLE_DIRECTORY.resolve("views.sql")))) {
            CreateView view = (CreateView) statement.syntax();
            views.put(view.name(), view.queryText());
        }
        return views;
    }
}
