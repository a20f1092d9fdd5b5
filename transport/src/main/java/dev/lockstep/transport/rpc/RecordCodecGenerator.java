package dev.lockstep.transport.rpc;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_double;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Generates the codec of a record, which writes its components in order; a nullable component is preceded by a presence byte. Each
 * record has its own class, so primitives are not boxed and no call is megamorphic.
 */
final class RecordCodecGenerator {
    private static final ClassDesc CODEC = describeClass(FieldCodec.class);
    private static final ClassDesc BUFFER = describeClass(ByteBuffer.class);
    private static final MethodTypeDesc SIZE_METHOD = MethodTypeDesc.of(CD_long, CD_Object);
    private static final MethodTypeDesc WRITE_METHOD = MethodTypeDesc.of(CD_void, BUFFER, CD_Object);
    private static final MethodTypeDesc READ_METHOD = MethodTypeDesc.of(CD_Object, BUFFER);
    private static final Map<Class<?>, Primitive> PRIMITIVES = Map.of(
            boolean.class, new Primitive("", CD_byte, 1),
            int.class, new Primitive("Int", CD_int, Integer.BYTES),
            long.class, new Primitive("Long", CD_long, Long.BYTES),
            double.class, new Primitive("Double", CD_double, Double.BYTES));

    /** The {@link ByteBuffer} accessors of a primitive type. */
    private record Primitive(String methodSuffix, ClassDesc storedType, int sizeBytes) {}

    private record NullableCodec(FieldCodec codec) implements FieldCodec {
        @Override
        public long getSizeBytes(@Nullable Object value) {
            return 1 + (value == null ? 0 : codec.getSizeBytes(value));
        }

        @Override
        public void write(ByteBuffer buffer, @Nullable Object value) {
            buffer.put((byte) (value == null ? 0 : 1));
            if (value != null) {
                codec.write(buffer, value);
            }
        }

        @Override
        public @Nullable Object read(ByteBuffer buffer) {
            return buffer.get() == 0 ? null : codec.read(buffer);
        }
    }

    /** The codec of a component that is not written, and is read as its default. */
    private record OmittedCodec(RecordComponent component) implements FieldCodec {
        @Override
        public long getSizeBytes(@Nullable Object value) {
            return 0;
        }

        @Override
        public void write(ByteBuffer buffer, @Nullable Object value) {}

        @Override
        public @Nullable Object read(ByteBuffer buffer) {
            return RecordAccess.isNullable(component) ? null : RecordAccess.getDefaultValue(component);
        }
    }

    private final FieldCodecs codecs;
    private final ClassDesc recordClass;
    private final ClassDesc codecClass;
    private final List<RecordComponent> components;

    /** The components that are not primitive. The generated class has a field with the codec of each. */
    private final List<RecordComponent> references;

    private RecordCodecGenerator(Class<?> type, FieldCodecs codecs) {
        this.codecs = codecs;
        recordClass = describeClass(type);
        codecClass = ClassDesc.of(type.getName() + "$Codec");
        components = List.of(type.getRecordComponents());
        references = components.stream()
                .filter(component -> !PRIMITIVES.containsKey(component.getType()))
                .toList();
    }

    static FieldCodec generateCodec(Class<?> type, FieldCodecs codecs) {
        RecordCodecGenerator generator = new RecordCodecGenerator(type, codecs);
        FieldCodec[] referenceCodecs = generator.references.stream()
                .map(generator::createComponentCodec)
                .toArray(FieldCodec[]::new);
        byte[] classFile = ClassFile.of().build(generator.codecClass, generator::emitClass);
        try {
            return (FieldCodec) MethodHandles.privateLookupIn(type, MethodHandles.lookup())
                    .defineHiddenClass(classFile, true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor(FieldCodec[].class)
                    .newInstance((Object) referenceCodecs);
        } catch (ReflectiveOperationException failure) {
            throw new IllegalArgumentException("type=%s is not accessible".formatted(type.getName()), failure);
        }
    }

    private FieldCodec createComponentCodec(RecordComponent component) {
        if (!codecs.includesMember(component)) {
            return new OmittedCodec(component);
        }
        FieldCodec codec = codecs.forType(component.getGenericType());
        return RecordAccess.isNullable(component) ? new NullableCodec(codec) : codec;
    }

    private void emitClass(ClassBuilder builder) {
        references.forEach(component -> builder.withField(component.getName(), CODEC, ClassFile.ACC_FINAL));
        builder.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL)
                .withInterfaceSymbols(CODEC)
                .withMethodBody(
                        INIT_NAME,
                        MethodTypeDesc.of(CD_void, CODEC.arrayType()),
                        ClassFile.ACC_PUBLIC,
                        this::emitConstructor)
                .withMethodBody("getSizeBytes", SIZE_METHOD, ClassFile.ACC_PUBLIC, this::emitSizeMethod)
                .withMethodBody("write", WRITE_METHOD, ClassFile.ACC_PUBLIC, this::emitWriteMethod)
                .withMethodBody("read", READ_METHOD, ClassFile.ACC_PUBLIC, this::emitReadMethod);
    }

