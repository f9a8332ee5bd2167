//! A stolen tablet whose store is written directly, as altered software could, and that then syncs
//! with running nodes.

use siding_fleet::{Link, Node};
use siding_lab::bench::stopped_node::with_store;
use siding_store::{
    Ceiling, Cell, ColumnId, Document, HybridTimestamp, Location, RowId, RowKey, ScopeId, Store,
    TableId, Version, WriterId, system_clock,
};

use crate::support::*;

const DEFINITIONS: TableId = TableId(1);
const NODES: TableId = TableId(8);
const INVITES: TableId = TableId(9);
const DEPOTS_FLOORS: TableId = TableId(11);
const TABLETS_FLOORS: TableId = TableId(17);
const MARKS: TableId = TableId(18);

/// Stops the node, has `forge` write to its store, and starts it again.
fn tamper(node: &mut Node, forge: impl FnOnce(&Store) + Send) {
    node.stop().unwrap();
    with_store(node.data(), |store| {
        forge(store);
        Ok(())
    })
    .unwrap();
    node.restart().unwrap();
}

fn documents(store: &Store, table: TableId) -> Vec<(RowKey, Document)> {
    let rows = store.snapshot().rows(table).documents();
    rows.map(Result::unwrap).collect()
}

/// Announces each cell of the table that `change` is true of, as `change` has left it.
fn forge_cells(store: &Store, table: TableId, change: impl Fn(&mut Cell) -> bool) {
    let mut write_set = store.draft(&store.snapshot());
    let mut forged = 0;
    for (key, document) in documents(store, table) {
        let mut cells = document.into_cells();
        cells.retain_mut(&change);
        for cell in &mut cells {
            cell.seal = None;
            forged += 1;
        }
        write_set.adopt(key, Document::from_cells(cells)).unwrap();
    }
    assert!(forged > 0, "{table:?} has nothing to forge");
    store.commit(write_set).unwrap();
}

/// The greatest version that peers take from a tablet.
fn greatest_version() -> Version {
    let top = Ceiling::Low.at(system_clock());
    Version {
        time: HybridTimestamp {
            floors: [top, top],
            micros: top,
        },
        author: WriterId::MAX,
    }
}

fn raise(cell: &mut Cell) -> bool {
    cell.version = greatest_version();
    true
}

/// An integer as a cell has it.
fn number(value: i64) -> Vec<u8> {
    siding_values::cell::to_vec(&value.into())
}

fn table_id(node: &Node, name: &str) -> TableId {
    TableId(node.number(&format!("SELECT '{name}'::regclass::oid::bigint")) as u32)
}

fn sync_all(nodes: &[&Node]) {
    for node in nodes.iter().chain(nodes) {
        node.wait_for_sync().unwrap();
    }
}

const SCHEMA: &str = "
    CREATE TABLE defects (id int PRIMARY KEY, region int);
    CREATE TABLE readings (id int PRIMARY KEY, defect int REFERENCES defects);
    SELECT siding.set_scope_column('defects', 'region'), siding.set_scope_parent('readings', 'defect');
    INSERT INTO defects VALUES (100, 3)";
const READINGS: &str = "SELECT id FROM readings ORDER BY id";
const ORPHANS: &str =
    "SELECT row_data->>'id' FROM siding.conflicts WHERE kind = 'foreign_key' ORDER BY 1";

/// Has a depot give an orphan of scope 4 a parent in scope 5. Once that orphan has moved, the
/// depot has looked at all the others.
fn wait_for_upkeep(depot: &Node, crew: &(Node, Link)) {
    depot.run("INSERT INTO defects VALUES (99, 4)");
    crew.0.wait_for_sync().unwrap();
    crew.1.cut();
    depot.run("DELETE FROM defects WHERE id = 99");
    crew.0.run("INSERT INTO readings VALUES (99, 99)");
    crew.1.heal();
    crew.0.wait_for_sync().unwrap();
    depot.run("INSERT INTO defects VALUES (99, 5)");
    crew.0
        .eventually("SELECT id FROM readings WHERE id = 99", &[]);
}

