package dev.lockstep.transport.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Primitives;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/** Derives a {@link FieldCodec} from a Java type. Numbers are big-endian, and lengths are 4-byte prefixes. */
final class FieldCodecs {
    private record FunctionCodec<T>(
            ToLongFunction<T> sizer, BiConsumer<ByteBuffer, T> writer, Function<ByteBuffer, T> reader)
            implements FieldCodec {
        @Override
        @SuppressWarnings("unchecked")
        public long getSizeBytes(Object value) {
            return sizer.applyAsLong((T) value);
        }

        @Override
        @SuppressWarnings("unchecked")
        public void write(ByteBuffer buffer, Object value) {
            writer.accept(buffer, (T) value);
        }

        @Override
        public Object read(ByteBuffer buffer) {
            return reader.apply(buffer);
        }
    }

    private static final Map<Class<?>, FieldCodec> SIMPLE_CODECS = Map.of(
            Boolean.class,
            new FunctionCodec<Boolean>(_ -> 1, (out, value) -> out.put((byte) (value ? 1 : 0)), in -> in.get() != 0),
            Integer.class,
            new FunctionCodec<Integer>(_ -> Integer.BYTES, ByteBuffer::putInt, ByteBuffer::getInt),
            Long.class,
            new FunctionCodec<Long>(_ -> Long.BYTES, ByteBuffer::putLong, ByteBuffer::getLong),
            Double.class,
            new FunctionCodec<Double>(_ -> Double.BYTES, ByteBuffer::putDouble, ByteBuffer::getDouble),
            byte[].class,
            new FunctionCodec<byte[]>(value -> 4L + value.length, FieldCodecs::writeBytes, FieldCodecs::readBytes),
            ByteBuffer.class,
            new FunctionCodec<ByteBuffer>(
                    value -> 4L + value.remaining(),
                    (out, value) -> out.putInt(value.remaining()).put(value.duplicate()),
                    FieldCodecs::readSlice),
            int[].class,
            new FunctionCodec<int[]>(value -> 4L + 4L * value.length, FieldCodecs::writeInts, FieldCodecs::readInts),
            long[].class,
            new FunctionCodec<long[]>(value -> 4L + 8L * value.length, FieldCodecs::writeLongs, FieldCodecs::readLongs),
            String.class,
            new FunctionCodec<String>(
                    value -> 4L + value.getBytes(UTF_8).length,
                    (out, value) -> writeBytes(out, value.getBytes(UTF_8)),
                    in -> new String(readBytes(in), UTF_8)));

    static final FieldCodecs ALL_MEMBERS = new FieldCodecs(true);

    /** Leaves out the members that have a {@link Tag}, which release 0.1.0 did not store. */
    static final FieldCodecs UNTAGGED_MEMBERS = new FieldCodecs(false);

    private final boolean includesTaggedMembers;
    private final ClassValue<FieldCodec> recordCodecs = new ClassValue<>() {
        @Override
        protected FieldCodec computeValue(Class<?> type) {
            return RecordCodecGenerator.generateCodec(type, FieldCodecs.this);
        }
    };

    private FieldCodecs(boolean includesTaggedMembers) {
        this.includesTaggedMembers = includesTaggedMembers;
    }

    boolean includesMember(AnnotatedElement member) {
        return includesTaggedMembers || !member.isAnnotationPresent(Tag.class);
    }

    /** Returns the permitted subtypes in name order. */
    static List<Class<?>> listSubtypes(Class<?> sealedType) {
        return Arrays.<Class<?>>stream(sealedType.getPermittedSubclasses())
                .sorted(Comparator.comparing(Class::getName))
                .toList();
    }

    FieldCodec forType(Type type) {
        return switch (type) {
            case Class<?> enumeration when enumeration.isEnum() -> forEnum(enumeration.getEnumConstants());
            case Class<?> record when record.isRecord() -> recordCodecs.get(record);
            case Class<?> simple
            when SIMPLE_CODECS.containsKey(Primitives.wrap(simple)) ->
                requireNonNull(SIMPLE_CODECS.get(Primitives.wrap(simple)));
            case Class<?> sealed when sealed.isSealed() -> forSealedType(sealed);
            case ParameterizedType list
            when list.getRawType().equals(List.class) ->
                forCollection(forType(list.getActualTypeArguments()[0]), ArrayList::new);
            case ParameterizedType set
            when set.getRawType().equals(Set.class) ->
                forCollection(forType(set.getActualTypeArguments()[0]), LinkedHashSet::new);
            case ParameterizedType map
            when map.getRawType().equals(Map.class) ->
                forMap(forType(map.getActualTypeArguments()[0]), forType(map.getActualTypeArguments()[1]));
            default -> throw new IllegalArgumentException("type=%s has no codec".formatted(type.getTypeName()));
        };
    }

