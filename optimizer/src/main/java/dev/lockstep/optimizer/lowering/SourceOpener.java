package dev.lockstep.optimizer.lowering;

import dev.lockstep.optimizer.relation.Relation;
import java.util.List;

/** Lowers the relations that a chain reads. */
interface SourceOpener {
    /** Returns a stream without measures that binds at least {@code columns} of {@code relation}. */
    RowStream open(Relation relation, List<Integer> columns);
}
