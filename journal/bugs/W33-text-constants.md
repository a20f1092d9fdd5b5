# W33: two forms of text constant matched other rows

**Found by** an independent model-run test of the clients, compared with PostgreSQL.

**How it showed.** `DELETE ... WHERE name = ANY ('{Sato<U+3000>}')` deleted `Sato`. `name = N'EUR '` matched `'EUR '`, where
PostgreSQL matches `'EUR'`.

**Cause.** `String.strip` removes Unicode white space, and PostgreSQL only ASCII white space. The lexer read `N'...'` as `text`,
whereas its type is `char(n)`.

**Fix.** Array elements lose only ASCII white space. An `N'...'` constant is refused (see W40) with `0A000`, because
`char(n)` is not supported.

**Cost.** That refusal.

**Tests.** `ScriptTest` with `written-forms.sql`.
