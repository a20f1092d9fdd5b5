package dev.lockstep.transport.simulation;

import static com.google.common.base.Preconditions.checkState;

import dev.lockstep.transport.Address;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated machine: an address, a disk and a wall clock, which outlive the processes that run on it. */
public final class SimulatedNode {

    private final Simulation simulation;
    private final Address address;
    private final Consumer<SimulatedEnvironment> starter;
    private final SplittableRandom random;
    private final SimulatedDisk disk;
    private @Nullable SimulatedEnvironment process;
    private long wallOffsetMillis;
    private Duration computeDelay = Duration.ofNanos(100_000);
    private Duration fixedComputeDelay = Duration.ZERO;

    SimulatedNode(
            Simulation simulation, Address address, Consumer<SimulatedEnvironment> starter, SplittableRandom random) {
        this.simulation = simulation;
        this.address = address;
        this.starter = starter;
        this.random = random;
        this.disk = new SimulatedDisk(random.split());
    }

    public Address getAddress() {
        return address;
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public boolean isRunning() {
        return process != null;
    }

    /** Starts a new process on the existing disk. */
    public void start() {
        checkState(process == null, "node=%s is already running", address);
        SimulatedEnvironment started = new SimulatedEnvironment(simulation, this, random.split());
        process = started;
        starter.accept(started);
    }

    /** Kills the process, if any. Completed writes survive, as they do in the page cache. */
    public void kill() {
        if (process != null) {
            process.terminate();
            process = null;
        }
    }

    /** Kills the process and loses or tears unsynced writes. */
    public void losePower() {
        kill();
        disk.loseUnsyncedWrites();
    }

    /** Freezes the process, if any; its timers and messages wait. */
    public void pause() {
        if (process != null) {
            process.pause();
        }
    }

    public void resume() {
        if (process != null) {
            process.resume();
        }
    }

    /** Moves the wall clock by {@code offset}, which may be negative. */
    public void jumpClock(Duration offset) {
        wallOffsetMillis += offset.toMillis();
    }

    /** Sets the mean duration of a task on a compute executor; a large value models a CPU-starved node. */
    public void setComputeDelay(Duration delay) {
        computeDelay = delay;
    }

    /** Adds {@code delay} to the random duration of each task on a compute executor, so that none finishes sooner. */
    public void setFixedComputeDelay(Duration delay) {
        fixedComputeDelay = delay;
    }

    long chooseComputeNanos(RandomGenerator random) {
        return fixedComputeDelay.toNanos() + random.nextLong(2 * computeDelay.toNanos() + 1);
    }

    long getWallMillis() {
        return wallOffsetMillis + simulation.getWallMillis();
    }

    @Nullable
    SimulatedEnvironment getProcess() {
        return process;
    }
}
