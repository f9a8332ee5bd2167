//! A transaction that is too large costs an error, and nothing after it.

use siding_tables::catalog::PUBLIC_SCHEMA;
use siding_values::{NoSession, SqlState, Value};

use crate::fixture::*;

#[test]
fn uncommitted_writes_stop_at_the_limit_and_give_their_memory_back() {
    let fixture = Fixture::new();
    fixture.database.limit_pending_writes(4 << 20);
    let setup = fixture.begin();
    let oid = create_table(&setup, PUBLIC_SCHEMA);
    setup.commit().unwrap();

    let insert = |count: i64| {
        let transaction = fixture.begin();
        let table = transaction.catalog().table(oid).cloned().unwrap();
        (0..count).try_for_each(|n| {
            transaction
                .insert(&table, &mut vec![Value::Int(n); 3], &NoSession)
                .map(drop)
        })?;
        transaction.commit()
    };
    assert_eq!(insert(100_000).unwrap_err().state, SqlState::OUT_OF_MEMORY);
    for _ in 0..3 {
        insert(8000).unwrap();
    }
    let transaction = fixture.begin();
    assert_eq!(
        transaction
            .snapshot()
            .committed_rows(transaction.catalog().table(oid).unwrap()),
        24_000
    );
}
