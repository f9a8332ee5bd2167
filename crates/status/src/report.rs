//! All that is reported, gathered at one moment. Its JSON is what `siding status --json` prints.

use std::path::Path;
use std::time::SystemTime;

use serde::Serialize;
use siding_members::Member;
use siding_net::PeerReport;
use siding_store::{Holdings, Reached};

use crate::conflicts::Conflict;
use crate::nodes::{self, Listing, RunningTransfer, seconds};
use crate::survey::Survey;
use crate::{Selection, Sources, Watcher};

/// The same as the log's.
const NOTABLE_SKEW_MICROS: u64 = 5_000_000;
/// A warning names no more nodes than this.
const NAMES_MAX: usize = 5;

#[derive(Serialize)]
pub(crate) struct Report {
    /// Seconds since 1970, as all times here are.
    pub now: u64,
    pub node: ThisNode,
    /// What needs an operator, and what to do about it.
    pub warnings: Vec<String>,
    pub on_no_peer: Unsynced,
    pub on_no_depot: Unsynced,
    pub transfers: Vec<RunningTransfer>,
    /// `None` while the node is catching up, or the first is being taken.
    #[serde(flatten)]
    pub survey: Option<Survey>,
    /// Some of the conflicts, for someone who may see rows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rows: Vec<Conflict>,
    pub nodes: Listing,
}

#[derive(Serialize)]
pub(crate) struct ThisNode {
    pub name: String,
    pub key: String,
    pub version: &'static str,
    pub holds: String,
    /// Whether `nodes` has the whole fleet, and not just the peers.
    pub lists_fleet: bool,
    pub ready: bool,
    pub waiting_because: Option<String>,
    pub up_seconds: u64,
    pub sync_address: Option<String>,
    pub rows: u64,
    pub disk_bytes: u64,
    pub sessions: u64,
    pub connections: u64,
    pub refused_connections: u64,
}

#[derive(Default, Serialize)]
pub(crate) struct Unsynced {
    pub commits: u64,
    pub oldest_at: Option<u64>,
}

impl Watcher {
    pub(crate) fn report(&self, selection: &Selection) -> Report {
        let network = &self.sources.network;
        let (roster, peers, mut warnings) =
            (network.membership().roster(), network.peers(), Vec::new());
        let own = roster.local().unwrap_or_default();
        let node = self.describe(own.as_ref());
        let members = match node.lists_fleet {
            true => roster.members(),
            false => peers
                .iter()
                .filter_map(|peer| roster.member(peer.node?).transpose())
                .collect(),
        };
        let mut members = members.unwrap_or_else(|error| {
            warnings.push(format!("The fleet's members cannot be read: {error}."));
            Vec::new()
        });
        members.retain(|member| member.node != self.sources.store.node());

        let survey = node
            .ready
            .then(|| self.survey.latest(&self.sources))
            .flatten()
            .and_then(|survey| {
                survey
                    .inspect_err(|error| {
                        warnings.push(format!(
                            "Conflicts and deleted rows cannot be counted: {}.",
                            error.message
                        ))
                    })
                    .ok()
            });
        warnings.extend(
            own.and_then(|own| own.shut_out)
                .map(|why| format!("This node is shut out: {why}.")),
        );
        warnings.extend(warnings_about(&peers, survey.as_ref()));
        let unsynced = |reached| {
            let found = network.unsynced(reached);
            found.map(|it| Unsynced {
                commits: it.commits,
                oldest_at: Some(it.oldest_time / 1_000_000),
            })
        };
        Report {
            now: seconds(SystemTime::now()),
            node,
            warnings,
            on_no_peer: unsynced(Reached::Peer).unwrap_or_default(),
            on_no_depot: unsynced(Reached::Depot).unwrap_or_default(),
            transfers: nodes::transfers(&peers),
            survey,
            rows: Vec::new(),
            nodes: selection.apply(nodes::gather(&peers, members, &network.last_seen())),
        }
    }

    fn describe(&self, own: Option<&Member>) -> ThisNode {
        let Sources {
            store,
            network,
            server,
            ..
        } = &self.sources;
        let (connections, readiness, snapshot) =
            (server.statistics(), network.readiness(), store.snapshot());
        ThisNode {
            name: own.map_or_else(|| store.node().to_string(), |own| own.name.clone()),
            key: store.node().to_string(),
            version: env!("CARGO_PKG_VERSION"),
            holds: own.map_or_else(String::new, |own| own.scopes.to_string()),
            lists_fleet: *snapshot.holdings() == Holdings::Everything
                || network.local_address().is_some(),
            ready: readiness.is_ok(),
            waiting_because: readiness.err(),
            up_seconds: self.started.elapsed().as_secs(),
            sync_address: network.local_address().map(|address| address.to_string()),
            rows: snapshot.user_rows(),
            disk_bytes: size(store.folder()),
            sessions: connections.sessions as u64,
            connections: connections.accepted,
            refused_connections: connections.refused,
        }
    }
}

fn warnings_about(peers: &[PeerReport], survey: Option<&Survey>) -> impl Iterator<Item = String> {
    let names = |is_meant: fn(&PeerReport) -> bool| {
        let names = Vec::from_iter(
            peers
                .iter()
                .filter(|peer| is_meant(peer))
                .filter_map(|peer| peer.name.as_deref()),
        );
        let (named, others) = names.split_at(names.len().min(NAMES_MAX));
        let others = if others.is_empty() {
            String::new()
        } else {
            format!(" and {} more", others.len())
        };
        (!named.is_empty()).then(|| named.join(", ") + &others)
    };
    let held_back = names(|peer| peer.held_back).map(|names| {
        format!(
            "Changes from {names} are held back until the rest of a transaction arrives. Connect the node that has \
             the rest; if it is lost for good, call siding.release."
        )
    });
    let skewed = names(|peer| {
        peer.clock_skew_micros
            .is_some_and(|skew| skew.unsigned_abs() > NOTABLE_SKEW_MICROS)
    });
    let skewed = skewed.map(|names| {
        format!("This node's clock differs from that of {names}, so a later write may lose a merge. Set the clocks.")
    });
    let in_doubt = survey.filter(|survey| survey.in_doubt > 0).map(|survey| {
        format!(
            "{} strict transactions wait for their writers to say how they ended. If a writer is lost for good, \
             see siding.in_doubt and siding.settle.",
            survey.in_doubt
        )
    });
    [held_back, skewed, in_doubt].into_iter().flatten()
}

/// Files come and go meanwhile, and those that cannot be read count for nothing.
fn size(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path).into_iter().flatten().flatten();
    let sizes = entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?)));
    sizes
        .map(|(path, found)| {
            if found.is_dir() {
                size(&path)
            } else {
                found.len()
            }
        })
        .sum()
}
