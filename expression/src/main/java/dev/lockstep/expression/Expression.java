package dev.lockstep.expression;

import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed scalar expression over the columns of one row. Expressions are immutable, independent of any value pool,
 * and structurally equal, so they serve as map keys.
 *
 * <p>Evaluation never throws: a runtime error is an error word. An error operand wins over a NULL operand. Only
 * {@link Case}, {@link Coalesce}, {@link And} and {@link Or} can discard an operand's error.
 *
 * <p>The constructors check nothing. Build nodes through {@code binding.Calls} and {@code binding.Coercions}, which
 * insert the casts that evaluation relies on, such as a common scale for the operands of a numeric comparison.
 */
public sealed interface Expression {
    /** Returns the type of the result. */
    DataType type();

    /** Returns the direct operands. */
    default List<Expression> getChildren() {
        return List.of();
    }

    /** Returns this node with other operands, which must have the number and the types of {@link #getChildren()}. */
    default Expression withChildren(List<Expression> children) {
        return this;
    }

    /** The column at zero-based {@code index} of the input row. */
    record ColumnReference(int index, DataType type) implements Expression {}

    /**
     * A constant in the Java representation of {@link Values}; {@code null} is SQL NULL. A quoted literal or NULL has
     * type {@link DataType#UNKNOWN} until a coercion resolves it.
     */
    record Literal(@Nullable Object value, DataType type) implements Expression {
        public Literal {
            if (value instanceof Number number && type.isInteger()) {
                value = number.longValue();
            } else if (value instanceof BigDecimal decimal && type.isFixedPoint()) {
                value = decimal.setScale(type.scale(), RoundingMode.HALF_UP);
            }
        }
    }

    /** A prepared statement's parameter; {@code $1} has {@code index} 0. It is substituted before evaluation. */
    record Parameter(int index, DataType type) implements Expression {}

    /** The logical timestamp as a timestamptz. It is substituted, or planned as a temporal filter, before evaluation. */
    record Now() implements Expression {
        @Override
        public DataType type() {
            return DataType.TIMESTAMPTZ;
        }
    }

    /** Always yields the error value {@code code}. */
    record Failure(ErrorCode code, DataType type) implements Expression {}

    /** A function or operator. The argument types select the overload. */
    record Call(ScalarFunction function, List<Expression> arguments, DataType type) implements Expression {
        public Call {
            arguments = List.copyOf(arguments);
        }

        @Override
        public List<Expression> getChildren() {
            return arguments;
        }

        @Override
        public Expression withChildren(List<Expression> children) {
            return new Call(function, children, type);
        }
    }

    /** A conversion to {@code type}. Text that is too long for a varchar is an error, as in an assignment. */
    record Cast(Expression operand, DataType type) implements Expression {
        @Override
        public List<Expression> getChildren() {
            return List.of(operand);
        }

        @Override
        public Expression withChildren(List<Expression> children) {
            return new Cast(children.getFirst(), type);
        }
    }

    /** One {@code WHEN condition THEN result} of a {@link Case}. */
    record When(Expression condition, Expression result) {}

    /** The result of the first branch whose condition is true, else {@code otherwise}. */
    record Case(List<When> branches, Expression otherwise, DataType type) implements Expression {
        public Case {
            branches = List.copyOf(branches);
        }

        /** Returns each branch's condition and result, and then {@code otherwise}. */
        @Override
        public List<Expression> getChildren() {
            List<Expression> children = new ArrayList<>();
            for (When branch : branches) {
                children.add(branch.condition());
                children.add(branch.result());
            }
            children.add(otherwise);
            return children;
        }

        @Override
        public Expression withChildren(List<Expression> children) {
            List<When> replaced = new ArrayList<>();
            for (int index = 0; index + 1 < children.size(); index += 2) {
                replaced.add(new When(children.get(index), children.get(index + 1)));
            }
            return new Case(replaced, children.getLast(), type);
        }
    }

    /** The first operand that is not NULL. */
    record Coalesce(List<Expression> operands, DataType type) implements Expression {
        public Coalesce {
            operands = List.copyOf(operands);
        }

        @Override
        public List<Expression> getChildren() {
            return operands;
        }

        @Override
        public Expression withChildren(List<Expression> children) {
            return new Coalesce(children, type);
        }
    }

    /** AND or OR of boolean operands. */
    sealed interface Connective extends Expression {
        List<Expression> operands();

        @Override
        default DataType type() {
            return DataType.BOOLEAN;
        }

        @Override
        default List<Expression> getChildren() {
            return operands();
        }
    }

    /** False if any operand is false, else the first error, else NULL if any operand is NULL, else true. */
    record And(List<Expression> operands) implements Connective {
        public And {
            operands = List.copyOf(operands);
        }

        @Override
        public Expression withChildren(List<Expression> children) {
            return new And(children);
        }
    }

    /** True if any operand is true, else the first error, else NULL if any operand is NULL, else false. */
    record Or(List<Expression> operands) implements Connective {
        public Or {
            operands = List.copyOf(operands);
        }

        @Override
        public Expression withChildren(List<Expression> children) {
            return new Or(children);
        }
    }
}