#[test]
fn a_key_in_a_depots_name_draws_no_children() {
    let fleet = fleet();
    let depot = found(&fleet, SCHEMA);
    let (mut thief, _link) = enrol(&fleet, "thief", &depot, &["3"]);
    let crew = enrol(&fleet, "crew", &depot, &["4"]);
    depot.run("INSERT INTO defects VALUES (1, 4), (2, 4)");
    crew.0.wait_for_sync().unwrap();
    crew.1.cut();
    depot.run("DELETE FROM defects WHERE id = 1");
    crew.0.run("INSERT INTO readings VALUES (1, 1), (2, 2)");
    crew.1.heal();
    crew.0.wait_for_sync().unwrap();

    // It inserts both keys as the depot's writer, and at a time before the depot did.
    let defects = table_id(&depot, "defects");
    tamper(&mut thief, |store| {
        let (_, genuine) = documents(store, defects).remove(0);
        let mut write_set = store.draft(&store.snapshot());
        for id in [1, 2] {
            let key = RowKey::new(defects, store.new_row_id(defects, ScopeId::named("3")));
            let mut cells = genuine.cells().to_vec();
            for cell in &mut cells {
                cell.version.time.micros -= 1000;
                if cell.value[..] == number(100) {
                    cell.value = number(id).into();
                }
            }
            write_set.adopt(key, Document::from_cells(cells)).unwrap();
        }
        store.commit(write_set).unwrap();
    });
    thief.wait_for_sync().unwrap();
    depot.expect(
        "SELECT id FROM defects WHERE region = 3 ORDER BY id",
        &["1", "2", "100"],
    );

    depot.fails("INSERT INTO readings VALUES (3, 2)", "42501");
    depot.run("DELETE FROM defects WHERE id = 2 AND region = 4");
    wait_for_upkeep(&depot, &crew);
    sync_all(&[&thief, &crew.0]);
    thief.expect(READINGS, &[]);
    crew.0.expect(READINGS, &["1", "2"]);
    depot.expect(ORPHANS, &["1", "2"]);
    assert_sound(&depot);
}

/// Writes `new` over each cell of these rows that has `old`, in scope 3 and without moving them.
fn replace_number(store: &Store, rows: &[RowKey], old: i64, new: i64) {
    let snapshot = store.snapshot();
    let mut write_set = store.draft(&snapshot);
    for &key in rows {
        let mut cells = snapshot.document(key).unwrap().into_cells();
        cells.retain(|cell| cell.value[..] == number(old));
        for cell in &mut cells {
            cell.value = number(new).into();
            cell.version.time.micros += 1;
        }
        write_set.adopt(key, Document::from_cells(cells)).unwrap();
    }
    store.commit(write_set).unwrap();
}

/// The thief names scope 4 in rows of its own, which a depot then moves there. It can fetch those
/// back, so no child may have come to follow them instead of another.
#[test]
fn a_duplicate_that_visits_the_childrens_scope_takes_none_away() {
    let fleet = fleet();
    let depot = found(&fleet, SCHEMA);
    let (mut thief, link) = enrol(&fleet, "thief", &depot, &["3"]);
    let crew = enrol(&fleet, "crew", &depot, &["4"]);
    link.cut();
    thief.run("INSERT INTO defects VALUES (1, 3), (2, 3); SELECT pg_sleep(0.01)");
    crew.0
        .run("INSERT INTO defects VALUES (1, 4), (2, 4); INSERT INTO readings VALUES (1, 1)");
    let defects = table_id(&depot, "defects");
    let mut rows = Vec::new();
    tamper(&mut thief, |store| {
        rows = Vec::from_iter(documents(store, defects).into_iter().map(|(key, _)| key));
        replace_number(store, &rows, 3, 4);
    });
    link.heal();
    sync_all(&[&thief, &crew.0]);
    crew.0.eventually("SELECT count(*) FROM defects", &["5"]);

    crew.0.run("INSERT INTO readings VALUES (2, 2)");
    crew.0.wait_for_sync().unwrap();
    depot.run("INSERT INTO readings VALUES (3, 2)");
    depot.run(
        "DELETE FROM defects WHERE _row_id IN
            (SELECT row_id FROM siding.conflicts WHERE row_data->>'id' = '1' ORDER BY written_at DESC LIMIT 1)",
    );
    wait_for_upkeep(&depot, &crew);
    depot.expect(ORPHANS, &[]);

    thief.wait_for_sync().unwrap();
    tamper(&mut thief, |store| replace_number(store, &rows, 4, 3));
    thief.eventually("SELECT count(*) FROM defects", &["3"]);
    sync_all(&[&thief, &crew.0]);
    thief.expect(READINGS, &[]);
    crew.0.expect(READINGS, &["1", "2", "3"]);
    depot.expect(ORPHANS, &["1"]);
}

/// A floor as it is stored, for a sequence that ascends.
fn floor_at(rank: i128) -> Vec<u8> {
    postcard::to_stdvec(&(true, rank, rank, rank)).unwrap()
}

