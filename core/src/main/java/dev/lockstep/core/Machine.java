package dev.lockstep.core;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** The resources that default settings divide. */
public final class Machine {
    private Machine() {}

    /** Returns the physical memory, or the limit of this process's container. */
    public static long getMemoryBytes() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    }
}
