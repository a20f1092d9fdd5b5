package dev.lockstep.simulation.engine;

import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A conditional transaction, whose client has been told {@code reportedCounts} for its leading statements. */
record SqlTransaction(List<BankStatement> statements, List<Long> reportedCounts) {
    /** The row count of each statement, or none and the reason for the abort. */
    record Outcome(List<Long> rowCounts, @Nullable ErrorCode error) {}

    /** Runs the statements up to the first that fails, which may leave {@code state} partly changed. */
    static Outcome runStatements(List<BankStatement> statements, BankState state) {
        List<Long> rowCounts = new ArrayList<>();
        try {
            statements.forEach(statement -> rowCounts.add(statement.model().applyAsLong(state)));
            return new Outcome(rowCounts, null);
        } catch (LockstepException failure) {
            return new Outcome(rowCounts, failure.getCode());
        }
    }

    /** Changes {@code state} only if the transaction commits. */
    Outcome applyTo(BankState state) {
        Outcome trial = runStatements(statements, state.copyState());
        if (trial.error == null
                && trial.rowCounts.subList(0, reportedCounts.size()).equals(reportedCounts)) {
            return runStatements(statements, state);
        }
        return new Outcome(List.of(), Objects.requireNonNullElse(trial.error, ErrorCode.SERIALIZATION_FAILURE));
    }
}
