package dev.lockstep.plan.catalog;

import dev.lockstep.core.ByteReader;
import dev.lockstep.core.ByteWriter;

/** A privilege on one relation, or on {@link #ALL_RELATIONS}. */
public record Grant(Privilege privilege, int relationId) {
    /** Stands for every present and future relation. No relation has this id. */
    public static final int ALL_RELATIONS = -1;

    /** Returns whether holding this grant satisfies {@code required}. */
    public boolean implies(Grant required) {
        return (privilege == required.privilege || privilege == Privilege.ADMIN)
                && (relationId == required.relationId || relationId == ALL_RELATIONS);
    }

    void writeTo(ByteWriter writer) {
        writer.writeEnum(privilege).writeSignedVarint(relationId);
    }

    static Grant readFrom(ByteReader reader) {
        return new Grant(reader.readEnum(Privilege.class), (int) reader.readSignedVarint());
    }
}
