package dev.lockstep.optimizer.relation;

import dev.lockstep.core.DataType;
import dev.lockstep.expression.Expression;
import java.util.List;

/**
 * An interned {@link RelationNode} with its derived properties. Structurally equal relations of one {@link Relations} are
 * the same object, so comparing and hashing take constant time however deep the graph is.
 */
public final class Relation {
    private final RelationNode node;
    private final List<Attribute> attributes;
    private final List<List<Integer>> uniqueKeys;

    /** The type of a column, and whether it is known never to be NULL. */
    record Attribute(DataType type, boolean nonNull) {}

    Relation(RelationNode node, List<Attribute> attributes, List<List<Integer>> uniqueKeys) {
        this.node = node;
        this.attributes = attributes;
        this.uniqueKeys = uniqueKeys;
    }

    public RelationNode getNode() {
        return node;
    }

    public int getColumnCount() {
        return attributes.size();
    }

    public List<DataType> getTypes() {
        return Scalars.mapAll(attributes, Attribute::type);
    }

    /** Returns a reference to each column, as source 0. */
    public List<Expression> getColumns() {
        return Scalars.createColumns(0, getTypes());
    }

    public boolean isNonNull(int column) {
        return attributes.get(column).nonNull();
    }

    /** Returns sets of columns on which no two rows agree. An empty set means that there is at most one row. */
    public List<List<Integer>> getUniqueKeys() {
        return uniqueKeys;
    }

    List<Attribute> getAttributes() {
        return attributes;
    }
}
