//! The facts that can take long to find, such as the number of conflicts after a large merge.
//!
//! Anybody may ask for a report, and that must neither take long nor cost the node much. So one survey runs at a time, a slow
//! one is followed by a long rest, and a report that cannot wait for the next makes do with the last.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use serde::{Deserialize, Serialize};
use siding_net::{Effort, Network};
use siding_values::{Error, Result};

use crate::collection::Collection;
use crate::{Sources, sql};

const PATIENCE: Duration = Duration::from_secs(2);
/// A survey that is quicker than this needs no rest.
const QUICK: Duration = Duration::from_millis(250);
const REST_PER_SURVEY: u32 = 10;
/// A page that is left open must not keep a tablet's link busy.
const ASK_DEPOTS_EVERY: Duration = Duration::from_secs(10);
const DEPOTS_PATIENCE: Duration = Duration::from_millis(100);

#[derive(Clone, Serialize)]
pub(crate) struct Survey {
    pub conflicts: Vec<ConflictCount>,
    pub lost_updates: u64,
    /// Strict writers' transactions whose outcome is not known here.
    pub in_doubt: u64,
    pub collection: Collection,
    /// Those of the last day that have not been undone.
    pub mass_deletes: Vec<MassDelete>,
    /// The tables whose closed rows wait for a second full depot or a backup.
    pub awaiting_backup: Vec<String>,
    /// What the ageing of old rows waits for.
    pub ageing: Vec<String>,
    /// `None` on a depot, which is not wiped, and where it would take long to find.
    pub safety: Option<Safety>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MassDelete {
    pub transaction_id: String,
    pub peer: String,
    pub table_name: String,
    pub rows: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ConflictCount {
    pub kind: String,
    pub count: u64,
}

/// What `siding.is_safe()` says.
#[derive(Clone, Serialize)]
pub(crate) struct Safety {
    pub is_safe: bool,
    pub unsafe_because: Option<String>,
}

impl Safety {
    fn find(network: &Network) -> Result<Option<Self>> {
        let own = network.membership().roster().local();
        if own
            .map_err(Error::internal)?
            .is_none_or(|it| it.role().is_depot())
        {
            return Ok(None);
        }
        let effort = Effort {
            reuse: ASK_DEPOTS_EVERY,
            ..Effort::of(DEPOTS_PATIENCE)
        };
        let risk = network.safety(effort).risk_to_everything();
        let risk = risk.map_err(Error::internal)?;
        Ok(Some(Self {
            is_safe: risk.is_none(),
            unsafe_because: risk.map(|it| it.to_string()),
        }))
    }
}

#[derive(Deserialize)]
struct Rule {
    object: String,
}

#[derive(Deserialize)]
struct Count {
    count: u64,
}

impl Survey {
    fn take(
        Sources {
            store,
            engine,
            network,
            ..
        }: &Sources,
    ) -> Result<Self> {
        let login = || engine.administrator();
        let conflicts = "SELECT kind, count(*) FROM siding.conflicts GROUP BY kind ORDER BY kind";
        let in_doubt = sql::rows::<Count>(engine, login(), "SELECT count(*) FROM siding.in_doubt")?;
        let mass_deletes = "SELECT transaction_id, coalesce(written_by, 'a peer') AS peer, coalesce(table_name, '') AS table_name, rows
             FROM siding.mass_deletes WHERE NOT is_undone AND applied_at > now() - interval '1 day'";
        let awaiting = "SELECT object FROM siding.rules WHERE rule = 'awaits_backup'";
        let awaiting = sql::rows::<Rule>(engine, login(), awaiting)?;
        Ok(Self {
            awaiting_backup: awaiting.into_iter().map(|it| it.object).collect(),
            ageing: engine.ageing_warnings()?,
            safety: Safety::find(network)?,
            mass_deletes: sql::rows(engine, login(), mass_deletes)?,
            conflicts: sql::rows(engine, login(), conflicts)?,
            lost_updates: siding_tables::count_lost_updates(&store.snapshot())?,
            in_doubt: in_doubt.iter().map(|row| row.count).sum(),
            collection: Collection::new(network.collections().map_err(Error::internal)?),
        })
    }
}

#[derive(Default)]
pub(crate) struct Surveyor(Arc<(Mutex<State>, Condvar)>);

#[derive(Default)]
struct State {
    latest: Option<Result<Survey>>,
    /// When the latest began.
    began: Option<Instant>,
    running_since: Option<Instant>,
    rests_until: Option<Instant>,
}

impl Surveyor {
    /// `None` while the first is still running.
    pub fn latest(&self, sources: &Sources) -> Option<Result<Survey>> {
        let asked_at = Instant::now();
        let (state, finished) = &*self.0;
        let mut state = state.lock();
        if state.running_since.is_none()
            && state.rests_until.is_none_or(|end| end <= Instant::now())
        {
            state.running_since = self.start(sources.clone());
        }
        if let Some(since) = state.running_since {
            finished.wait_while_until(
                &mut state,
                |state| state.running_since == Some(since),
                since + PATIENCE,
            );
        }
        let (mut latest, is_new) = (state.latest.clone(), state.began >= Some(asked_at));
        drop(state);
        // An operator wipes on a yes, so that is never an earlier one.
        if let Some(Ok(survey)) = &mut latest
            && survey.safety.as_ref().is_some_and(|it| it.is_safe)
            && !is_new
        {
            match Safety::find(&sources.network) {
                Ok(safety) => survey.safety = safety,
                Err(error) => return Some(Err(error)),
            }
        }
        latest
    }

    fn start(&self, sources: Sources) -> Option<Instant> {
        let (shared, started) = (self.0.clone(), Instant::now());
        let survey = move || {
            let survey = siding_store::restart_after_panics(|| Survey::take(&sources));
            let (latest, time) = (Some(survey), started.elapsed());
            let rests_until = (time > QUICK).then(|| Instant::now() + time * REST_PER_SURVEY);
            *shared.0.lock() = State {
                latest,
                began: Some(started),
                running_since: None,
                rests_until,
            };
            shared.1.notify_all();
        };
        let thread = std::thread::Builder::new()
            .name("survey".into())
            .stack_size(siding_store::STACK_BYTES);
        thread.spawn(survey).ok().map(|_| started)
    }
}
