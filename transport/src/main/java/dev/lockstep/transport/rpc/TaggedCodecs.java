package dev.lockstep.transport.rpc;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Primitives;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives a {@link TaggedCodec} from a Java type. Composite values are Protobuf groups, which need no length prefix. */
final class TaggedCodecs {
    private interface FieldWriter<T> {
        void writeField(CodedOutputStream output, int fieldNumber, T value) throws IOException;
    }

    private interface GroupWriter<T> {
        void writeFields(CodedOutputStream output, T value) throws IOException;
    }

    private interface ValueReader<T> {
        T readValue(CodedInputStream input) throws IOException;
    }

    private record FunctionCodec<T>(FieldWriter<T> writer, ValueReader<T> reader) implements TaggedCodec {
        @Override
        @SuppressWarnings("unchecked")
        public void writeField(CodedOutputStream output, int fieldNumber, Object value) throws IOException {
            writer.writeField(output, fieldNumber, (T) value);
        }

        @Override
        public Object readValue(CodedInputStream input) throws IOException {
            return reader.readValue(input);
        }
    }

    private static final Map<Class<?>, TaggedCodec> SCALAR_CODECS = Map.of(
            Boolean.class,
            new FunctionCodec<Boolean>(CodedOutputStream::writeBool, CodedInputStream::readBool),
            Integer.class,
            new FunctionCodec<Integer>(CodedOutputStream::writeSInt32, CodedInputStream::readSInt32),
            Long.class,
            new FunctionCodec<Long>(CodedOutputStream::writeSInt64, CodedInputStream::readSInt64),
            Double.class,
            new FunctionCodec<Double>(CodedOutputStream::writeDouble, CodedInputStream::readDouble),
            String.class,
            new FunctionCodec<String>(CodedOutputStream::writeString, CodedInputStream::readString),
            byte[].class,
            new FunctionCodec<byte[]>(CodedOutputStream::writeByteArray, CodedInputStream::readByteArray),
            ByteBuffer.class,
            new FunctionCodec<ByteBuffer>(
                    (output, fieldNumber, value) -> output.writeByteBuffer(fieldNumber, value.slice()),
                    CodedInputStream::readByteBuffer));

    private TaggedCodecs() {}

    static TaggedCodec forType(Type type) {
        return switch (type) {
            case Class<?> enumeration when enumeration.isEnum() -> forEnum(enumeration.getEnumConstants());
            case Class<?> record when record.isRecord() -> forRecord(new RecordAccess(record));
            case Class<?> ints when ints == int[].class -> forCollection(int.class, Ints::asList, Ints::toArray);
            case Class<?> longs when longs == long[].class -> forCollection(long.class, Longs::asList, Longs::toArray);
            case Class<?> scalar
            when SCALAR_CODECS.containsKey(Primitives.wrap(scalar)) ->
                requireNonNull(SCALAR_CODECS.get(Primitives.wrap(scalar)));
            case Class<?> sealed when sealed.isSealed() -> forSealedType(FieldCodecs.listSubtypes(sealed));
            case ParameterizedType list
            when list.getRawType().equals(List.class) ->
                TaggedCodecs.<List<Object>, Object>forCollection(
                        list.getActualTypeArguments()[0], values -> values, values -> values);
            case ParameterizedType set
            when set.getRawType().equals(Set.class) ->
                TaggedCodecs.<Set<Object>, Object>forCollection(
                        set.getActualTypeArguments()[0], values -> values, LinkedHashSet::new);
            case ParameterizedType map
            when map.getRawType().equals(Map.class) ->
                forMap(forType(map.getActualTypeArguments()[0]), forType(map.getActualTypeArguments()[1]));
            default -> throw new IllegalArgumentException("type=%s has no codec".formatted(type.getTypeName()));
        };
    }

    private static TaggedCodec forEnum(Object[] constants) {
        return new FunctionCodec<Object>(
                (output, fieldNumber, value) -> output.writeEnum(fieldNumber, ((Enum<?>) value).ordinal()),
                input -> constants[input.readEnum()]);
    }

