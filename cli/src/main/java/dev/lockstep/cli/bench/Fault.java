package dev.lockstep.cli.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.lockstep.server.local.Signals.sendSignal;

import dev.lockstep.cli.options.DurationConverter;
import dev.lockstep.cli.options.LocalClusterOptions;
import dev.lockstep.server.StatusReport;
import dev.lockstep.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * A fault of nodes of a local cluster during a measurement. After {@code length} they are resumed or restarted.
 *
 * @param target a node's id, {@code leader} for the sequencer leader, or {@code all}
 */
record Fault(Kind kind, String target, Duration offset, Duration length) {
    private static final Duration SLOW_PAUSE = Duration.ofMillis(90);
    private static final Duration SLOW_RUN = Duration.ofMillis(10);
    private static final Duration STATUS_INTERVAL = Duration.ofMillis(500);

    enum Kind {
        PAUSE,
        /** The node runs for a tenth of the time. */
        SLOW,
        KILL
    }

    /** Parses {@code KIND:NODE@OFFSET+LENGTH}. */
    static final class Converter implements ITypeConverter<Fault> {
        private static final Pattern SYNTAX = Pattern.compile("(pause|slow|kill):([\\w-]+)@(\\w+)\\+(\\w+)");

        @Override
        public Fault convert(String text) {
            Matcher matcher = SYNTAX.matcher(text);
            if (!matcher.matches()) {
                throw new TypeConversionException("'%s' is not a fault such as pause:worker-0@30s+10s".formatted(text));
            }
            DurationConverter durations = new DurationConverter();
            return new Fault(
                    Kind.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
                    matcher.group(2),
                    durations.convert(matcher.group(3)),
                    durations.convert(matcher.group(4)));
        }
    }

    /** Injects the fault after its offset. A fault that cannot be injected ends the process, since the run is void. */
    void schedule(LocalCluster cluster, RecoveryTimer timer) {
        Thread.ofPlatform().daemon().name("fault").start(() -> {
            try {
                Thread.sleep(offset);
                inject(cluster, timer);
            } catch (IOException | InterruptedException | RuntimeException failure) {
                System.err.println("lockstep: could not inject " + this + ": " + failure);
                System.exit(1);
            }
        });
    }

    private void inject(LocalCluster cluster, RecoveryTimer timer) throws IOException, InterruptedException {
        Map<String, String> pidsById = StatusReport.fetchLocalStatus(cluster).getNodes().stream()
                .filter(this::isTarget)
                .collect(Collectors.toMap(
                        node -> String.valueOf(node.get("id")), node -> String.valueOf(node.get("pid"))));
        checkArgument(!pidsById.isEmpty(), "the cluster has no node %s", target);
        System.err.printf("fault: %s %s for %d s%n", kind.name().toLowerCase(Locale.ROOT), target, length.toSeconds());
        if (kind == Kind.KILL) {
            cluster.killNodes(cluster.getNodes().stream()
                    .filter(node -> pidsById.containsKey(node.id()))
                    .toList());
            Thread.sleep(length);
            restartNodes(cluster, timer);
            return;
        }
        for (Instant end = Instant.now().plus(length); Instant.now().isBefore(end); Thread.sleep(SLOW_RUN)) {
            sendSignal("STOP", pidsById.values());
            Thread.sleep(kind == Kind.SLOW ? SLOW_PAUSE : length);
            sendSignal("CONT", pidsById.values());
        }
    }

    private boolean isTarget(Map<String, @Nullable Object> node) {
        return switch (target) {
            case "all" -> true;
            case "leader" -> Boolean.TRUE.equals(node.get("is_leader"));
            default -> target.equals(node.get("id"));
        };
    }

    private static void restartNodes(LocalCluster cluster, RecoveryTimer timer)
            throws IOException, InterruptedException {
        timer.recordRestart();
        new LocalClusterOptions().startCluster(cluster);
        do {
            Thread.sleep(STATUS_INTERVAL);
        } while (!StatusReport.fetchLocalStatus(cluster).getNodes().stream()
                .filter(node -> "worker".equals(node.get("role")))
                .allMatch(node -> "serving".equals(node.get("health")) || "spare".equals(node.get("health"))));
        timer.recordWorkersServing();
    }
}
