package dev.lockstep.sql.binder;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.lockstep.sql.syntax.Alteration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Orders the actions of one ALTER TABLE as PostgreSQL does: by passes, and within a pass as they are written. */
final class AlterationOrder {
    private enum Pass {
        DROP,
        CHANGE_TYPE,
        ADD_COLUMN,
        ADD_CONSTRAINT
    }

    private AlterationOrder() {}

    /** An action that PostgreSQL would refuse, because its pass precedes the addition of its column, follows that addition. */
    static List<Alteration> sortActions(List<Alteration> actions) {
        ListMultimap<Pass, Alteration> actionsByPass =
                MultimapBuilder.enumKeys(Pass.class).arrayListValues().build();
        Set<String> addedNames = new HashSet<>();
        for (Alteration action : actions) {
            Pass pass = switch (action) {
                case Alteration.DropColumn _ -> Pass.DROP;
                case Alteration.SetDefault set
                when set.value() == null -> addedNames.contains(set.columnName()) ? Pass.ADD_COLUMN : Pass.DROP;
                case Alteration.SetNullable set
                when set.isNullable() -> addedNames.contains(set.columnName()) ? Pass.ADD_COLUMN : Pass.DROP;
                case Alteration.SetType set ->
                    addedNames.contains(set.columnName()) ? Pass.ADD_COLUMN : Pass.CHANGE_TYPE;
                case Alteration.AddColumn add -> {
                    addedNames.add(add.column().name());
                    yield Pass.ADD_COLUMN;
                }
                default -> Pass.ADD_CONSTRAINT;
            };
            actionsByPass.put(pass, action);
        }
        return List.copyOf(actionsByPass.values());
    }
}
