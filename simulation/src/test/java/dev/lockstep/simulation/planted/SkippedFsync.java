package dev.lockstep.simulation.planted;

import com.google.common.reflect.Reflection;
import dev.lockstep.simulation.cluster.ForwardingEnvironment;
import dev.lockstep.transport.Disk;
import dev.lockstep.transport.Environment;
import java.util.concurrent.CompletableFuture;

/** Reports every fsync as complete without performing it. */
final class SkippedFsync extends ForwardingEnvironment {
    private final Disk disk;

    SkippedFsync(Environment environment) {
        super(environment);
        Disk real = environment.getDisk();
        disk = Reflection.newProxy(
                Disk.class,
                (_, method, arguments) -> method.getName().equals("sync")
                        ? CompletableFuture.runAsync(() -> {}, environment.getScheduler())
                        : method.invoke(real, arguments));
    }

    @Override
    public Disk getDisk() {
        return disk;
    }
}
