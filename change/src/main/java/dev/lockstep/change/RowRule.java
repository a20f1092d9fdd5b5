package dev.lockstep.change;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;
import dev.lockstep.expression.Expression;
import dev.lockstep.expression.ExpressionCodec;
import dev.lockstep.expression.ExpressionCosts;
import java.util.List;

/**
 * Row-local assignments that apply where {@code predicate} is true. The expressions refer to the existing row's columns,
 * followed by the proposed row's in an insert. {@code now()} is the commit timestamp.
 */
public record RowRule(List<Assignment> assignments, Expression predicate) {
    /** A new value, of the column's type, for a column outside the primary key. */
    public record Assignment(int columnIndex, Expression value) {}

    public RowRule {
        assignments = List.copyOf(assignments);
    }

    /**
     * Returns whether evaluating the assignments costs, for every row, about as much as reading that row.
     *
     * @param hasOneRow whether the statement names one row, so that a long assigned literal is stored only once
     */
    public boolean hasBoundedAssignments(boolean hasOneRow) {
        return assignments.stream()
                .map(Assignment::value)
                .allMatch(value ->
                        (hasOneRow && value instanceof Expression.Literal) || ExpressionCosts.hasBoundedCost(value));
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeList(
                assignments,
                (assignment, _) ->
                        ExpressionCodec.write(assignment.value(), writer.writeVarint(assignment.columnIndex())));
        ExpressionCodec.write(predicate, writer);
        return writer.toByteArray();
    }

    static RowRule decode(byte[] bytes) {
        ByteReader reader = new ByteReader(bytes);
        return new RowRule(
                reader.readList(_ -> new Assignment(reader.readVarintAsInt(), ExpressionCodec.read(reader))),
                ExpressionCodec.read(reader));
    }
}
