package dev.lockstep.transport.rpc;

import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Writes a record's components in order; a nullable component is preceded by a presence byte. */
final class RecordFieldCodec implements FieldCodec {
    private record Component(String name, MethodHandle accessor, FieldCodec codec, boolean nullable) {
        @Nullable
        Object getValue(Object record) {
            Object value = invokeHandle(accessor, record);
            return nullable ? value : Objects.requireNonNull(value, name);
        }
    }

    private static final MethodType UNARY = MethodType.genericMethodType(1);

    private final Component[] components;
    private final MethodHandle constructor;

    RecordFieldCodec(Class<?> type) {
        RecordComponent[] declared = type.getRecordComponents();
        components = new Component[declared.length];
        try {
            for (int index = 0; index < declared.length; index++) {
                components[index] = createComponent(declared[index]);
            }
            Constructor<?> canonical = type.getDeclaredConstructor(
                    Arrays.stream(declared).map(RecordComponent::getType).toArray(Class<?>[]::new));
            canonical.setAccessible(true);
            constructor = MethodHandles.lookup()
                    .unreflectConstructor(canonical)
                    .asSpreader(Object[].class, declared.length)
                    .asType(UNARY);
        } catch (ReflectiveOperationException failure) {
            throw new IllegalArgumentException("type=%s is not accessible".formatted(type.getName()), failure);
        }
    }

    private static Component createComponent(RecordComponent component) throws IllegalAccessException {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        return new Component(
                component.getName(),
                MethodHandles.lookup().unreflect(accessor).asType(UNARY),
                FieldCodecs.forType(component.getGenericType()),
                component.getAnnotatedType().isAnnotationPresent(Nullable.class));
    }

    @Override
    public long getSizeBytes(Object record) {
        long sizeBytes = 0;
        for (Component component : components) {
            Object value = component.getValue(record);
            sizeBytes += (component.nullable ? 1 : 0) + (value == null ? 0 : component.codec.getSizeBytes(value));
        }
        return sizeBytes;
    }

    @Override
    public void write(ByteBuffer buffer, Object record) {
        for (Component component : components) {
            Object value = component.getValue(record);
            if (component.nullable) {
                buffer.put((byte) (value == null ? 0 : 1));
            }
            if (value != null) {
                component.codec.write(buffer, value);
            }
        }
    }

    @Override
    public @Nullable Object read(ByteBuffer buffer) {
        @Nullable Object[] values = new Object[components.length];
        for (int index = 0; index < values.length; index++) {
            if (!components[index].nullable || buffer.get() != 0) {
                values[index] = components[index].codec.read(buffer);
            }
        }
        return invokeHandle(constructor, values);
    }

    private static @Nullable Object invokeHandle(MethodHandle handle, Object argument) {
        try {
            return (Object) handle.invokeExact(argument);
        } catch (Throwable failure) {
            Throwables.throwIfUnchecked(failure);
            throw new IllegalStateException(failure);
        }
    }
}
