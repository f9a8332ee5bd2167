//! All that is reported, gathered at one moment. Its JSON is what `siding status --json` prints.

use std::path::Path;
use std::time::SystemTime;

use serde::Serialize;
use siding_members::{Member, listed};
use siding_net::{Outdated, PeerReport};
use siding_sql::Login;
use siding_store::{Reached, ScopeSet, Store};

use crate::conflicts::{self, Conflict, Pages};
use crate::lost_updates::{self, LostUpdate};
use crate::nodes::{self, Listing, RunningTransfer, seconds};
use crate::placement::Placement;
use crate::sql::{self, PAGE_ROWS};
use crate::survey::Survey;
use crate::{Selection, Sources, Watcher};

/// The same as the log's.
const NOTABLE_SKEW_MICROS: u64 = 5_000_000;
/// No more shared names than this get a warning.
const NAMES_MAX: usize = 5;

/// Who a report is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Audience {
    /// Whoever reaches the port. They are shown no address.
    Anybody,
    LoggedIn,
}

#[derive(Serialize)]
pub(crate) struct Report {
    /// Seconds since 1970, as all times here are.
    pub now: u64,
    pub node: ThisNode,
    /// What needs an operator, and what to do about it.
    pub warnings: Vec<String>,
    pub on_no_peer: Unsynced,
    pub on_no_depot: Unsynced,
    pub attachments_on_no_depot: Undelivered,
    pub transfers: Vec<RunningTransfer>,
    /// `None` but on a depot of a fleet with regional depots.
    pub placement: Option<Placement>,
    /// `None` while the node is catching up, or the first is being taken.
    #[serde(flatten)]
    pub survey: Option<Survey>,
    /// Some of the conflicts, for someone who may see rows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rows: Vec<Conflict>,
    /// Some of the lost updates, likewise.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lost_rows: Vec<LostUpdate>,
    pub nodes: Listing,
    /// The nodes that are on the release before this one, if this node lists the fleet.
    pub to_upgrade: ToUpgrade,
}

#[derive(Serialize)]
pub(crate) struct ThisNode {
    pub name: String,
    pub key: String,
    pub version: &'static str,
    /// Whether it is too old for a feature of its fleet, or for a peer that it has met.
    pub needs_upgrade: bool,
    pub holds: String,
    /// Whether `nodes` has the whole fleet, and not just the peers.
    pub lists_fleet: bool,
    /// Whether it says how far each node has delivered.
    pub lists_deliveries: bool,
    /// Whether each of this tablet's depots has lost the rest of the fleet.
    pub depot_cut_off: bool,
    /// How far this tablet's clock is behind its own last write.
    pub clock_behind_seconds: u64,
    pub ready: bool,
    pub waiting_because: Option<String>,
    /// Whether it is ready, and not shut out of its fleet.
    pub healthy: bool,
    pub shut_out_because: Option<String>,
    pub up_seconds: u64,
    pub sync_address: Option<String>,
    pub rows: u64,
    pub disk_bytes: u64,
    pub sessions: u64,
    pub connections: u64,
    pub refused_connections: u64,
}

#[derive(Default, Serialize)]
pub(crate) struct ToUpgrade {
    pub count: u64,
    /// The first few.
    pub names: Option<String>,
}

#[derive(Default, Serialize)]
pub(crate) struct Unsynced {
    pub commits: u64,
    pub oldest_at: Option<u64>,
}

#[derive(Default, Serialize)]
pub(crate) struct Undelivered {
    pub count: u64,
    pub bytes: u64,
    /// `None` while none is being sent.
    pub seconds_left: Option<u64>,
}

