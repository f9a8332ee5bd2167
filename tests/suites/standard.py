"""Writes TPC-H and TPC-DS as suites for `siding-lab standard`: `standard.py FOLDER TPCH_SCALE TPCDS_SCALE`."""
import re
import sys
from importlib import import_module, resources
from pathlib import Path

# Any other table's key is its first column.
KEYS = {
    "partsupp": "ps_partkey, ps_suppkey",
    "lineitem": "l_orderkey, l_linenumber",
    "store_sales": "ss_item_sk, ss_ticket_number",
    "store_returns": "sr_item_sk, sr_ticket_number",
    "catalog_sales": "cs_item_sk, cs_order_number",
    "catalog_returns": "cr_item_sk, cr_order_number",
    "web_sales": "ws_item_sk, ws_order_number",
    "web_returns": "wr_item_sk, wr_order_number",
    "inventory": "inv_date_sk, inv_item_sk, inv_warehouse_sk",
}
# TPC-H allows an index on each foreign key.
TPCH_INDEXES = ["lineitem (l_partkey, l_suppkey)", "lineitem (l_suppkey)", "orders (o_custkey)",
                "partsupp (ps_suppkey)", "customer (c_nationkey)", "supplier (s_nationkey)"]


def write(folder: Path, suite: str, generator: str, scale: float, indexes: list[str]) -> None:
    connection = import_module("duckdb").connect()
    package = Path(str(resources.files(f"duckdb_extension_{suite}")))
    connection.load_extension(str(next(package.rglob("*.duckdb_extension"))))
    connection.execute(f"CALL {generator}(sf = {scale})")
    folder = folder / suite
    quoted = str(folder).replace("'", "''")
    connection.execute(f"EXPORT DATABASE '{quoted}' (FORMAT csv, HEADER false)")
    (folder / "load.sql").unlink()

    schema = (folder / "schema.sql").read_text()
    for table, first in re.findall(r"CREATE TABLE (\w+)\((\w+)", schema):
        schema += f"ALTER TABLE {table} ADD PRIMARY KEY ({KEYS.get(table, first)});\n"
    schema += "".join(f"CREATE INDEX ON {index};\n" for index in indexes)
    (folder / "schema.sql").write_text(schema)
    for number, query in connection.execute(f"FROM {suite}_queries()").fetchall():
        (folder / f"q{number:02}.sql").write_text(query)


if __name__ == "__main__":
    write(Path(sys.argv[1]), "tpch", "dbgen", float(sys.argv[2]), TPCH_INDEXES)
    write(Path(sys.argv[1]), "tpcds", "dsdgen", float(sys.argv[3]), [])
