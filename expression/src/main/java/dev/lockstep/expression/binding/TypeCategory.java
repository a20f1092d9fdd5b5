package dev.lockstep.expression.binding;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import dev.lockstep.core.TypeKind;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** PostgreSQL's type categories. Each lists its types so that one converts implicitly to all later ones. */
enum TypeCategory {
    BOOLEAN(TypeKind.BOOLEAN),
    NUMBER(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC, TypeKind.REAL, TypeKind.DOUBLE),
    STRING(TypeKind.UNKNOWN, TypeKind.VARCHAR, TypeKind.TEXT),
    DATE_TIME(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMPTZ),
    INTERVAL(TypeKind.INTERVAL),
    UUID(TypeKind.UUID);

    private static final Map<TypeKind, TypeCategory> BY_KIND = new EnumMap<>(TypeKind.class);

    static {
        for (TypeCategory category : values()) {
            category.kinds.forEach(kind -> BY_KIND.put(kind, category));
        }
    }

    private final ImmutableList<TypeKind> kinds;

    TypeCategory(TypeKind... kinds) {
        this.kinds = ImmutableList.copyOf(kinds);
    }

    static TypeCategory forKind(TypeKind kind) {
        return requireNonNull(BY_KIND.get(kind));
    }

    static boolean isPreferred(TypeKind kind) {
        return forKind(kind).kinds.getLast() == kind;
    }

    /** Returns whether {@code target} is {@code source} or a later type of the same category. */
    static boolean isWidening(TypeKind source, TypeKind target) {
        if (source == target) {
            return true;
        }
        List<TypeKind> kinds = forKind(source).kinds;
        return kinds.indexOf(target) > kinds.indexOf(source);
    }
}
