package dev.lockstep.expression;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.core.Values;
import dev.lockstep.core.Words;
import dev.lockstep.core.WorkBudget;
import dev.lockstep.expression.Expression.And;
import dev.lockstep.expression.Expression.Call;
import dev.lockstep.expression.Expression.Case;
import dev.lockstep.expression.Expression.Cast;
import dev.lockstep.expression.Expression.Coalesce;
import dev.lockstep.expression.Expression.ColumnReference;
import dev.lockstep.expression.Expression.Failure;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.Expression.Now;
import dev.lockstep.expression.Expression.Or;
import dev.lockstep.expression.Expression.Parameter;
import java.util.List;

/**
 * The stored form of an expression: a version, then the root node. A node is its type, its operands, its tag and its
 * fields. Functions are stored by name, and literals by the content of their word. The enclosing format has the checksum.
 */
public final class ExpressionCodec {
    private static final int FORMAT_VERSION = 1;

    /** Bounds the recursion of every pass over an expression from untrusted bytes. */
    private static final int MAX_DEPTH = 1_000;

    /** The ordinal is stored, so new tags are appended. */
    private enum Tag {
        COLUMN,
        LITERAL,
        PARAMETER,
        NOW,
        FAILURE,
        CALL,
        CAST,
        CASE,
        COALESCE,
        AND,
        OR
    }

    private ExpressionCodec() {}

    public static void write(Expression expression, ByteWriter writer) {
        writeNode(expression, writer.writeVarint(FORMAT_VERSION), 0);
    }

    public static Expression read(ByteReader reader) {
        reader.checkVersion("expression", FORMAT_VERSION);
        return readNode(reader, 0);
    }

    private static void writeNode(Expression expression, ByteWriter writer, int depth) {
        checkDepth(depth);
        expression.type().writeTo(writer);
        writer.writeList(expression.getChildren(), (child, _) -> writeNode(child, writer, depth + 1));
        switch (expression) {
            case ColumnReference column -> writer.writeEnum(Tag.COLUMN).writeVarint(column.index());
            case Literal literal -> writeLiteral(literal, writer.writeEnum(Tag.LITERAL));
            case Parameter parameter -> writer.writeEnum(Tag.PARAMETER).writeVarint(parameter.index());
            case Now _ -> writer.writeEnum(Tag.NOW);
            case Failure failure ->
                writer.writeEnum(Tag.FAILURE).writeVarint(failure.code().getId());
            case Call call ->
                writer.writeEnum(Tag.CALL).writeString(call.function().name());
            case Cast _ -> writer.writeEnum(Tag.CAST);
            case Case _ -> writer.writeEnum(Tag.CASE);
            case Coalesce _ -> writer.writeEnum(Tag.COALESCE);
            case And _ -> writer.writeEnum(Tag.AND);
            case Or _ -> writer.writeEnum(Tag.OR);
        }
    }

    private static Expression readNode(ByteReader reader, int depth) {
        checkDepth(depth);
        DataType type = DataType.readFrom(reader);
        List<Expression> children = reader.readList(_ -> readNode(reader, depth + 1));
        return switch (reader.readEnum(Tag.class)) {
            case COLUMN -> new ColumnReference(reader.readVarintAsInt(), type);
            case LITERAL -> readLiteral(type, reader);
            case PARAMETER -> new Parameter(reader.readVarintAsInt(), type);
            case NOW -> new Now();
            case FAILURE -> new Failure(ErrorCode.fromId(reader.readVarintAsInt()), type);
            case CALL -> new Call(ScalarFunction.valueOf(reader.readString()), children, type);
            case CAST -> new Cast(children.getFirst(), type);
            case CASE -> new Case(List.of(), children.getLast(), type).withChildren(children);
            case COALESCE -> new Coalesce(children, type);
            case AND -> new And(children);
            case OR -> new Or(children);
        };
    }

    private static void writeLiteral(Literal literal, ByteWriter writer) {
        WorkBudget.chargeCurrent(ExpressionCosts.UNITS_PER_NEW_NODE);
        ValuePool pool = new ValuePool();
        long word = Values.toWord(literal.value(), literal.type(), pool);
        writer.writeBoolean(Words.isHandle(word));
        if (Words.isHandle(word)) {
            writer.writeBytes(pool.getBytes(word));
        } else {
            writer.writeSignedVarint(word);
        }
    }

    private static Literal readLiteral(DataType type, ByteReader reader) {
        ValuePool pool = new ValuePool();
        long word = reader.readBoolean() ? pool.intern(reader.readBytes()) : reader.readSignedVarint();
        return new Literal(Values.toObject(word, type, pool), type);
    }

    private static void checkDepth(int depth) {
        if (depth > MAX_DEPTH) {
            throw LockstepException.format(
                    ErrorCode.LIMIT_EXCEEDED, "expression nesting exceeds the limit of %d levels", MAX_DEPTH);
        }
    }
}
