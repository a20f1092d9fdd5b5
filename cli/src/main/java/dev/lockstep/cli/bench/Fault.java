package dev.lockstep.cli.bench;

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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * A fault of one node of a local cluster during a measurement. After {@code length} the node is resumed or restarted.
 *
 * @param target a node's id, or {@code leader} for the sequencer leader
 */
record Fault(Kind kind, String target, Duration offset, Duration length) {
    private static final Duration SLOW_PAUSE = Duration.ofMillis(90);
    private static final Duration SLOW_RUN = Duration.ofMillis(10);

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
    void schedule(LocalCluster cluster) {
        Thread.ofPlatform().daemon().name("fault").start(() -> {
            try {
                Thread.sleep(offset);
                inject(cluster);
            } catch (IOException | InterruptedException | RuntimeException failure) {
                System.err.println("lockstep: could not inject " + this + ": " + failure);
                System.exit(1);
            }
        });
    }

    private void inject(LocalCluster cluster) throws IOException, InterruptedException {
        Map<String, @Nullable Object> node = StatusReport.fetchLocalStatus(cluster).getNodes().stream()
                .filter(fields -> target.equals("leader")
                        ? Boolean.TRUE.equals(fields.get("is_leader"))
                        : target.equals(fields.get("id")))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("the cluster has no node " + target));
        String pid = String.valueOf(node.get("pid"));
        System.err.printf(
                "fault: %s %s for %d s%n", kind.name().toLowerCase(Locale.ROOT), node.get("id"), length.toSeconds());
        if (kind == Kind.KILL) {
            sendSignal("KILL", pid);
            Thread.sleep(length);
            new LocalClusterOptions().startCluster(cluster);
            return;
        }
        for (Instant end = Instant.now().plus(length); Instant.now().isBefore(end); Thread.sleep(SLOW_RUN)) {
            sendSignal("STOP", pid);
            Thread.sleep(kind == Kind.SLOW ? SLOW_PAUSE : length);
            sendSignal("CONT", pid);
        }
    }

    private static void sendSignal(String signalName, String pid) throws IOException, InterruptedException {
        if (new ProcessBuilder("sh", "-c", "kill -s \"$0\" \"$1\"", signalName, pid)
                        .start()
                        .waitFor()
                != 0) {
            throw new IOException("signal %s to pid=%s failed".formatted(signalName, pid));
        }
    }
}
