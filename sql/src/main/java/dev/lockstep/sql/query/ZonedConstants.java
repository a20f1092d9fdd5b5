package dev.lockstep.sql.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import dev.lockstep.core.DataType;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import dev.lockstep.core.ValuePool;
import dev.lockstep.expression.binding.LenientBinding;
import dev.lockstep.expression.binding.SessionZones;
import dev.lockstep.expression.text.ArrayText;
import dev.lockstep.expression.text.TextInput;
import dev.lockstep.expression.text.TextOutput;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.plan.catalog.CatalogView;
import dev.lockstep.sql.parser.QueryText;
import java.util.List;
import java.util.Set;

/** Writes the quoted times of a plain view with the offsets that its zone gave them, so that its text has the same rows in any session. */
final class ZonedConstants {
    private ZonedConstants() {}

    static String addOffsets(CatalogView view, Catalog catalog) {
        SqlTimeZone zone = view.zone();
        if (view.materialized() || zone == null) {
            return view.queryText();
        }
        try {
            return QueryText.replaceStrings(view.queryText(), (query, strings) -> {
                BindingContext context = new BindingContext(catalog, List.of(), zone);
                context.deferZone();
                List<String> instants = SessionZones.collectConstants(() -> LenientBinding.callLeniently(
                        () -> QueryBinder.bindQuery(query, Scope.createRoot(context, Namespace.EMPTY))));
                return formatStrings(strings, instants, zone);
            });
        } catch (LockstepException failure) {
            if (failure.getCode() == ErrorCode.QUERY_CANCELED
                    || failure.getCode().isRetryable()) {
                throw failure;
            }
            // This release refuses the stored text.
            return view.queryText();
        }
    }

    /** Equal constants can have different types, so {@code instants} are matched by identity. */
    private static List<String> formatStrings(List<String> strings, List<String> instants, SqlTimeZone zone) {
        Set<String> zonedStrings = Sets.newIdentityHashSet();
        zonedStrings.addAll(instants);
        return strings.stream()
                .map(text -> zonedStrings.contains(text) ? formatInstants(text, zone) : text)
                .toList();
    }

    private static String formatInstants(String text, SqlTimeZone zone) {
        if (text.stripLeading().startsWith("{")) {
            return ArrayText.normalizeArray(text, DataType.TIMESTAMPTZ, zone);
        }
        ValuePool pool = new ValuePool();
        byte[] bytes = text.getBytes(UTF_8);
        long word = TextInput.parse(bytes, 0, bytes.length, DataType.TIMESTAMPTZ, zone, pool);
        return TextOutput.format(word, DataType.TIMESTAMPTZ, zone, pool);
    }
}
