package dev.lockstep.sequencer.state;

import dev.lockstep.core.Pools;
import dev.lockstep.sequencer.WorkerState;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The coordinator's register and the output seal of each pool. A register is never removed, so its version only grows. */
final class PoolRegisters {
    /** The first versions of two pools are this far apart, so that their generations, which are versions, differ. */
    private static final long VERSION_SPACING = 1L << 26;

    record Register(WorkerState state, long sealTimestamp, byte[] seal) {}

    private final NavigableMap<String, Register> registers = new TreeMap<>();

    PoolRegisters(Map<String, Register> stored) {
        registers.put(Pools.DEFAULT, getRegister(Pools.DEFAULT));
        registers.putAll(stored);
    }

    NavigableMap<String, Register> getRegisters() {
        return Collections.unmodifiableNavigableMap(registers);
    }

    /** Returns the register of {@code pool}, or the empty one that it would start with. */
    Register getRegister(String pool) {
        Register register = registers.get(pool);
        return register != null
                ? register
                : new Register(new WorkerState(registers.size() * VERSION_SPACING, new byte[0], 0), 0, new byte[0]);
    }

    /** Returns whether {@code next} may replace the state of {@code pool}. */
    boolean isSuccessor(String pool, WorkerState next) {
        WorkerState current = getRegister(pool).state;
        return next.version() == current.version() + 1
                && next.replayFloorTimestamp() >= current.replayFloorTimestamp()
                && (registers.containsKey(pool) || registers.size() < Pools.MAX_COUNT);
    }

    void setState(String pool, WorkerState state) {
        Register register = getRegister(pool);
        registers.put(pool, new Register(state, register.sealTimestamp, register.seal));
    }

    /** Replaces the seal of {@code pool} if {@code timestamp} is later than its own. */
    boolean advanceSeal(String pool, long timestamp, byte[] seal) {
        registers.computeIfPresent(
                pool,
                (_, register) ->
                        timestamp > register.sealTimestamp ? new Register(register.state, timestamp, seal) : register);
        return true;
    }
}
