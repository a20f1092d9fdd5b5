package dev.lockstep.pgwire.session;

import dev.lockstep.core.AbortedException;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.query.Waiter;
import dev.lockstep.query.budget.QueryMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's named objects of one kind, with limits on their number and their memory. */
final class Registry<T extends Registry.Entry> {
    private static final int ENTRY_OVERHEAD_BYTES = 256;

    /** An object of constant size, which is closed when it is removed. */
    interface Entry {
        long sizeBytes();

        default void close() {}
    }

    private final String kindName;
    private final int maxCount;
    private final ErrorCode undefinedCode;
    private final ErrorCode duplicateCode;

    private final Map<String, T> objects = new HashMap<>();
    private final QueryMemory.Reservation reservation;

    Registry(String kindName, int maxCount, ErrorCode undefinedCode, ErrorCode duplicateCode, Waiter waiter) {
        this.kindName = kindName;
        this.maxCount = maxCount;
        this.undefinedCode = undefinedCode;
        this.duplicateCode = duplicateCode;
        this.reservation = waiter.openHeapReservation();
    }

    /** Creates an object. The one with the empty name is replaced; any other name must be unused. */
    void addObject(String name, Supplier<T> factory) {
        if (name.isEmpty()) {
            removeObject(name);
        } else if (objects.containsKey(name)) {
            throw LockstepException.format(duplicateCode, "%s \"%s\" already exists", kindName, name);
        } else if (objects.size() >= maxCount) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED,
                    "%s \"%s\" exceeds the limit of %d per session",
                    kindName,
                    name,
                    maxCount);
        }
        T object = factory.get();
        try {
            reservation.addBytes(getSizeBytes(name, object));
        } catch (AbortedException refusal) {
            object.close();
            throw refusal.getReason();
        }
        objects.put(name, object);
    }

    Optional<T> findObject(String name) {
        return Optional.ofNullable(objects.get(name));
    }

    T getObject(String name) {
        return findObject(name)
                .orElseThrow(() -> LockstepException.format(undefinedCode, "%s \"%s\" does not exist", kindName, name));
    }

    void removeObject(String name) {
        Optional.ofNullable(objects.remove(name)).ifPresent(object -> releaseObject(name, object));
    }

    /** Removes the object with that name, which must exist, or all objects if {@code name} is null. */
    void dropObjects(@Nullable String name) {
        if (name == null) {
            removeMatching(_ -> true);
        } else {
            releaseObject(name, getObject(name));
            objects.remove(name);
        }
    }

    void removeMatching(Predicate<T> predicate) {
        objects.entrySet().removeIf(entry -> {
            boolean isMatch = predicate.test(entry.getValue());
            if (isMatch) {
                releaseObject(entry.getKey(), entry.getValue());
            }
            return isMatch;
        });
    }

    private void releaseObject(String name, T object) {
        reservation.addBytes(-getSizeBytes(name, object));
        object.close();
    }

    private static long getSizeBytes(String name, Entry object) {
        return ENTRY_OVERHEAD_BYTES + 2L * name.length() + object.sizeBytes();
    }
}