impl Watcher {
    pub(crate) fn report(&self, selection: &Selection, audience: Audience) -> Report {
        let network = &self.sources.network;
        let (roster, mut peers, mut warnings) =
            (network.membership().roster(), network.peers(), Vec::new());
        let own = roster.local().unwrap_or_default();
        let mut node = self.describe(own.as_ref(), &peers);
        if audience == Audience::Anybody {
            self.hide_addresses(&mut node, &mut peers);
        }
        if let Some(reason) = &node.shut_out_because {
            warnings.push(format!(
                "This node is shut out, so its commits reach nobody: {reason}."
            ));
        }
        let unknown = network.unknown_features();
        if !unknown.is_empty() {
            let why = siding_net::must_be_upgraded(&unknown);
            warnings.push(format!("It still delivers its work, but {why}."));
        }
        if let Some(names) = listed(network.cut_off_depots()) {
            warnings.push(format!(
                "{names} can reach no other depot, so this node may lack the fleet's latest changes, and its own work gets no \
                 further. Check that depot's network."
            ));
        }
        if node.clock_behind_seconds > 0 {
            warnings.push(format!(
                "This node's clock is {} behind its own last write, so its writes may lose merges. Set the clock.",
                crate::wording::duration(node.clock_behind_seconds.into())
            ));
        }
        warnings.extend(warnings_about_disk(&self.sources.store));
        if let Some(names) = listed(network.missing_scopes()).filter(|_| node.ready) {
            warnings.push(format!(
                "This node has yet to fetch scope {names}, so its queries find no row there. Keep it connected to a depot."
            ));
        }
        let mut members = roster.members().unwrap_or_else(|error| {
            warnings.push(format!("The fleet's members cannot be read: {error}."));
            Vec::new()
        });
        let mut shared_names = roster.shared_names(&members).unwrap_or_default();
        if !node.lists_fleet {
            shared_names.retain(|name, _| *name == node.name);
            members.retain(|member| peers.iter().any(|peer| peer.node == Some(member.node)));
        }
        members.retain(|member| member.node != self.sources.store.node());
        for (name, nodes) in shared_names.iter().take(NAMES_MAX) {
            let keys = listed(nodes.iter().map(ToString::to_string)).unwrap_or_default();
            warnings.push(format!(
                "The nodes with the keys {keys} share the name \"{name}\". Revoke all but one by their keys, and \
                 start each of those with a --name of its own and a new invite."
            ));
        }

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
        warnings.extend(warnings_about(&peers, survey.as_ref()));
        let mut placement = None;
        if node.ready && own.is_some_and(|own| own.role().is_depot()) {
            if let Ok(count @ 1..) = network.attachments_to_take_over() {
                warnings.push(format!(
                    "This depot has yet to fetch at least {count} attachments from before it was given its scopes. \
                     Retire no other depot until it has."
                ));
            }
            match network.coverage() {
                Ok(coverage) => {
                    warnings.extend(coverage.warnings());
                    placement = Placement::new(coverage);
                }
                Err(error) => warnings.push(format!("The copies cannot be counted: {error}.")),
            }
        }
        let unsynced = |reached| {
            let found = network.unsynced(reached);
            found.map(|it| Unsynced {
                commits: it.commits,
                oldest_at: Some(it.oldest_time / 1_000_000),
            })
        };
        let undelivered = network.undelivered().unwrap_or_else(|error| {
            warnings.push(format!("The attachments cannot be counted: {error}."));
            None
        });
        let undelivered = undelivered.map(|it| Undelivered {
            count: it.count,
            bytes: it.bytes,
            seconds_left: it.time_left.map(|time| time.as_secs() + 1),
        });
        let mut to_upgrade = ToUpgrade::default();
        if node.lists_fleet
            && let Ok(left) = network
                .membership()
                .members_below(siding_members::own_levels().newest)
        {
            to_upgrade.count = left.len() as u64;
            to_upgrade.names = listed(left.iter().map(|it| &it.name));
        }
        Report {
            now: seconds(SystemTime::now()),
            to_upgrade,
            node,
            warnings,
            on_no_peer: unsynced(Reached::Peer).unwrap_or_default(),
            on_no_depot: unsynced(Reached::Depot).unwrap_or_default(),
            attachments_on_no_depot: undelivered.unwrap_or_default(),
            transfers: nodes::transfers(&peers),
            placement,
            survey,
            rows: Vec::new(),
            lost_rows: Vec::new(),
            nodes: selection.apply(nodes::gather(
                &peers,
                members,
                &network.last_seen(),
                &network.delivered_through(),
            )),
        }
    }

    /// It comes before the search, which would otherwise let anybody guess an address piece by piece.
    fn hide_addresses(&self, node: &mut ThisNode, peers: &mut [PeerReport]) {
        let hide = |text: String| self.sources.network.without_addresses(&text);
        node.sync_address = None;
        node.waiting_because = node.waiting_because.take().map(hide);
        // The configured peers come first, and only they can lack a name.
        for (number, peer) in (1..).zip(peers) {
            peer.name.get_or_insert_with(|| format!("peer {number}"));
            peer.address.clear();
            peer.last_error = peer.last_error.take().map(hide);
        }
    }

