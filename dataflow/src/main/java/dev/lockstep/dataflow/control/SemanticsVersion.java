package dev.lockstep.dataflow.control;

import dev.lockstep.expression.Expression;
import dev.lockstep.expression.SemanticsChanges;
import dev.lockstep.plan.logical.WindowCall;
import dev.lockstep.plan.physical.Operator;
import java.time.zone.ZoneRulesProvider;

/**
 * Everything besides its arguments that an expression's result depends on. State cannot be maintained under another version
 * than it was computed with, because a retraction would not cancel its insertion.
 *
 * @param revision grows with each release that changes a result
 * @param platform the version of the JDK's time zone database; empty if unknown
 */
public record SemanticsVersion(int revision, String platform) {
    /** Release 0.1.0, whose log has no control records. */
    public static final SemanticsVersion UNLOGGED = new SemanticsVersion(1, "");

    public static final SemanticsVersion CURRENT = new SemanticsVersion(
            5, "tzdb-" + ZoneRulesProvider.getVersions("UTC").lastKey());

    /** Returns whether the rules that {@code firstRevision} introduced apply. */
    public boolean hasRevision(int firstRevision) {
        return revision >= firstRevision;
    }

    /** Returns whether {@code operator} may compute another result under {@code other}. */
    public boolean affectsOperator(SemanticsVersion other, Operator operator) {
        if (hasRevision(3) != other.hasRevision(3)
                && operator instanceof Operator.Window window
                && window.calls().stream().anyMatch(call -> call.frame().hasCalendarOffset() || lacksOffset(call))) {
            return true;
        }
        boolean isOtherPlatform = !platform.isEmpty() && !other.platform.isEmpty() && !platform.equals(other.platform);
        boolean hasOtherFunctions = hasRevision(2) != other.hasRevision(2);
        return OperatorExpressions.listExpressions(operator).stream()
                .anyMatch(expression -> (hasOtherFunctions && SemanticsChanges.isChangedSinceRelease(expression))
                        || (isOtherPlatform && SemanticsChanges.dependsOnPlatform(expression)));
    }

    /** Before revision 3, the planner replaced an offset by the column of an equal key, and the operator then used 0. */
    private static boolean lacksOffset(WindowCall call) {
        return switch (call.function()) {
            case LAG, LEAD, NTH_VALUE -> !(call.arguments().get(1) instanceof Expression.Literal);
            default -> false;
        };
    }

    @Override
    public String toString() {
        return platform.isEmpty() ? String.valueOf(revision) : revision + "/" + platform;
    }
}
