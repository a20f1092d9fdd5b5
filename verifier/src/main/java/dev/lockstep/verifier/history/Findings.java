package dev.lockstep.verifier.history;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** The violations of a run, and the counts of what it has checked. Thread-safe. */
public final class Findings {
    private static final int MAX_MESSAGES_PER_PROMISE = 8;
    private static final int MAX_MESSAGE_LENGTH = 1500;

    public record Violation(Promise promise, String message) {}

    private final Consumer<String> log;
    private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
    private final List<Violation> violations = new ArrayList<>();
    private final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);

    public Findings(Consumer<String> log) {
        this.log = log;
    }

    public void logMessage(String message) {
        log.accept(message);
    }

    public void incrementCount(String name) {
        addCount(name, 1);
    }

    public void addCount(String name, long count) {
        counts.computeIfAbsent(name, _ -> new LongAdder()).add(count);
    }

    public long getCount(String name) {
        LongAdder count = counts.get(name);
        return count == null ? 0 : count.sum();
    }

    public Map<String, Long> getCounts() {
        Map<String, Long> sums = new TreeMap<>();
        counts.forEach((name, count) -> sums.put(name, count.sum()));
        return sums;
    }

    public synchronized void addViolation(Promise promise, String message) {
        if (violationCounts.merge(promise, 1L, Long::sum) <= MAX_MESSAGES_PER_PROMISE) {
            String truncated = Ascii.truncate(message, MAX_MESSAGE_LENGTH, "...");
            violations.add(new Violation(promise, truncated));
            log.accept("VIOLATION of " + promise + ": " + truncated);
        }
    }

    /** Returns the first violations of each promise. */
    public synchronized List<Violation> getViolations() {
        return List.copyOf(violations);
    }

    public synchronized long getViolationCount() {
        return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }
}