    fn describe(&self, own: Option<&Member>, peers: &[PeerReport]) -> ThisNode {
        let Sources {
            store,
            network,
            server,
            ..
        } = &self.sources;
        let (connections, readiness, snapshot) =
            (server.statistics(), network.readiness(), store.snapshot());
        let shut_out = network.shut_out();
        ThisNode {
            name: own.map_or_else(|| store.node().to_string(), |own| own.name.clone()),
            key: store.node().to_string(),
            version: env!("CARGO_PKG_VERSION"),
            needs_upgrade: !network.unknown_features().is_empty()
                || peers
                    .iter()
                    .any(|it| it.outdated == Some(Outdated::ThisNode)),
            holds: own.map_or_else(String::new, |own| own.scopes.to_string()),
            lists_fleet: *snapshot.holdings() == ScopeSet::Everything
                || network.local_address().is_some(),
            lists_deliveries: *snapshot.holdings() == ScopeSet::Everything,
            depot_cut_off: !network.cut_off_depots().is_empty(),
            clock_behind_seconds: network
                .clock_lag()
                .ok()
                .flatten()
                .map_or(0, |it| it.as_secs()),
            ready: readiness.is_ok(),
            healthy: readiness.is_ok() && shut_out.is_none(),
            shut_out_because: shut_out.map(|reason| reason.to_string()),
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

fn warnings_about_disk(store: &Store) -> impl Iterator<Item = String> {
    let mut warnings = Vec::new();
    if store.is_damaged() || store.needs_salvage() {
        warnings.push(
            "The database is damaged. The node mends itself once a peer with all of its scopes is connected, if \
             the disk has room. Otherwise stop it, and restore a backup or run `siding salvage`.",
        );
    }
    if store.room() == 0 {
        warnings.push("The disk is full or failing, so nothing can be written. Free some space, or mend the disk.");
    } else if store.is_nearly_full() {
        warnings.push("The disk is nearly full, so large writes may fail. Free some space.");
    }
    warnings.into_iter().map(str::to_owned)
}

fn warnings_about(peers: &[PeerReport], survey: Option<&Survey>) -> impl Iterator<Item = String> {
    let names = |is_meant: fn(&PeerReport) -> bool| {
        listed(peers.iter().filter(|peer| is_meant(peer)).map(nodes::name))
    };
    let refusing = names(|peer| peer.is_refusing).map(|names| {
        format!("This node is refused by {names}. The last error in siding.peers says what to do.")
    });
    let newer = names(|peer| peer.outdated == Some(Outdated::ThisNode)).map(|names| {
        format!(
            "This node cannot sync with the later release of Siding on {names}. Upgrade this node."
        )
    });
    let older = names(|peer| peer.outdated == Some(Outdated::Peer)).map(|names| {
        format!("This node cannot sync with an earlier release of Siding. Upgrade {names}.")
    });
    let cloned = names(|peer| peer.is_cloned).map(|names| {
        format!(
            "Copies of one folder are running as {names}. They have one key, so revoking one revokes all. Let them \
             sync, then empty all but one, and give each of those a --name of its own and a new invite."
        )
    });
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
    let mass_deletes = survey.into_iter().flat_map(|survey| &survey.mass_deletes);
    let mass_deletes = Vec::from_iter(mass_deletes.map(|it| {
        format!(
            "One transaction of {} has deleted {} rows of {}. If that was a mistake, call siding.undelete('{}') on a full depot.",
            it.peer, it.rows, it.table_name, it.transaction_id
        )
    }));
    let awaiting_backup = survey.and_then(|it| listed(it.awaiting_backup.iter().cloned()));
    let awaiting_backup = awaiting_backup.map(|tables| {
        format!(
            "The closed rows of {tables} are read-only, and cannot move to their scopes until a second full depot or a backup has them. \
             Run `siding backup` on the depot that owns the schema."
        )
    });
    [refusing, newer, older, cloned, held_back, skewed, in_doubt]
        .into_iter()
        .flatten()
        .chain(awaiting_backup)
        .chain(survey.map(|it| it.ageing.clone()).unwrap_or_default())
        .chain(mass_deletes)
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

impl Watcher {
    /// Adds one page of the conflicts that `login` can read, and one of the lost updates.
    pub(crate) fn add_rows(&self, report: &mut Report, login: Login, pages: Pages) {
        let Some(survey) = &report.survey else {
            return;
        };
        let engine = &self.sources.engine;
        let offset = |page: u32| u64::from(page.saturating_sub(1)) * PAGE_ROWS;
        let mut warn = |list: &str, error: siding_values::Error| {
            report
                .warnings
                .push(format!("The {list} cannot be read: {}.", error.message));
        };
        if !survey.conflicts.is_empty() {
            match sql::rows(
                engine,
                login.clone(),
                &conflicts::query(offset(pages.conflicts)),
            ) {
                Ok(rows) => report.rows = rows,
                Err(error) => warn("conflicts", error),
            }
        }
        if survey.lost_updates > 0 {
            match sql::rows(
                engine,
                login,
                &lost_updates::query(offset(pages.lost_updates)),
            ) {
                Ok(rows) => report.lost_rows = rows,
                Err(error) => warn("lost updates", error),
            }
        }
    }
}
