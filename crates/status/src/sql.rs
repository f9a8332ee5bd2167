//! Running a query in a session of its own, with no socket.

use std::sync::Arc;

use serde::de::DeserializeOwned;
use siding_sql::{Client, Engine, Login, Reply, Startup};
use siding_values::{Error, Result};

/// How many rows of a list one page shows.
pub(crate) const PAGE_ROWS: u64 = 25;

/// The rows of `query`, each made into a `T` by the names of its columns.
pub(crate) fn rows<T: DeserializeOwned>(
    engine: &Arc<Engine>,
    login: Login,
    query: &str,
) -> Result<Vec<T>> {
    let parameters = [
        ("application_name", "siding status"),
        ("search_path", "pg_catalog"),
        ("timezone", "UTC"),
    ];
    let parameters = parameters
        .map(|(name, value)| (name.to_owned(), value.to_owned()))
        .into();
    let database = engine.database_name().to_owned();
    let mut session = engine.connect(Startup {
        login,
        database,
        parameters,
        address: None,
        server_address: None,
        wake: Box::new(|| ()),
    })?;
    let mut collector = Collector(Vec::new());
    session.simple_query(
        &format!("SELECT row_to_json(found) FROM ({query}) found"),
        &mut collector,
    )?;
    Ok(collector.0)
}

struct Collector<T>(Vec<T>);

impl<T: DeserializeOwned> Client for Collector<T> {
    fn send(&mut self, reply: Reply<'_>) -> Result<()> {
        // The count of fields, and the only one's length.
        const HEADER_BYTES: usize = 6;
        if let Reply::DataRow(row) = reply {
            self.0
                .push(serde_json::from_slice(&row[HEADER_BYTES..]).map_err(Error::internal)?);
        }
        Ok(())
    }

    fn receive_copy_data(&mut self) -> Result<Option<bytes::Bytes>> {
        Ok(None)
    }
}
