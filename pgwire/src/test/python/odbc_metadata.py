"""Prints what psqlODBC reads from the server that libpq's variables name."""

import os

import pyodbc

CONNECTION_FORMAT = "DRIVER=PostgreSQL Unicode;SERVER={PGHOST};PORT={PGPORT};DATABASE={PGDATABASE};UID={PGUSER};PWD={PGPASSWORD}"


def print_metadata() -> None:
    cursor = pyodbc.connect(CONNECTION_FORMAT.format_map(os.environ)).cursor()
    print([(row.table_name, row.table_type) for row in cursor.tables(schema="public")])
    print([(row.column_name, row.type_name, row.column_size, row.nullable) for row in cursor.columns("accounts")])
    print([(row.column_name, row.key_seq) for row in cursor.primaryKeys("order")])
    print([(row.index_name, row.column_name) for row in cursor.statistics("order")])
    print(cursor.foreignKeys("accounts").fetchall())
    print(cursor.execute("SELECT balance FROM accounts WHERE id = ?", 2).fetchall())


print_metadata()
