//! A panic in a statement costs its transaction and nothing else.
//!
//! No SQL is known to cause one. So the engine runs in this process, and panics when it hands its client a row.

use std::sync::Arc;

use bytes::Bytes;
use siding_net::{Config, Network};
use siding_sql::{Client, Engine, Reply, Session, Startup};
use siding_store::{Options, Store};
use siding_tables::Database;
use siding_values::Result;

/// Counts rows, or panics at the first.
struct Rows(Option<usize>);

impl Client for Rows {
    fn send(&mut self, reply: Reply<'_>) -> Result<()> {
        if let Reply::DataRow(_) = reply {
            *self.0.as_mut().expect("this panic is on purpose") += 1;
        }
        Ok(())
    }

    fn receive_copy_data(&mut self) -> Result<Option<Bytes>> {
        Ok(None)
    }
}

fn count(session: &mut Session, sql: &str) -> Result<usize> {
    let mut rows = Rows(Some(0));
    session
        .simple_query(sql, &mut rows)
        .map(|()| rows.0.unwrap())
}

#[test]
fn the_transaction_is_rolled_back_its_locks_go_and_the_session_lives() {
    let folder = tempfile::tempdir().unwrap();
    let store =
        Arc::new(Store::open(folder.path(), Options::default(), Database::empty_schema()).unwrap());
    let network = Network::start(
        store.clone(),
        Config::new("node", folder.path().join("staging")),
    )
    .unwrap();
    let engine = Engine::new(
        Database::new(store).unwrap(),
        Arc::new(network),
        "siding",
        1 << 30,
    )
    .unwrap();
    engine.set_administrator("siding", "siding").unwrap();
    let [mut unlucky, mut other] = [(); 2].map(|()| {
        let (login, wake) = (engine.login("siding").unwrap().unwrap(), Box::new(|| ()));
        engine
            .connect(Startup {
                login,
                database: "siding".into(),
                parameters: vec![],
                address: None,
                server_address: None,
                wake,
            })
            .unwrap()
    });

    count(&mut unlucky, "CREATE TABLE t (id int PRIMARY KEY)").unwrap();
    count(
        &mut unlucky,
        "BEGIN; LOCK t; INSERT INTO t VALUES (1); SAVEPOINT s",
    )
    .unwrap();
    let error = unlucky
        .simple_query("INSERT INTO t VALUES (2) RETURNING id", &mut Rows(None))
        .unwrap_err();
    assert_eq!(error.state.as_str(), "XX000");
    assert_eq!(
        count(&mut other, "INSERT INTO t VALUES (1); TABLE t"),
        Ok(1)
    );
    assert_eq!(
        count(&mut unlucky, "TABLE t").unwrap_err().state.as_str(),
        "25P02"
    );
    assert_eq!(
        count(&mut unlucky, "COMMIT; INSERT INTO t VALUES (2); TABLE t"),
        Ok(2)
    );
}
