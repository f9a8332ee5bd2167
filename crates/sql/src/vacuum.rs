//! `VACUUM FULL`, which writes this node's files anew. The store compacts itself, so a plain `VACUUM` has nothing to do.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use siding_store::STACK_BYTES;
use siding_syntax::ast::{Name, NamedOption, OptionValue};
use siding_tables::from_store;
use siding_values::{Result, bail, error};

use crate::administration::from_network;
use crate::runner::Runner;
use crate::settings::parse_boolean;

const INTERRUPT_INTERVAL: Duration = Duration::from_millis(50);

pub fn is_full(options: &[NamedOption]) -> Result<bool> {
    let option = options.iter().rfind(|option| option.name == "full");
    match option.map(|option| &option.value) {
        Some(OptionValue::Text(text)) => {
            parse_boolean(text).ok_or_else(|| error!(SYNTAX_ERROR, "full requires a Boolean value"))
        }
        value => Ok(value.is_some()),
    }
}

/// All tables share the files, so naming `tables` only decides who may ask.
pub fn rewrite_files(runner: &Runner, tables: &[(Name, Vec<String>)]) -> Result<()> {
    let authority = runner.authority();
    let may_ask = if tables.is_empty() {
        authority.owns_everything() || runner.catalog().tables().any(|it| authority.owns(it.oid))
    } else {
        let is_owned = |(name, _): &(Name, _)| runner.check_owner_of_relation(name).is_ok();
        tables.iter().any(is_owned)
    };
    if !may_ask {
        runner.warn(error!(
            WARNING,
            "skipping VACUUM FULL, since only a table's owner can ask for it"
        ));
        return Ok(());
    }
    // A snapshot keeps all that it can see.
    runner.forget_snapshot();
    let network = &runner.engine().network;
    network.forget_replaced_values().map_err(from_network)?;
    let (store, (done, outcome)) = (runner.engine().database.store().clone(), mpsc::channel());
    // A compaction cannot be called off, so a statement that is cancelled leaves it running.
    let thread = std::thread::Builder::new().name("purge".into());
    (thread.stack_size(STACK_BYTES))
        .spawn(move || _ = done.send(store.purge()))
        .map_err(from_store)?;
    loop {
        match outcome.recv_timeout(INTERRUPT_INTERVAL) {
            Ok(purged) => return purged.map_err(from_store),
            Err(RecvTimeoutError::Timeout) => runner.session.connection.interrupt().check()?,
            Err(RecvTimeoutError::Disconnected) => bail!(INTERNAL_ERROR, "VACUUM FULL has failed"),
        }
    }
}