fn write_floor(store: &Store, table: TableId, sequence: TableId, rank: i128) {
    let key = RowKey::new(table, RowId(u128::from(sequence.0) << 96));
    let snapshot = store.snapshot();
    let seen = snapshot.document(key).unwrap();
    let mut write_set = store.draft(&snapshot);
    let cells = [(ColumnId(1000), floor_at(rank))];
    write_set
        .update(key, &seen, Location::GLOBAL, cells)
        .unwrap();
    store.commit(write_set).unwrap();
}

#[test]
fn a_forged_floor_uses_up_no_other_nodes_values() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (id serial PRIMARY KEY)");
    let (mut thief, _link) = enrol(&fleet, "thief", &depot, &["3"]);
    let (honest, _link) = enrol(&fleet, "honest", &depot, &["4"]);
    let sequence = table_id(&depot, "t_id_seq");
    let insert = "INSERT INTO t DEFAULT VALUES RETURNING id";

    tamper(&mut thief, |store| {
        write_floor(store, TABLETS_FLOORS, sequence, i32::MAX.into());
        forge_cells(store, TABLETS_FLOORS, raise);
    });
    sync_all(&[&thief, &honest]);
    assert!((134_000_000..135_000_000).contains(&depot.number(insert)));
    assert!(honest.number(insert) < 300_000_000);

    // A depot takes even that back, whatever version it has.
    depot.run("TRUNCATE t RESTART IDENTITY");
    depot.expect(insert, &["1"]);
    sync_all(&[&thief, &honest]);
    depot.expect(insert, &["2"]);

    tamper(&mut thief, |store| {
        write_floor(store, DEPOTS_FLOORS, sequence, i32::MAX.into());
    });
    depot.eventually(
        "SELECT last_error LIKE '%may not%' FROM siding.peers WHERE name = 'thief'",
        &["t"],
    );
    depot.expect(insert, &["3"]);
}

/// A mark says which values a node has used, and the node believes it after a restore.
#[test]
fn a_forged_mark_uses_up_no_other_nodes_values() {
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (id serial PRIMARY KEY)");
    let (mut thief, _link) = enrol(&fleet, "thief", &depot, &["3"]);
    let insert = "INSERT INTO t DEFAULT VALUES RETURNING id";
    depot.expect(insert, &["1"]);
    thief.wait_for_sync().unwrap();

    // The founder's mark, made into that of another run which has counted to the end.
    tamper(&mut thief, |store| {
        forge_cells(store, MARKS, |cell| {
            type Start = ((u64, u64, u64), u64, Option<(i64, bool)>);
            let Ok((_, rest)) = postcard::take_from_bytes::<Start>(&cell.value) else {
                return false;
            };
            let start: Start = ((7, 7, 7), 0, Some((i32::MAX.into(), true)));
            let value = [&postcard::to_stdvec(&start).unwrap(), rest].concat();
            cell.value = value.into();
            cell.column.is_user() && raise(cell)
        });
    });
    thief.wait_for_sync().unwrap();
    depot.stop().unwrap();
    depot.restart().unwrap();
    depot.expect(insert, &["2"]);
    thief.wait_for_sync().unwrap();
    assert_eq!(
        thief.value("SELECT siding.fingerprint('3')"),
        depot.value("SELECT siding.fingerprint('3')")
    );
}

#[test]
fn a_definition_that_cannot_be_decoded_is_reported() {
    const DATA_TYPE: ColumnId = ColumnId(35 + 256);
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (gauge int)");
    tamper(&mut depot, |store| {
        store.check_definitions().unwrap();
        forge_cells(store, DEFINITIONS, |cell| {
            cell.value = [0xff][..].into();
            raise(cell) && cell.column == DATA_TYPE
        });
        // This is what stops an upgrade.
        let refusal = store.check_definitions().unwrap_err();
        assert_says(&refusal.to_string(), "cannot be read");
    });
    depot.expect(
        "SELECT object FROM siding.check() WHERE problem LIKE 'the definition of \"gauge\" % cannot be read'",
        &["schema"],
    );
}

