package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.parser.Token.Kind;
import dev.lockstep.sql.statement.Statement;
import dev.lockstep.sql.syntax.ExpressionSyntax;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CopyFromSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CopyToSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.CreateView;
import dev.lockstep.sql.syntax.StatementSyntax.DeclareSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ExplainSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ExplainViewSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.QueryStatement;
import dev.lockstep.sql.syntax.StatementSyntax.SessionCommand;
import dev.lockstep.sql.syntax.StatementSyntax.SubscribeSyntax;
import dev.lockstep.sql.syntax.TableSyntax.NamedTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Dispatches on a statement's first keyword, and parses the statements that wrap a query or a subscription. */
final class StatementParser {
    private static final Set<String> UNSUPPORTED_COMMANDS = Keywords.splitWords("""
            call checkpoint cluster do execute import listen load merge move notify prepare reassign
            reindex security""");
    private static final Set<String> LEGACY_COPY_OPTIONS = Set.of("delimiter", "null", "quote", "escape", "encoding");

    private final TokenStream tokens;
    private final QueryParser queries;

    StatementParser(TokenStream tokens) {
        this.tokens = tokens;
        this.queries = new QueryParser(tokens);
    }

    StatementSyntax parseStatement() {
        if (tokens.isAtQuery() || tokens.isAt("subscribe")) {
            return parseRowSource();
        }
        Token first = tokens.advance();
        String keyword = first.kind() == Kind.WORD ? first.text() : "";
        return switch (keyword) {
            case "insert" -> new WriteParser(tokens, queries).parseInsert();
            case "update" -> new WriteParser(tokens, queries).parseUpdate();
            case "delete" -> new WriteParser(tokens, queries).parseDelete();
            case "truncate" -> new WriteParser(tokens, queries).parseTruncate();
            case "create", "alter", "drop" -> parseDefinition(keyword);
            case "grant", "revoke" -> new AccessParser(tokens).parseGrants(keyword.equals("grant"));
            case "lock" -> new ValidatedCommandParser(tokens, queries).parseLock();
            case "copy" -> parseCopy();
            case "declare" -> parseDeclare();
            case "explain" -> parseExplain();
            case "analyze", "vacuum" ->
                skipStatement(Ascii.toUpperCase(keyword), "the engine needs no maintenance or statistics");
            case "comment" -> new SchemaParser(tokens, queries).parseComment();
            case "refresh" -> new SchemaParser(tokens, queries).parseRefresh();
            default -> parseSessionCommand(keyword, first);
        };
    }

    private StatementSyntax parseSessionCommand(String keyword, Token first) {
        Statement statement = new SessionParser(tokens).parseCommand(keyword);
        if (statement != null) {
            return new SessionCommand(statement);
        } else if (UNSUPPORTED_COMMANDS.contains(keyword)) {
            throw SqlErrors.createUnsupported(Ascii.toUpperCase(keyword));
        }
        throw tokens.createSyntaxError(first, "expected a statement");
    }

    /** Accepts a statement that cannot change any result. */
    private StatementSyntax skipStatement(String commandTag, String reason) {
        while (!tokens.isAtStatementEnd()) {
            tokens.advance();
        }
        return new SessionCommand(
                new Statement.ChangeCatalog(commandTag, null, List.of(commandTag + " has no effect: " + reason)));
    }

    private StatementSyntax parseDefinition(String keyword) {
        if (keyword.equals("create") && tokens.accept("snapshot")) {
            boolean ifNotExists = tokens.accept("if", "not", "exists");
            return new StatementSyntax.CreateSnapshotSyntax(
                    tokens.expectIdentifier(), ifNotExists, OptionParser.parseWithOptions(tokens));
        } else if (keyword.equals("drop") && tokens.accept("snapshot")) {
            boolean ifExists = tokens.accept("if", "exists");
            return new StatementSyntax.DropSnapshotSyntax(tokens.expectIdentifier(), ifExists);
        }
        if (tokens.acceptAny("user", "role")) {
            AccessParser parser = new AccessParser(tokens);
            return keyword.equals("drop")
                    ? parser.parseDropUsers()
                    : parser.parseUserDefinition(keyword.equals("create"));
        }
        if (keyword.equals("create") && tokens.accept("index")) {
            return new IndexParser(tokens, queries).parseCreate();
        } else if (keyword.equals("drop") && tokens.accept("index")) {
            return new IndexParser(tokens, queries).parseDrop();
        }
        SchemaParser parser = new SchemaParser(tokens, queries);
        return switch (keyword) {
            case "create" -> parser.parseCreate();
            case "alter" -> parser.parseAlter();
            default -> parser.parseDrop();
        };
    }