    private static TaggedCodec forRecord(RecordAccess access) {
        List<RecordAccess.Component> components = access.getComponents();
        List<Integer> fieldNumbers = assignFieldNumbers(
                components.stream().map(RecordAccess.Component::declaration).toList());
        List<TaggedCodec> codecs = components.stream()
                .map(component -> forType(component.declaration().getGenericType()))
                .toList();
        return forGroup(
                (output, record) -> {
                    for (int index = 0; index < codecs.size(); index++) {
                        Object value = components.get(index).getValue(record);
                        if (value != null) {
                            codecs.get(index).writeField(output, fieldNumbers.get(index), value);
                        }
                    }
                },
                input -> {
                    @Nullable Object[] values = new Object[codecs.size()];
                    for (int fieldNumber; (fieldNumber = readFieldNumber(input)) != 0; ) {
                        int index = findMember(fieldNumbers, fieldNumber);
                        values[index] = codecs.get(index).readValue(input);
                    }
                    return access.createRecord(values);
                });
    }

    /** The group has one field, whose number names the subtype. */
    private static TaggedCodec forSealedType(List<Class<?>> subtypes) {
        List<Integer> fieldNumbers = assignFieldNumbers(subtypes);
        List<TaggedCodec> codecs = subtypes.stream().map(TaggedCodecs::forType).toList();
        return forGroup(
                (output, value) -> {
                    int index = FieldCodecs.findSubtype(subtypes, value);
                    codecs.get(index).writeField(output, fieldNumbers.get(index), value);
                },
                input -> {
                    Object value = codecs.get(findMember(fieldNumbers, readFieldNumber(input)))
                            .readValue(input);
                    if (readFieldNumber(input) != 0) {
                        throw new IOException("a sealed type has several subtypes");
                    }
                    return value;
                });
    }

    private static <T, E> TaggedCodec forCollection(
            Type elementType, Function<T, Collection<E>> toElements, Function<List<E>, T> fromElements) {
        TaggedCodec elementCodec = forType(elementType);
        return TaggedCodecs.<T>forGroup(
                (output, value) -> {
                    for (E element : toElements.apply(value)) {
                        elementCodec.writeField(output, 1, element);
                    }
                },
                input -> {
                    List<E> elements = new ArrayList<>();
                    while (readFieldNumber(input) != 0) {
                        @SuppressWarnings("unchecked")
                        E element = (E) elementCodec.readValue(input);
                        elements.add(element);
                    }
                    return fromElements.apply(elements);
                });
    }

    /** Keys and values alternate, as the fields 1 and 2. */
    private static TaggedCodec forMap(TaggedCodec keyCodec, TaggedCodec valueCodec) {
        return TaggedCodecs.<Map<Object, Object>>forGroup(
                (output, map) -> {
                    for (Map.Entry<Object, Object> entry : map.entrySet()) {
                        keyCodec.writeField(output, 1, entry.getKey());
                        valueCodec.writeField(output, 2, entry.getValue());
                    }
                },
                input -> {
                    Map<Object, Object> map = new LinkedHashMap<>();
                    while (readFieldNumber(input) != 0) {
                        Object key = keyCodec.readValue(input);
                        input.readTag();
                        map.put(key, valueCodec.readValue(input));
                    }
                    return map;
                });
    }

    private static <T> TaggedCodec forGroup(GroupWriter<T> writer, ValueReader<T> reader) {
        return new FunctionCodec<T>(
                (output, fieldNumber, value) -> {
                    output.writeTag(fieldNumber, WireFormat.WIRETYPE_START_GROUP);
                    writer.writeFields(output, value);
                    output.writeTag(fieldNumber, WireFormat.WIRETYPE_END_GROUP);
                },
                reader);
    }

    /** Returns the number of the group's next field, or 0 at its end. */
    private static int readFieldNumber(CodedInputStream input) throws IOException {
        int tag = input.readTag();
        if (tag == 0) {
            throw new IOException("the input ends inside a group");
        }
        return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_END_GROUP ? 0 : WireFormat.getTagFieldNumber(tag);
    }

    private static int findMember(List<Integer> fieldNumbers, int fieldNumber) throws IOException {
        int index = fieldNumbers.indexOf(fieldNumber);
        if (index < 0) {
            throw new IOException("fieldNumber=%d is unknown to this release".formatted(fieldNumber));
        }
        return index;
    }

    private static List<Integer> assignFieldNumbers(List<? extends AnnotatedElement> members) {
        List<Integer> fieldNumbers = new ArrayList<>();
        int untaggedCount = 0;
        for (AnnotatedElement member : members) {
            Tag tag = member.getAnnotation(Tag.class);
            int fieldNumber = tag == null ? ++untaggedCount : tag.value();
            checkArgument(
                    fieldNumber > 0 && !fieldNumbers.contains(fieldNumber),
                    "fieldNumber=%s of member=%s must be positive and unique",
                    fieldNumber,
                    member);
            fieldNumbers.add(fieldNumber);
        }
        return fieldNumbers;
    }
}
