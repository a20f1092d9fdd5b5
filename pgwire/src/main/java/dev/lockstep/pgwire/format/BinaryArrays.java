package dev.lockstep.pgwire.format;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Words;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.pgwire.wire.MessageBuffer;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.system.PostgresType;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts between the text and binary formats of an array. The binary one has the number of dimensions, a flag for NULLs,
 * the element type, each dimension's length and first subscript, and then each element with its length.
 */
final class BinaryArrays {
    private BinaryArrays() {}

    static void write(String arrayText, DataType elementType, MessageBuffer output) {
        List<@Nullable String> elements = ArrayText.parseElements(arrayText);
        output.writeInt(elements.isEmpty() ? 0 : 1)
                .writeInt(elements.contains(null) ? 1 : 0)
                .writeInt(PostgresType.forDataType(elementType).getOid());
        if (!elements.isEmpty()) {
            output.writeInt(elements.size()).writeInt(1);
        }
        ValuePool pool = new ValuePool();
        for (String element : elements) {
            int start = output.writeInt(-1).getBytes().getSize();
            if (element != null) {
                BinaryFormat.write(TextInput.parse(element, elementType, pool), elementType, pool, output);
                output.setInt(start - Integer.BYTES, output.getBytes().getSize() - start);
            }
        }
    }

    static String read(ByteBuffer input, PostgresType type) {
        DataType elementType = type.getDataType().getElementType();
        ValuePool pool = new ValuePool();
        LongStream.Builder words = LongStream.builder();
        try {
            int dimensionCount = input.getInt();
            input.getLong(); // the flag and the element type
            int elementCount = dimensionCount == 0 ? 0 : input.getInt();
            if (dimensionCount != 0 && (dimensionCount != 1 || input.getInt() != 1)) {
                throw SqlErrors.createUnsupported("an array with several dimensions or a first subscript other than 1");
            }
            for (int index = 0; index < elementCount; index++) {
                int length = input.getInt();
                if (length > input.remaining()) {
                    throw BinaryFormat.createFormatError(type);
                }
                byte[] bytes = new byte[Math.max(0, length)];
                input.get(bytes);
                words.add(
                        length < 0
                                ? Words.NULL
                                : BinaryFormat.read(bytes, PostgresType.forDataType(elementType), pool));
            }
        } catch (BufferUnderflowException _) {
            throw BinaryFormat.createFormatError(type);
        }
        return ArrayText.formatArray(words.build().toArray(), elementType, SqlTimeZone.UTC, pool);
    }
}
