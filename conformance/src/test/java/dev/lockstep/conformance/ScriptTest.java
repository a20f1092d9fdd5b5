package dev.lockstep.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import dev.lockstep.conformance.database.ViewComparison;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the scripts in {@code scripts/} against both databases. Blank lines separate steps. A query becomes a view, a
 * line {@code ADVANCE milliseconds} moves time, {@code ZONE name} sets the time zone, each line {@code REJECT query}
 * must fail alike, {@code REFUSE query} must get 0A000, and anything else is a transaction. Every view is compared after each
 * step, and is also run as an ad hoc query.
 */
class ScriptTest {
    private static final Pattern QUERY = Pattern.compile("^(SELECT|WITH|VALUES|\\()");
    private static final String ADVANCE = "ADVANCE ";
    private static final String ZONE = "ZONE ";
    private static final String REJECT = "REJECT ";
    private static final String REFUSE = "REFUSE ";

    static List<Path> listScripts() throws IOException, URISyntaxException {
        try (Stream<Path> files =
                Files.list(Path.of(Resources.getResource("scripts").toURI()))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listScripts")
    void agreesWithPostgres(Path script) throws IOException {
        try (ViewComparison comparison = new ViewComparison(3)) {
            for (String step : Splitter.on("\n\n")
                    .trimResults()
                    .omitEmptyStrings()
                    .split(Files.readString(script).replaceAll("(?m)^--.*\n", ""))) {
                if (QUERY.matcher(step).find()) {
                    Splitter.on(";\n")
                            .split(step.substring(0, step.length() - 1))
                            .forEach(comparison::createView);
                    continue;
                } else if (step.startsWith(REJECT)) {
                    step.lines().forEach(line -> comparison.compareRejection(line.substring(REJECT.length())));
                    continue;
                } else if (step.startsWith(REFUSE)) {
                    step.lines()
                            .forEach(line -> assertThat(comparison.getLockstep().query(line.substring(REFUSE.length())))
                                    .as(line)
                                    .hasFieldOrPropertyWithValue("sqlState", "0A000"));
                    continue;
                } else if (step.equals("IGNORE SCALES")) {
                    comparison.ignoreScales();
                } else if (step.startsWith(ZONE)) {
                    comparison.setTimeZone(step.substring(ZONE.length()));
                } else if (step.startsWith(ADVANCE)) {
                    comparison.getLockstep().advanceTime(Long.parseLong(step.substring(ADVANCE.length())));
                } else {
                    comparison.execute(step);
                }
                comparison.compareViews("after " + step);
                comparison.compareAdHocQueries();
            }
            assertThat(comparison.getMismatches()).isEmpty();
            assertThat(comparison.getNonemptyQueryCount()).isPositive();
        }
    }
}
