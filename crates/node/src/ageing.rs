//! The timer of the head office's part in ageing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use siding_sql::Engine;
use siding_store::{ScopeSet, Store};

use crate::chore::Chore;

const INTERVAL: Duration = Duration::from_secs(10);
/// Any other node only looks whether it has become a full depot. It may run on a battery.
const IDLE_INTERVAL: Duration = Duration::from_secs(600);
/// A roll call can last for weeks, and a pass looks at every tablet's answer.
const REST_PER_PASS: u32 = 10;
const LONGEST_REST: Duration = Duration::from_secs(40);

pub fn start(store: &Arc<Store>, engine: &Arc<Engine>) -> Result<Chore> {
    let (store, engine) = (store.clone(), engine.clone());
    Chore::start("ageing", move |bell| {
        let mut rest = Duration::ZERO;
        loop {
            let is_full_depot = *store.snapshot().holdings() == ScopeSet::Everything;
            bell.pause(if is_full_depot {
                INTERVAL + rest
            } else {
                IDLE_INTERVAL
            });
            if bell.is_stopped() {
                return;
            }
            let began = Instant::now();
            if let Err(error) = engine.age_on_time(&|| bell.is_stopped()) {
                tracing::warn!(%error, hint = "it is tried again; check the disk", "could not age old rows");
            }
            rest = LONGEST_REST.min(began.elapsed() * REST_PER_PASS);
        }
    })
}