    private StatementSyntax parseRowSource() {
        if (tokens.accept("subscribe")) {
            return parseSubscribe();
        }
        return queries.parseQueryStatement();
    }

    private StatementSyntax parseSubscribe() {
        tokens.accept("to");
        List<String> viewNames = tokens.parseList(tokens::expectRelationName);
        Map<String, String> options = OptionParser.parseWithOptions(tokens);
        ExpressionSyntax after = queries.getExpressionParser().parseClause("after");
        return new SubscribeSyntax(
                viewNames, options.isEmpty() ? OptionParser.parseWithOptions(tokens) : options, after);
    }

    private StatementSyntax parseDeclare() {
        String cursorName = tokens.expectIdentifier();
        tokens.refuse("a BINARY cursor", "binary");
        tokens.acceptAny("insensitive", "asensitive");
        tokens.refuse("a SCROLL cursor", "scroll");
        tokens.accept("no", "scroll");
        tokens.expect("cursor");
        boolean withHold = !tokens.accept("without", "hold") && tokens.accept("with", "hold");
        tokens.expect("for");
        return new DeclareSyntax(cursorName, withHold, parseRowSource());
    }

    private StatementSyntax parseExplain() {
        boolean analyzes = tokens.accept("analyze") || tokens.accept("analyse") || tokens.accept("(", "analyze", ")");
        if (tokens.isAt("(") && !tokens.isAtParenthesizedQuery()) {
            throw SqlErrors.createUnsupported("EXPLAIN with options");
        }
        tokens.accept("verbose");
        if (tokens.isAtQuery()) {
            return new ExplainSyntax(queries.parseQuery(), analyzes);
        } else if (tokens.accept("create")) {
            if (new SchemaParser(tokens, queries).parseCreate() instanceof CreateView view) {
                return new ExplainSyntax(view.query(), analyzes);
            }
        } else if (tokens.accept("dataflow")) {
            return new ExplainViewSyntax(null, analyzes);
        } else if (tokens.accept("materialized", "view")
                || tokens.accept("view")
                || !tokens.peek().matchesAny(Set.of("insert", "update", "delete"))) {
            return new ExplainViewSyntax(tokens.expectRelationName(), analyzes);
        }
        throw SqlErrors.createUnsupported("EXPLAIN of anything but a query or a view");
    }

    private StatementSyntax parseCopy() {
        StatementSyntax source;
        if (tokens.isAt("(")) {
            source = tokens.parseParenthesized(this::parseRowSource);
        } else {
            String name = tokens.expectRelationName();
            List<String> columnNames = tokens.parseOptionalIdentifiers();
            if (tokens.accept("from")) {
                return new CopyFromSyntax(name, columnNames, parseCopyOptions("stdin"));
            }
            source = new QueryStatement(QueryParser.createTableQuery(new NamedTable(name, true), columnNames), null);
        }
        tokens.expect("to");
        return new CopyToSyntax(source, parseCopyOptions("stdout"));
    }

    private Map<String, String> parseCopyOptions(String stream) {
        if (tokens.isAt(Kind.STRING) || tokens.isAt("program")) {
            throw SqlErrors.createUnsupported("COPY with a file or program on the server");
        }
        tokens.expect(stream);
        tokens.accept("with");
        Map<String, String> options = tokens.isAt("(")
                ? OptionParser.parseOptions(tokens, Set.of("force_quote", "force_null", "force_not_null"))
                : parseLegacyCopyOptions();
        tokens.refuse("COPY with WHERE", "where");
        return options;
    }

    private Map<String, String> parseLegacyCopyOptions() {
        Map<String, String> options = new LinkedHashMap<>();
        while (true) {
            if (tokens.isAt("csv") || tokens.isAt("binary")) {
                options.put("format", tokens.advance().text());
            } else if (tokens.isAt("header") || tokens.isAt("freeze")) {
                options.put(tokens.advance().text(), "true");
            } else if (tokens.peek().matchesAny(LEGACY_COPY_OPTIONS)) {
                String name = tokens.advance().text();
                tokens.accept("as");
                options.put(name, tokens.expectString());
            } else {
                tokens.refuse("FORCE outside a parenthesized option list", "force");
                return options;
            }
        }
    }
}
