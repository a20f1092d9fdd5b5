package dev.lockstep.conformance.suites;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A seeded sample of the sqllogictest suite as maintained views. The full run, which samples every file, is
 * {@code -Dlockstep.logic.files='.*'}.
 */
class SqlLogicTest {
    private static final String FILE_PATTERN =
            System.getProperty("lockstep.logic.files", ".*/(select[1-4]|(random/\\w+|index/\\w+/10)/slt_good_0).test");
    private static final int QUERIES_PER_FILE = Integer.getInteger("lockstep.logic.queries", 34);
    private static final long SEED = Long.getLong("lockstep.logic.seed", 1);

    @Test
    void agreesWithPostgresOrRefuses() throws IOException, URISyntaxException {
        List<LogicTestRun.Outcome> outcomes;
        try (FileSystem archive = FileSystems.newFileSystem(
                        Resources.getResource("test/select1.test").toURI(), Map.of());
                Stream<Path> paths = Files.walk(archive.getPath("/test"))) {
            List<Path> files = paths.filter(path ->
                            path.toString().endsWith(".test") && path.toString().matches(FILE_PATTERN))
                    .toList();
            outcomes = files.parallelStream()
                    .map(file -> LogicTestRun.runSample(file, QUERIES_PER_FILE, SEED))
                    .toList();
        }
        int queryCount =
                outcomes.stream().mapToInt(LogicTestRun.Outcome::queryCount).sum();
        List<String> refusals = outcomes.stream()
                .flatMap(outcome -> outcome.refusals().stream())
                .sorted()
                .toList();
        List<String> failures = outcomes.stream()
                .flatMap(outcome -> outcome.failures().stream())
                .sorted(Comparator.comparingInt(String::length))
                .toList();
        refusals.forEach(refusal -> System.out.println("refused: " + refusal));
        System.out.printf(
                "files=%d, queries=%d, refusals=%d, failures=%d%n",
                outcomes.size(), queryCount, refusals.size(), failures.size());

        assertThat(failures).isEmpty();
        assertThat(queryCount).isPositive();
        assertThat(refusals).hasSizeLessThanOrEqualTo(queryCount / 100);
    }
}
