package dev.lockstep.storage.cache;

import dev.lockstep.storage.ObjectLocator;
import java.util.function.Predicate;

/**
 * The {@code length} bytes at {@code offset} of an object.
 *
 * @param validator tells the right bytes from any others, on any thread
 */
public record ObjectRange(ObjectLocator object, int offset, int length, Predicate<byte[]> validator) {
    @Override
    public String toString() {
        return "offset=%d, length=%d of blobs=%s".formatted(offset, length, object.blobs());
    }
}
