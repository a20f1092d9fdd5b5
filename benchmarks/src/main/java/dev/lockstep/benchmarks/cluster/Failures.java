package dev.lockstep.benchmarks.cluster;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;

/** Collects the first wrong answers and fatal errors of a run. Thread-safe. */
final class Failures {
    private static final int MAX_MESSAGE_COUNT = 20;

    private final List<String> messages = new ArrayList<>();

    @FormatMethod
    synchronized void addFailure(String format, Object... arguments) {
        if (messages.size() < MAX_MESSAGE_COUNT) {
            messages.add(String.format(format, arguments));
        }
    }

    synchronized List<String> getMessages() {
        return List.copyOf(messages);
    }
}
