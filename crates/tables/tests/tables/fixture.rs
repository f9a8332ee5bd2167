//! A database with one table of integers.

use std::sync::Arc;

use siding_store::Options;
use siding_tables::catalog::*;
use siding_tables::{Database, Isolation, RowId, Scan, Store, Transaction};
use siding_values::{NoSession, Type, Value};
use tempfile::TempDir;

pub const COLUMNS: [usize; 3] = [0, 1, 2];

pub struct Fixture {
    pub database: Arc<Database>,
    _folder: TempDir,
}

impl Fixture {
    pub fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let store =
            Store::open(folder.path(), Options::default(), Database::empty_schema()).unwrap();
        Self {
            database: Database::new(Arc::new(store)).unwrap(),
            _folder: folder,
        }
    }

    pub fn begin(&self) -> Transaction {
        self.database.connect().begin(Isolation::ReadCommitted)
    }
}

pub fn create_table(transaction: &Transaction, schema: Oid) -> Oid {
    let oid = transaction.new_oid(ObjectKind::Table, schema, "t").unwrap();
    let table = TableDefinition {
        merge: None,
        priority: None,
        set_aside: None,
        partitioned: None,
        retention: None,
        materialized: None,
        ignores_foreign_keys: false,
        replication: Default::default(),
        advice: Default::default(),
        oid,
        schema,
        name: "t".into(),
        scope: ScopeRule::Global,
        scope_options: Default::default(),
        options: Vec::new(),
    };
    transaction
        .define(Definition::Table(table), &NoSession)
        .unwrap();
    for name in ["a", "b", "c"] {
        let column = Column::new(
            transaction.new_oid(ObjectKind::Column, oid, name).unwrap(),
            oid,
            name,
            Type::INT4,
        );
        transaction
            .define(Definition::Column(column), &NoSession)
            .unwrap();
    }
    oid
}

pub fn create_index(transaction: &Transaction, table: Oid, name: &str, keys: Vec<IndexKey>) {
    let index = Index {
        oid: transaction.new_oid(ObjectKind::Index, table, name).unwrap(),
        table,
        name: name.into(),
        method: "btree".into(),
        keys,
        include: Vec::new(),
        predicate: None,
        unique: false,
        nulls_not_distinct: false,
        exclusion: Vec::new(),
        options: Vec::new(),
    };
    transaction
        .define(Definition::Index(index), &NoSession)
        .unwrap();
}

pub fn drain(mut scan: Scan) -> Vec<(RowId, Vec<Value>)> {
    let mut row = vec![Value::Null; COLUMNS.len()];
    std::iter::from_fn(|| Some((scan.next(&mut row).unwrap()?, row.clone()))).collect()
}
