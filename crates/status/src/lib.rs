//! How a node stands: in a terminal, in a browser and for Prometheus.
//!
//! `report.rs` gathers the facts once, and the three views only lay them out, so they cannot disagree. A report names nodes
//! and counts things. Addresses and rows are added only for a login, and rows are read by SQL under that login (`conflicts.rs`).

// The facts.
mod caller;
mod collection;
mod conflicts;
mod lost_updates;
mod nodes;
mod placement;
mod report;
mod sql;
mod survey;

// The views.
mod metrics;
mod views;
mod wording;

// HTTP.
mod listener;
mod logins;
mod routes;

use std::sync::Arc;
use std::time::Instant;

use siding_net::Network;
use siding_sql::Engine;
use siding_store::Store;
use siding_wire::Server;

use conflicts::Pages;
pub use listener::{Serving, serve};
pub use nodes::{Selection, Show};

/// The parts of a running node that are reported on.
#[derive(Clone)]
pub struct Sources {
    pub store: Arc<Store>,
    pub network: Arc<Network>,
    pub engine: Arc<Engine>,
    pub server: Arc<Server>,
}

/// Reports on one node.
pub struct Watcher {
    sources: Sources,
    started: Instant,
    survey: survey::Surveyor,
}

impl Watcher {
    pub fn new(sources: Sources) -> Arc<Self> {
        Arc::new(Self {
            sources,
            started: Instant::now(),
            survey: Default::default(),
        })
    }

    /// The report for a terminal, or in JSON. It has rows, so it is only for someone who could read the node's folder.
    pub fn print(&self, selection: &Selection, json: bool) -> String {
        let mut report = self.report(selection, report::Audience::LoggedIn);
        self.add_rows(
            &mut report,
            self.sources.engine.administrator(),
            Pages::FIRST,
        );
        if json {
            serde_json::to_string_pretty(&report).expect("reports serialise") + "\n"
        } else {
            views::text(&report)
        }
    }
}