    private static FieldCodec forEnum(Object[] constants) {
        List<Object> ordered = List.of(constants);
        return new FunctionCodec<Object>(
                _ -> Short.BYTES,
                (out, value) -> out.putShort((short) ordered.indexOf(value)),
                in -> ordered.get(in.getShort()));
    }

    /** The tag is the index of the subtype in name order. */
    private FieldCodec forSealedType(Class<?> type) {
        List<Class<?>> subtypes =
                listSubtypes(type).stream().filter(this::includesMember).toList();
        List<FieldCodec> codecs = subtypes.stream().map(this::forType).toList();
        return new FunctionCodec<Object>(
                value -> 1 + codecs.get(findSubtype(subtypes, value)).getSizeBytes(value),
                (out, value) -> {
                    int tag = findSubtype(subtypes, value);
                    codecs.get(tag).write(out.put((byte) tag), value);
                },
                in -> requireNonNull(codecs.get(in.get()).read(in)));
    }

    static int findSubtype(List<Class<?>> subtypes, Object value) {
        int tag = 0;
        while (!subtypes.get(tag).isInstance(value)) {
            tag++;
        }
        return tag;
    }

    private static FieldCodec forCollection(FieldCodec element, Supplier<Collection<Object>> factory) {
        return new FunctionCodec<Collection<Object>>(
                values -> getCollectionBytes(element, values),
                (out, values) -> {
                    out.putInt(values.size());
                    values.forEach(value -> element.write(out, value));
                },
                in -> {
                    Collection<Object> values = factory.get();
                    for (int count = readLength(in, 1); count > 0; count--) {
                        values.add(requireNonNull(element.read(in)));
                    }
                    return values;
                });
    }

    private static FieldCodec forMap(FieldCodec key, FieldCodec value) {
        return new FunctionCodec<Map<Object, Object>>(
                map -> getCollectionBytes(key, map.keySet()) + getCollectionBytes(value, map.values()) - 4,
                (out, map) -> {
                    out.putInt(map.size());
                    map.forEach((entryKey, entryValue) -> {
                        key.write(out, entryKey);
                        value.write(out, entryValue);
                    });
                },
                in -> {
                    Map<Object, Object> map = new LinkedHashMap<>();
                    for (int count = readLength(in, 1); count > 0; count--) {
                        map.put(requireNonNull(key.read(in)), requireNonNull(value.read(in)));
                    }
                    return map;
                });
    }

    private static long getCollectionBytes(FieldCodec element, Collection<Object> values) {
        long sizeBytes = 4;
        for (Object value : values) {
            sizeBytes += element.getSizeBytes(value);
        }
        return sizeBytes;
    }

    /** Rejects a length that the rest of the input cannot hold, before anything is allocated for it. */
    private static int readLength(ByteBuffer in, int elementBytes) {
        int length = in.getInt();
        if (length < 0 || length > in.remaining() / elementBytes) {
            throw new IllegalArgumentException("length=%d exceeds remainingBytes=%d".formatted(length, in.remaining()));
        }
        return length;
    }

    private static void writeBytes(ByteBuffer out, byte[] values) {
        out.putInt(values.length).put(values);
    }

    private static byte[] readBytes(ByteBuffer in) {
        byte[] values = new byte[readLength(in, 1)];
        in.get(values);
        return values;
    }

    private static ByteBuffer readSlice(ByteBuffer in) {
        int length = readLength(in, 1);
        return in.position(in.position() + length).slice(in.position() - length, length);
    }

    private static void writeInts(ByteBuffer out, int[] values) {
        out.putInt(values.length).asIntBuffer().put(values);
        out.position(out.position() + values.length * Integer.BYTES);
    }

    private static int[] readInts(ByteBuffer in) {
        int[] values = new int[readLength(in, Integer.BYTES)];
        in.asIntBuffer().get(values);
        in.position(in.position() + values.length * Integer.BYTES);
        return values;
    }

    private static void writeLongs(ByteBuffer out, long[] values) {
        out.putInt(values.length).asLongBuffer().put(values);
        out.position(out.position() + values.length * Long.BYTES);
    }

    private static long[] readLongs(ByteBuffer in) {
        long[] values = new long[readLength(in, Long.BYTES)];
        in.asLongBuffer().get(values);
        in.position(in.position() + values.length * Long.BYTES);
        return values;
    }
}