#[test]
fn no_statement_passes_over_a_part_of_its_table_that_cannot_be_decoded() {
    /// Only a column has this cell.
    const STORAGE: ColumnId = ColumnId(42 + 256);
    /// Only a change writes this one.
    const VALIDATED: ColumnId = ColumnId(36);
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE t (gauge int); CREATE TABLE u (); ALTER TABLE u ADD CONSTRAINT empty CHECK (false) NOT VALID",
    );
    depot.run("ALTER TABLE u VALIDATE CONSTRAINT empty");
    tamper(&mut depot, |store| {
        forge_cells(store, DEFINITIONS, |cell| {
            cell.value = [0xff][..].into();
            raise(cell) && [STORAGE, VALIDATED].contains(&cell.column)
        });
    });
    for statement in [
        "TABLE t",
        "COPY t TO STDOUT",
        "COPY t FROM STDIN",
        "DELETE FROM t",
        "INSERT INTO u DEFAULT VALUES",
    ] {
        depot.fails(statement, "XX001");
    }
    depot.expect("SELECT count(*) FROM u", &["0"]);
    depot.run("DROP TABLE t, u");
    depot.run("CREATE TABLE t (gauge int); INSERT INTO t VALUES (1435)");
}

#[test]
fn no_statement_passes_over_a_column_that_does_not_say_whose_it_is() {
    /// Only a column has the first. The second has its table.
    const CELLS: [ColumnId; 2] = [ColumnId(42 + 256), ColumnId(33 + 256)];
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (gauge int); CREATE TABLE u ()");
    tamper(&mut depot, |store| {
        let snapshot = store.snapshot();
        let mut definitions = snapshot.rows(DEFINITIONS).documents().map(Result::unwrap);
        let (_, column) = definitions
            .find(|(_, it)| it.cell(CELLS[0]).is_some())
            .unwrap();
        let [storage, table] = CELLS.map(|it| column.cell(it).unwrap().clone());
        forge_cells(store, DEFINITIONS, |cell| {
            let is_meant = [&storage, &table]
                .iter()
                .any(|it| (it.column, it.place) == (cell.column, cell.place));
            cell.value = [0xff][..].into();
            raise(cell) && is_meant
        });
    });
    depot.fails("TABLE t", "XX001");
    depot.expect("SELECT count(*) FROM u", &["0"]);
}

#[test]
fn ddl_beats_definitions_with_the_greatest_version() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (id serial PRIMARY KEY, a text DEFAULT 'old', b int, c int CONSTRAINT low CHECK (c < 5));
         ALTER TABLE t ALTER b TYPE bigint;
         CREATE TABLE doomed (id int); CREATE INDEX by_a ON t (a); CREATE TYPE mood AS ENUM ('sad');
         CREATE VIEW v AS SELECT 1 AS n; CREATE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 1';
         INSERT INTO t (b) VALUES (7)",
    );
    let invite = depot.value("SELECT siding.create_invite()");
    let thief = fleet.node("thief").join(invite);
    let mut thief = thief.peer(depot.sync_address()).start().unwrap();
    let (honest, _link) = enrol(&fleet, "honest", &depot, &["4"]);
    // A former depot's signature still counts.
    depot.run("SELECT siding.set_scopes('thief', ARRAY['3'])");
    thief.wait_for_sync().unwrap();
    tamper(&mut thief, |store| forge_cells(store, DEFINITIONS, raise));
    sync_all(&[&thief, &honest]);

    depot.run(
        "ALTER TABLE t RENAME TO u; ALTER TABLE u RENAME a TO z; ALTER TABLE u ALTER z SET DEFAULT 'new';
         ALTER TABLE u ALTER b TYPE text USING b || '!'; ALTER TABLE u DROP CONSTRAINT low;
         ALTER SEQUENCE t_id_seq INCREMENT 10; DROP INDEX by_a; ALTER TYPE mood RENAME VALUE 'sad' TO 'glad';
         DROP TABLE doomed; CREATE TABLE doomed (other int);
         CREATE OR REPLACE VIEW v AS SELECT 2 AS n;
         CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql AS 'SELECT 2'",
    );
    depot.run("INSERT INTO u (b, c) VALUES ('x', 9)");
    sync_all(&[&thief, &honest]);
    for node in [&depot, &honest, &thief] {
        node.expect("SELECT z, b, c FROM u ORDER BY id", &["old|7!|", "new|x|9"]);
        node.expect(
            "SELECT n, f(), 'glad'::mood, (SELECT count(other) FROM doomed), to_regclass('by_a'),
                (SELECT seqincrement FROM pg_sequence), (SELECT count(*) FROM siding.conflicts) FROM v",
            &["2|2|glad|0||10|0"],
        );
    }
}

/// Forges all that a tablet may sign in the membership: where its rows are, and the claims to
/// invites.
fn forge_membership(store: &Store) {
    const CLAIM_KIND: u32 = 4;
    forge_cells(store, NODES, |cell| {
        cell.column.is_location() && raise(cell)
    });
    forge_cells(store, INVITES, |cell| {
        let is_claim = cell.column.0 >> 27 == CLAIM_KIND;
        (cell.column.is_location() || is_claim) && raise(cell)
    });
}

