package dev.lockstep.transport.rpc;

import com.google.common.base.Defaults;
import com.google.common.base.Throwables;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads the components of a record type, and creates its instances. */
final class RecordAccess {
    record Component(RecordComponent declaration, MethodHandle accessor, boolean nullable) {
        @Nullable
        Object getValue(Object record) {
            Object value = invokeHandle(accessor, record);
            return nullable ? value : Objects.requireNonNull(value, declaration.getName());
        }
    }

    private static final MethodType UNARY = MethodType.genericMethodType(1);
    private static final Map<Class<?>, Object> EMPTY_VALUES = Map.of(
            List.class,
            List.of(),
            Set.class,
            Set.of(),
            Map.class,
            Map.of(),
            String.class,
            "",
            ByteBuffer.class,
            ByteBuffer.allocate(0));

    private final Component[] components;
    private final MethodHandle constructor;

    RecordAccess(Class<?> type) {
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

    List<Component> getComponents() {
        return List.of(components);
    }

    /** Creates a record from {@code values}, in which the nulls of non-null components are replaced by defaults. */
    Object createRecord(@Nullable Object[] values) {
        for (int index = 0; index < values.length; index++) {
            if (values[index] == null && !components[index].nullable) {
                values[index] = getDefaultValue(components[index].declaration);
            }
        }
        return Objects.requireNonNull(invokeHandle(constructor, values));
    }

    static boolean isNullable(RecordComponent component) {
        return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    }

    static Object getDefaultValue(RecordComponent component) {
        Class<?> type = component.getType();
        if (type.isArray()) {
            return Array.newInstance(type.getComponentType(), 0);
        }
        if (type.isEnum()) {
            return type.getEnumConstants()[0];
        }
        Object value = type.isPrimitive() ? Defaults.defaultValue(type) : EMPTY_VALUES.get(type);
        if (value == null) {
            throw new IllegalArgumentException("component=%s is absent and has no default".formatted(component));
        }
        return value;
    }

    private static Component createComponent(RecordComponent component) throws IllegalAccessException {
        Method accessor = component.getAccessor();
        accessor.setAccessible(true);
        return new Component(
                component, MethodHandles.lookup().unreflect(accessor).asType(UNARY), isNullable(component));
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