    private void emitConstructor(CodeBuilder code) {
        code.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void);
        for (int index = 0; index < references.size(); index++) {
            code.aload(0)
                    .aload(1)
                    .loadConstant(index)
                    .aaload()
                    .putfield(codecClass, references.get(index).getName(), CODEC);
        }
        code.return_();
    }

    private void emitSizeMethod(CodeBuilder code) {
        long primitiveBytes = 0;
        for (RecordComponent component : components) {
            Primitive primitive = PRIMITIVES.get(component.getType());
            primitiveBytes += primitive != null && codecs.includesMember(component) ? primitive.sizeBytes : 0;
        }
        code.loadConstant(primitiveBytes);
        for (RecordComponent component : references) {
            loadComponent(loadCodec(code, component), 1, component);
            if (!RecordAccess.isNullable(component)) {
                code.ldc(component.getName())
                        .invokestatic(
                                describeClass(Objects.class),
                                "requireNonNull",
                                MethodTypeDesc.of(CD_Object, CD_Object, CD_String));
            }
            code.invokeinterface(CODEC, "getSizeBytes", SIZE_METHOD).ladd();
        }
        code.lreturn();
    }

    private void emitWriteMethod(CodeBuilder code) {
        for (RecordComponent component : components) {
            Primitive primitive = PRIMITIVES.get(component.getType());
            if (primitive == null) {
                loadComponent(loadCodec(code, component).aload(1), 2, component)
                        .invokeinterface(CODEC, "write", WRITE_METHOD);
            } else if (codecs.includesMember(component)) {
                loadComponent(code.aload(1), 2, component)
                        .invokevirtual(
                                BUFFER, "put" + primitive.methodSuffix, MethodTypeDesc.of(BUFFER, primitive.storedType))
                        .pop();
            }
        }
        code.return_();
    }

    private void emitReadMethod(CodeBuilder code) {
        code.new_(recordClass).dup();
        List<ClassDesc> parameterTypes = new ArrayList<>();
        for (RecordComponent component : components) {
            parameterTypes.add(describeClass(component.getType()));
            Primitive primitive = PRIMITIVES.get(component.getType());
            if (primitive == null) {
                loadCodec(code, component)
                        .aload(1)
                        .invokeinterface(CODEC, "read", READ_METHOD)
                        .checkcast(parameterTypes.getLast());
            } else if (codecs.includesMember(component)) {
                code.aload(1)
                        .invokevirtual(BUFFER, "get" + primitive.methodSuffix, MethodTypeDesc.of(primitive.storedType));
            } else {
                code.iconst_0()
                        .conversion(
                                TypeKind.INT, TypeKind.from(component.getType()).asLoadable());
            }
        }
        code.invokespecial(recordClass, INIT_NAME, MethodTypeDesc.of(CD_void, parameterTypes))
                .areturn();
    }

    private CodeBuilder loadCodec(CodeBuilder code, RecordComponent component) {
        return code.aload(0).getfield(codecClass, component.getName(), CODEC);
    }

    private CodeBuilder loadComponent(CodeBuilder code, int recordSlot, RecordComponent component) {
        return code.aload(recordSlot)
                .checkcast(recordClass)
                .invokevirtual(recordClass, component.getName(), MethodTypeDesc.of(describeClass(component.getType())));
    }

    private static ClassDesc describeClass(Class<?> type) {
        return ClassDesc.ofDescriptor(type.descriptorString());
    }
}
