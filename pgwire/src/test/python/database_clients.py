"""Prints what asyncpg, SQLAlchemy and pandas read from the server that libpq's variables name."""

import asyncio
from decimal import Decimal

import asyncpg
import pandas
import sqlalchemy


async def run_asyncpg() -> None:
    async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
        await pool.copy_records_to_table("accounts", records=[(4, Decimal("1.005"))], columns=["id", "balance"])
        print(await pool.fetchval("SELECT array_agg(balance ORDER BY id) FROM accounts WHERE id = ANY($1)", [4, 1]))
        async with pool.acquire() as connection, connection.transaction(), connection.transaction():
            print(await connection.execute("DELETE FROM accounts WHERE id = ANY($1)", [4, 9]))


def run_sqlalchemy() -> None:
    engine = sqlalchemy.create_engine("postgresql+psycopg2://")
    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, views=True)
    for name, table in sorted(metadata.tables.items()):
        print(name, [(column.name, str(column.type), column.primary_key, column.nullable) for column in table.columns])
    frame = pandas.DataFrame({"id": [5], "balance": [0.5]})
    frame.to_sql("accounts", engine, if_exists="append", index=False)
    frame.to_sql("frames", engine, index=False)
    print(pandas.read_sql("accounts", engine).balance.sum(), pandas.read_sql("TABLE frames", engine).balance[0])


asyncio.run(run_asyncpg())
run_sqlalchemy()