const IS_REVOKED: &str = "SELECT last_error LIKE '%revoked%' FROM siding.peers";

#[test]
fn a_change_of_scopes_and_a_revocation_beat_membership_with_the_greatest_version() {
    let fleet = fleet();
    let depot = found(&fleet, SCHEMA);
    let (mut thief, _link) = enrol(&fleet, "thief", &depot, &["3"]);
    tamper(&mut thief, forge_membership);
    thief.wait_for_sync().unwrap();

    depot.run("SELECT siding.set_scopes('thief', ARRAY['5'])");
    thief.eventually("SELECT count(*) FROM defects", &["0"]);
    depot.run("SELECT siding.revoke('thief'), siding.distrust('thief')");
    thief.eventually(IS_REVOKED, &["t"]);
    let (newcomer, _link) = enrol(&fleet, "newcomer", &depot, &["3"]);
    let nodes = "SELECT name, scopes FROM siding.nodes ORDER BY name";
    assert_eq!(newcomer.rows(nodes), depot.rows(nodes));
}

/// Of two nodes that used one invite, the one with the earlier claim stays. So a thief can hand
/// the invite to a second key of its own, by making its first claim the later.
#[test]
fn a_tablet_does_not_escape_revocation_by_losing_its_invite_to_another_key() {
    let fleet = fleet();
    let depot = found(&fleet, SCHEMA);
    let (apart, apart_link) = enrol(&fleet, "apart", &depot, &[]);
    let invite = depot.invite(&["3"]).unwrap();
    apart_link.cut();
    let join = |name: &str, through: &Node| {
        let node = fleet.node(name).join(invite.clone());
        let node = node.peer(through.sync_address()).start().unwrap();
        node.wait_for_sync().unwrap();
        node
    };
    let mut thief = join("thief", &depot);
    let second = join("second", &apart);
    tamper(&mut thief, forge_membership);
    thief.wait_for_sync().unwrap();
    apart_link.heal();
    apart.wait_for_sync().unwrap();
    second.wait_for_sync().unwrap();

    depot.run("SELECT siding.revoke('thief')");
    apart.wait_for_sync().unwrap();
    second.eventually(IS_REVOKED, &["t"]);
}

/// Any tablet may still have an edit for a row that 0.3.0 took from every node, and so can fetch it by its
/// scope column. CHANGELOG.md says how to end that.
#[test]
fn rows_that_were_scoped_late_cannot_be_fetched_once_they_are_inserted_again() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE defects (id int PRIMARY KEY, region int);
         CREATE TABLE readings (id int PRIMARY KEY, defect int REFERENCES defects);
         INSERT INTO defects VALUES (1, 4), (2, 5); INSERT INTO readings VALUES (1, 1), (2, 2)",
    );
    let (mut thief, _link) = enrol(&fleet, "thief", &depot, &["3"]);
    let (defects, mut rows) = (table_id(&depot, "defects"), Vec::new());
    tamper(&mut thief, |store| rows = documents(store, defects));
    let fetch = |thief: &mut Node, (key, row): &(RowKey, Document)| {
        tamper(thief, |store| {
            let is_region =
                |cell: &&Cell| cell.value[..] == number(4) || cell.value[..] == number(5);
            let mut region = row.columns().find(is_region).unwrap().clone();
            region.value = number(3).into();
            raise(&mut region);
            let mut write_set = store.draft(&store.snapshot());
            write_set
                .adopt(*key, Document::from_cells(vec![region]))
                .unwrap();
            store.commit(write_set).unwrap();
        });
        sync_all(&[thief]);
    };
    crate::thefts::scope_as_0_3_0_did(&mut depot, "region", 3..=7);
    thief.wait_for_sync().unwrap();
    depot.run("SELECT siding.set_scope_parent('readings', 'defect')");
    back_up_if_awaited(&depot);
    thief.wait_for_sync().unwrap();
    fetch(&mut thief, &rows[0]);
    thief.expect(READINGS, &["1"]);

    depot.run(
        "CREATE TEMP TABLE d AS TABLE defects; CREATE TEMP TABLE r AS TABLE readings;
         TRUNCATE defects, readings; INSERT INTO defects TABLE d; INSERT INTO readings TABLE r",
    );
    fetch(&mut thief, &rows[1]);
    thief.expect(READINGS, &["1"]);
    depot.expect("TABLE defects ORDER BY id", &["1|3", "2|5"]);
}
