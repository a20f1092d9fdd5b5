package dev.lockstep.transport.rpc;

import com.google.common.base.Defaults;
import dev.lockstep.transport.rpc.RecordAccess.Component;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes a record's components in order; a nullable component is preceded by a presence byte. */
final class RecordFieldCodec implements FieldCodec {
    private record Field(int index, Component component, FieldCodec codec) {
        Class<?> getType() {
            return component.declaration().getType();
        }
    }

    private final RecordAccess access;
    private final int componentCount;
    private final Field[] fields;

    /** The size of the primitive fields, which is known without reading them. */
    private final long primitiveBytes;

    private final Field[] referenceFields;

    RecordFieldCodec(Class<?> type, FieldCodecs codecs) {
        access = new RecordAccess(type);
        List<Component> components = access.getComponents();
        componentCount = components.size();
        fields = IntStream.range(0, componentCount)
                .filter(index -> codecs.includesMember(components.get(index).declaration()))
                .mapToObj(index -> new Field(
                        index,
                        components.get(index),
                        codecs.forType(components.get(index).declaration().getGenericType())))
                .toArray(Field[]::new);
        referenceFields = Arrays.stream(fields)
                .filter(field -> !field.getType().isPrimitive())
                .toArray(Field[]::new);
        primitiveBytes = Arrays.stream(fields)
                .filter(field -> field.getType().isPrimitive())
                .mapToLong(field ->
                        field.codec.getSizeBytes(Objects.requireNonNull(Defaults.defaultValue(field.getType()))))
                .sum();
    }

    @Override
    public long getSizeBytes(Object record) {
        long sizeBytes = primitiveBytes;
        for (Field field : referenceFields) {
            Object value = field.component.getValue(record);
            sizeBytes += (field.component.nullable() ? 1 : 0) + (value == null ? 0 : field.codec.getSizeBytes(value));
        }
        return sizeBytes;
    }

    @Override
    public void write(ByteBuffer buffer, Object record) {
        for (Field field : fields) {
            Object value = field.component.getValue(record);
            if (field.component.nullable()) {
                buffer.put((byte) (value == null ? 0 : 1));
            }
            if (value != null) {
                field.codec.write(buffer, value);
            }
        }
    }

    @Override
    public @Nullable Object read(ByteBuffer buffer) {
        @Nullable Object[] values = new Object[componentCount];
        for (Field field : fields) {
            if (!field.component.nullable() || buffer.get() != 0) {
                values[field.index] = field.codec.read(buffer);
            }
        }
        return access.createRecord(values);
    }
}
