"""asyncpg, which is all binary and reads pg_type for whatever it has no codec for."""

import asyncio
import datetime
import decimal

import asyncpg


async def main():
    connection = await asyncpg.connect()
    print(await connection.fetch("SELECT * FROM defects ORDER BY id"))
    print(await connection.fetchrow("SELECT $1::severity[], $2::depot.metres", ["low"], decimal.Decimal("1.5")))
    print(await connection.fetchval("SELECT r FROM depot.repairs r WHERE visit = $1", 2))
    print(await connection.fetchval("SELECT ROW(1, 'a'::text, 1.5)"))

    statement = await connection.prepare("SELECT code FROM routes WHERE id = ANY ($1) AND opened < $2 LIMIT $3")
    print([parameter.name for parameter in statement.get_parameters()])
    print(await statement.fetch([1], datetime.date(2000, 1, 1), 5))

    await connection.executemany("INSERT INTO routes (code) VALUES ($1)", [["a"], ["b"]])
    print(await connection.copy_records_to_table("routes", records=[("c", None)], columns=["code", "name"]))
    async with connection.transaction(isolation="serializable"):
        print([row["code"] async for row in connection.cursor("SELECT code FROM routes ORDER BY id", prefetch=2)])

    # The cached statement goes stale, and asyncpg prepares it again.
    print(await connection.fetchrow("SELECT * FROM depot.repairs WHERE visit = 1"))
    await connection.execute("ALTER TABLE depot.repairs ADD crew text DEFAULT 'night'")
    print(await connection.fetchrow("SELECT * FROM depot.repairs WHERE visit = 1"))

    try:
        await connection.execute("SELECT pg_sleep(60)", timeout=0.1)
    except asyncio.TimeoutError:
        print("cancelled", await connection.fetchval("SELECT 1"))

    heard = asyncio.Queue()
    await connection.add_listener("news", lambda *notification: heard.put_nowait(notification[2:]))
    async with asyncpg.create_pool(min_size=2, max_size=2) as pool:
        await pool.execute("NOTIFY news, 'hello'")
    print(await heard.get())
    await connection.close()


asyncio.run(main())
