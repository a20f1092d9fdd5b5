package dev.lockstep.pgwire.session;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's named objects of one kind, with a limit on their number. */
final class Registry<T> {
    private final String kindName;
    private final int maxCount;
    private final ErrorCode undefinedCode;
    private final ErrorCode duplicateCode;
    private final Consumer<T> closer;
    private final Map<String, T> objects = new HashMap<>();

    Registry(String kindName, int maxCount, ErrorCode undefinedCode, ErrorCode duplicateCode, Consumer<T> closer) {
        this.kindName = kindName;
        this.maxCount = maxCount;
        this.undefinedCode = undefinedCode;
        this.duplicateCode = duplicateCode;
        this.closer = closer;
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
        objects.put(name, factory.get());
    }

    Optional<T> findObject(String name) {
        return Optional.ofNullable(objects.get(name));
    }

    T getObject(String name) {
        return findObject(name)
                .orElseThrow(() -> LockstepException.format(undefinedCode, "%s \"%s\" does not exist", kindName, name));
    }

    void removeObject(String name) {
        Optional.ofNullable(objects.remove(name)).ifPresent(closer);
    }

    /** Removes the object with that name, which must exist, or all objects if {@code name} is null. */
    void dropObjects(@Nullable String name) {
        if (name == null) {
            removeMatching(_ -> true);
        } else {
            closer.accept(getObject(name));
            objects.remove(name);
        }
    }

    void removeMatching(Predicate<T> predicate) {
        for (Iterator<T> iterator = objects.values().iterator(); iterator.hasNext(); ) {
            T object = iterator.next();
            if (predicate.test(object)) {
                iterator.remove();
                closer.accept(object);
            }
        }
    }
}
