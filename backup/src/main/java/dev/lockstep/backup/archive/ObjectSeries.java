package dev.lockstep.backup.archive;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.transport.rpc.StoredCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * Immutable, deflated objects with consecutive numbers. The series' head repeats a recent number, so that the last object is found without a
 * long listing, and its loss is noticed.
 */
public final class ObjectSeries<T> {
    private static final int DIGIT_COUNT = 12;
    static final long NUMBER_LIMIT = 999_999_999_999L;

    private final ChecksummedStore store;
    private final String directory;
    private final StoredCodec<T> codec;

    ObjectSeries(ChecksummedStore store, String directory, Class<T> type) {
        this.store = store;
        this.directory = directory;
        this.codec = StoredCodec.of(type);
    }

    static String formatNumber(long number) {
        return Strings.padStart(Long.toString(number), DIGIT_COUNT, '0');
    }

    public String formatName(long number) {
        return directory + "/" + formatNumber(number);
    }

    public T readObject(long number) {
        return decodeObject(store.readObject(formatName(number)));
    }

    /** Returns nothing if the object is missing or corrupt. */
    public Optional<T> findIntactObject(long number) {
        try {
            return findObject(number);
        } catch (LockstepException failure) {
            if (failure.getCode() != ErrorCode.DATA_CORRUPTED) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    public Optional<T> findObject(long number) {
        return store.findObject(formatName(number)).map(this::decodeObject);
    }

    /** Returns a recent number, or -1. */
    public long findHeadNumber() {
        return store.findObject(getHeadName()).map(ByteReader::readVarint).orElse(-1L);
    }

    /** Returns false if {@code number} exists. */
    public boolean createObject(long number, T value) {
        boolean isCreated = store.createObject(
                formatName(number), List.of(filterBytes(codec.encode(value), DeflaterInputStream::new)));
        if (isCreated) {
            store.replaceObject(
                    getHeadName(), List.of(new ByteWriter().writeVarint(number).toByteArray()));
        }
        return isCreated;
    }

    void deleteAllObjects() {
        store.deleteObject(getHeadName());
        listNumbers().forEach(number -> store.deleteObject(formatName(number)));
    }

    /** Returns -1 if the series is empty. */
    public long findLastNumber() {
        long headNumber = findHeadNumber();
        List<Long> numbers = listNumbers(headNumber, NUMBER_LIMIT);
        if (numbers.isEmpty() && headNumber >= 0) {
            throw store.createDamageError(
                    formatName(headNumber), "is missing, although %s names it".formatted(getHeadName()));
        }
        return numbers.isEmpty() ? -1 : numbers.getLast();
    }

    public Optional<T> findLastObject() {
        return Optional.of(findLastNumber()).filter(number -> number >= 0).map(this::readObject);
    }

    /** Returns the number from which all objects up to the last one exist. The series must not be empty. */
    public long findConsecutiveStartNumber() {
        List<Long> numbers = listNumbers();
        int index = numbers.size() - 1;
        while (index > 0 && numbers.get(index - 1) == numbers.get(index) - 1) {
            index--;
        }
        return numbers.get(index);
    }

    /** Returns the numbers of all objects, in ascending order. */
    public List<Long> listNumbers() {
        return listNumbers(0, NUMBER_LIMIT);
    }

    /** Throws an error that names the first missing object of an inclusive range. */
    public void checkPresence(long firstNumber, long lastNumber) {
        Set<Long> numbers = Set.copyOf(listNumbers(firstNumber, lastNumber + 1));
        LongStream.rangeClosed(firstNumber, lastNumber)
                .filter(number -> !numbers.contains(number))
                .forEach(this::readObject);
    }

    List<Long> listNumbers(long firstNumber, long endNumber) {
        return store
                .listFileNames(
                        directory, firstNumber <= 0 ? "" : formatNumber(firstNumber - 1), formatNumber(endNumber))
                .stream()
                .filter(fileName -> fileName.length() == DIGIT_COUNT)
                .map(Longs::tryParse)
                .filter(Objects::nonNull)
                .toList();
    }

    private T decodeObject(ByteReader payload) {
        return codec.decode(filterBytes(payload.readRaw(payload.getRemaining()), InflaterInputStream::new));
    }

    private static byte[] filterBytes(byte[] input, UnaryOperator<InputStream> filter) {
        try (InputStream stream = filter.apply(new ByteArrayInputStream(input))) {
            return stream.readAllBytes();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private String getHeadName() {
        return "head/" + directory;
    }
}
