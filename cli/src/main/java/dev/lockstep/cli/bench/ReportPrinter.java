package dev.lockstep.cli.bench;

import dev.lockstep.cli.options.JsonPrinter;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Prints the result of a benchmark. */
final class ReportPrinter {
    private ReportPrinter() {}

    /** Returns the exit status, which is 0 only without failures. */
    static int printReport(Map<String, ?> figures, List<String> failures, boolean isJson) throws IOException {
        failures.forEach(failure -> System.err.println("FAILED: " + failure));
        if (isJson) {
            Map<String, Object> fields = new LinkedHashMap<>(figures);
            fields.put("failures", failures);
            JsonPrinter.printJson(fields);
        } else {
            figures.forEach((name, value) -> System.out.printf("%-38s %s%n", name, value));
            System.out.println(failures.isEmpty() ? "Every check held." : "Some checks failed.");
        }
        return failures.isEmpty() ? 0 : 1;
    }
}
