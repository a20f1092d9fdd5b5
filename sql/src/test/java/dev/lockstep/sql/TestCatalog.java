package dev.lockstep.sql;

import com.google.common.collect.Iterables;
import dev.lockstep.expression.Expression.Literal;
import dev.lockstep.expression.value.SqlTimeZone;
import dev.lockstep.plan.catalog.Catalog;
import dev.lockstep.sql.binder.Binder;
import dev.lockstep.sql.parser.ParsedStatement;
import dev.lockstep.sql.parser.SqlParser;
import dev.lockstep.sql.statement.BoundStatement;
import dev.lockstep.sql.statement.Statement;
import java.util.List;
import java.util.Objects;

/** A catalog that tests change with DDL text. */
public final class TestCatalog {
    private Catalog catalog = Catalog.EMPTY;

    public TestCatalog(String definitions) {
        execute(definitions);
    }

    public Catalog getCatalog() {
        return catalog;
    }

    public void execute(String definitions) {
        execute(definitions, SqlTimeZone.UTC);
    }

    public void execute(String definitions, SqlTimeZone zone) {
        for (ParsedStatement parsed : SqlParser.parse(definitions)) {
            Statement.ChangeCatalog change = (Statement.ChangeCatalog)
                    Binder.bind(catalog, parsed, List.of(), zone).statement();
            catalog = Objects.requireNonNullElse(change.catalog(), catalog);
        }
    }

    public BoundStatement bind(String text, Literal... parameterValues) {
        return Binder.bind(catalog, Iterables.getOnlyElement(SqlParser.parse(text)), List.of(parameterValues));
    }
}
