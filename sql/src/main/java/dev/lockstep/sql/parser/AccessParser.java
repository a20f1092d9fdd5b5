package dev.lockstep.sql.parser;

import com.google.common.base.Ascii;
import dev.lockstep.plan.catalog.Privilege;
import dev.lockstep.sql.SqlErrors;
import dev.lockstep.sql.syntax.StatementSyntax;
import dev.lockstep.sql.syntax.StatementSyntax.ChangeGrants;
import dev.lockstep.sql.syntax.StatementSyntax.DefineUser;
import dev.lockstep.sql.syntax.StatementSyntax.DropUsers;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Parses the statements on users and grants, each after its leading keywords. */
final class AccessParser {
    private static final Set<String> WRITE_COMMANDS = Set.of("insert", "update", "delete");

    private final TokenStream tokens;

    AccessParser(TokenStream tokens) {
        this.tokens = tokens;
    }

    StatementSyntax parseUserDefinition(boolean isNew) {
        String name = tokens.expectIdentifier();
        tokens.accept("with");
        String password = null;
        Boolean superuser = null;
        while (!tokens.isAtStatementEnd()) {
            if (tokens.accept("password") || tokens.accept("encrypted", "password")) {
                password = tokens.expectString();
            } else if (tokens.isAt("superuser") || tokens.isAt("nosuperuser")) {
                superuser = tokens.advance().matches("superuser");
            } else if (!tokens.accept("login")) {
                throw SqlErrors.createUnsupported("the user attribute " + Ascii.toUpperCase(tokens.expectLabel()));
            }
        }
        return new DefineUser(name, isNew, password, superuser);
    }

    StatementSyntax parseDropUsers() {
        boolean ifExists = tokens.accept("if", "exists");
        return new DropUsers(tokens.parseList(tokens::expectIdentifier), ifExists);
    }

    StatementSyntax parseGrants(boolean isGrant) {
        Set<Privilege> privileges = parsePrivileges(isGrant);
        tokens.refuse("a grant on columns", "(");
        tokens.expect("on");
        List<String> relationNames = List.of();
        if (tokens.accept("all", "tables")) {
            tokens.accept("in", "schema", "public");
        } else {
            tokens.accept("table");
            relationNames = tokens.parseList(tokens::expectRelationName);
        }
        tokens.expect(isGrant ? "to" : "from");
        List<String> userNames = tokens.parseList(tokens::expectIdentifier);
        tokens.refuse("WITH GRANT OPTION", "with");
        return new ChangeGrants(isGrant, privileges, relationNames, userNames);
    }

    private Set<Privilege> parsePrivileges(boolean isGrant) {
        if (tokens.accept("all")) {
            tokens.accept("privileges");
            return isGrant ? EnumSet.of(Privilege.READ, Privilege.WRITE) : EnumSet.allOf(Privilege.class);
        }
        List<String> names = tokens.parseList(tokens::expectLabel);
        Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
        for (String name : names) {
            if (isGrant && WRITE_COMMANDS.contains(name) && !names.containsAll(WRITE_COMMANDS)) {
                throw SqlErrors.createUnsupported(
                        "a grant of only some of INSERT, UPDATE and DELETE, which together are WRITE,");
            }
            privileges.add(
                    switch (name) {
                        case "read", "select" -> Privilege.READ;
                        case "write", "insert", "update", "delete" -> Privilege.WRITE;
                        case "admin" -> Privilege.ADMIN;
                        default -> throw SqlErrors.createUnsupported("the privilege " + Ascii.toUpperCase(name));
                    });
        }
        return privileges;
    }
}
