package dev.lockstep.server.local;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Sends POSIX signals, of which {@link ProcessHandle} offers only TERM and KILL. */
public final class Signals {
    private Signals() {}

    /** Sends a signal such as {@code STOP} to every process, and throws unless all received it. */
    public static void sendSignal(String signalName, Collection<String> pids) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signalName));
        command.addAll(pids);
        if (new ProcessBuilder(command).start().waitFor() != 0) {
            throw new IOException("signal %s to pids=%s failed".formatted(signalName, pids));
        }
    }
}
