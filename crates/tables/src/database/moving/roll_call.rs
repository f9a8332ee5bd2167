//! Finding out that no member writes a table's closed rows any more, and beforehand that none is away.
//!
//! Answers are rows of the global scope. A batch is a whole snapshot, so whoever has a node's answer has all that the
//! node wrote there before, and the record of each newcomer that it had let in. Nobody has to ask: a node that has a
//! closed row answers. An answer names a *closure*, which is a table with the very writes that made its rule, so it
//! counts for nothing once that rule has been taken back.
//!
//! It also names the *caller*: the depot that is to move the rows, in its present incarnation. One that is restored, or that takes over from
//! another, may not know of a move that was made already, and to repeat that would bring deleted rows back. So it needs new answers. A node
//! that has seen the move gives none, and sends the move instead.
//!
//! ```text
//! table     row    column   value
//! ANSWERS   node   16       the closures that it keeps to, of 8 bytes each
//!                  17       the last probe that it has heard
//! PROBES    one    16       8 random bytes while a depot asks who is there, and otherwise nothing
//!                  17       the caller's key and incarnation, or nothing for a founder that has never gone back
//! ```
//!
//! Answers are not signed. A false one lets rows move early, and the edits that they miss are listed.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_members::Roster;
use siding_store::{
    ColumnId, Document, Location, NodeId, RowId, RowKey, ScopeId, Snapshot, Store, TableId,
};
use siding_values::Result;

use crate::database::Database;
use crate::derive::closing::{is_confined, rule_chain, rule_times, tables_with_closed_rows};
use crate::derive::earlier_rows::{self, Call};
use crate::errors::{from_members, from_store};
use crate::interrupt::Interrupt;
use crate::schema::catalog::Table;
use crate::schema::catalog::identity::stable_hash;

/// Signed as the membership is, so that no tablet can make the whole fleet write.
pub(crate) const PROBES: TableId = TableId(14);
const PROBE_ROW: RowKey = RowKey {
    table: PROBES,
    row: RowId(1),
};
const PROBE: ColumnId = ColumnId(16);
const CALLER: ColumnId = ColumnId(17);

const ANSWERS: TableId = TableId(24);
const CLOSURES: ColumnId = ColumnId(16);
const ECHO: ColumnId = ColumnId(17);

/// Those who have not answered a probe count as away once nobody else has for this long.
const PROBE_PATIENCE: Duration = Duration::from_secs(5);
/// How long an answer waits for the commits that are under way, before it is put off.
const COMMIT_PATIENCE: Duration = Duration::from_millis(100);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

type Closure = [u8; 8];

/// This node's part in roll calls.
#[derive(Default)]
pub(crate) struct RollCall {
    /// Each commit has a clone from before it reads the schema until it has ended.
    commits: Mutex<Arc<()>>,
    /// Held while answering.
    coming: Mutex<ComingAnswer>,
    /// Held throughout a probe.
    probing: Mutex<()>,
}

#[derive(Default)]
struct ComingAnswer {
    closures: BTreeSet<Closure>,
    /// The commits that may not know of those.
    earlier_commits: Vec<Weak<()>>,
}

impl RollCall {
    /// No answer passes a commit that has this, unless the commit knows of its closure.
    pub fn begin_commit(&self) -> Arc<()> {
        Arc::clone(&self.commits.lock())
    }

    /// Gives the answers that are due. False if one has to wait for a commit.
    pub(crate) fn answer(&self, store: &Store) -> Result<bool> {
        let coming = &mut *self.coming.lock();
        let (stored, key) = (store.snapshot(), row_of(store.node()));
        let own = stored.document(key).map_err(from_store)?;
        let probe = stored.document(PROBE_ROW).map_err(from_store)?;
        if let Some(probe) = probe.value(PROBE).filter(|it| !it.is_empty())
            && own.value(ECHO) != Some(probe)
        {
            write(store, key, ECHO, probe)?;
        }

        let (given, mut due) = (closures_in(&own), BTreeSet::new());
        let (catalog, closed) = (
            Database::catalog_of(&stored),
            tables_with_closed_rows(&stored)?,
        );
        // A late child of a closed row is closed too, and then needs no roll call of its own.
        for table in catalog.tables().filter(|_| !closed.is_empty()) {
            if rule_chain(catalog, table).any(|it| closed.iter().any(|parent| parent.oid == it.oid))
            {
                due.extend(closure_of(&stored, table)?);
            }
        }
        let calls = earlier_rows::calls(&stored)?;
        let regions = regions_to_answer_in(&stored, store.node(), &calls)?;
        if due.is_subset(&given) && regions.is_empty() {
            return Ok(true);
        }
        let mut heard = due.clone();
        heard.extend(
            calls
                .iter()
                .map(|it| (stable_hash(&it.id) as u64).to_be_bytes()),
        );
        if !self.have_earlier_commits_ended(coming, &heard) {
            return Ok(false);
        }
        for region in regions {
            earlier_rows::answer(store, region, &calls)?;
        }
        if due.is_subset(&given) {
            return Ok(true);
        }
        // A late insert may yet come for a table whose rows have moved, and then needs no second roll call.
        for table in catalog.tables().filter(|it| is_confined(catalog, it)) {
            due.extend(closure_of(&stored, table)?.filter(|it| given.contains(it)));
        }
        write(store, key, CLOSURES, Vec::from_iter(due).as_flattened())?;
        Ok(true)
    }

    fn have_earlier_commits_ended(
        &self,
        coming: &mut ComingAnswer,
        due: &BTreeSet<Closure>,
    ) -> bool {
        let mut deadline = Instant::now();
        if coming.closures != *due {
            coming.closures.clone_from(due);
            let earlier = std::mem::take(&mut *self.commits.lock());
            coming.earlier_commits.push(Arc::downgrade(&earlier));
            deadline += COMMIT_PATIENCE;
        }
        loop {
            coming.earlier_commits.retain(|it| it.strong_count() > 0);
            if coming.earlier_commits.is_empty() || Instant::now() >= deadline {
                return coming.earlier_commits.is_empty();
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// The names of those `members` that are away. Connections would not tell: most members call another depot or a
    /// mate, and a link that has just died looks alive. So they are asked.
    pub fn find_absent(
        &self,
        store: &Store,
        members: Vec<NodeId>,
        interrupt: &Interrupt,
    ) -> Result<Vec<String>> {
        let _probing = self.probing.lock();
        let probe: [u8; 8] = rand::random();
        write(store, PROBE_ROW, PROBE, &probe)?;
        let absent = wait_for_echoes(store, members, &probe, interrupt);
        write(store, PROBE_ROW, PROBE, &[])?;
        names(&store.snapshot(), &absent?)
    }
}

/// Those with a call for [earlier rows](earlier_rows) that `node`, which is this one, has yet to answer.
fn regions_to_answer_in(
    stored: &Snapshot,
    node: NodeId,
    calls: &[Arc<Call>],
) -> Result<BTreeSet<ScopeId>> {
    let mut regions = BTreeSet::new();
    for call in calls {
        regions.extend((!call.is_answered_by(stored, node)?).then_some(call.region));
    }
    if !regions.is_empty() {
        // One that it is giving up waits for its hand-over instead.
        let own = Roster::new(stored).local().map_err(from_members)?;
        regions.retain(|region| own.as_ref().is_some_and(|it| it.holdings.contains(*region)));
    }
    Ok(regions)
}

/// Makes this node the caller, unless it is. The answers that any other was given then count for nothing.
pub(super) fn become_caller(store: &Store) -> Result<()> {
    let (stored, incarnation) = (store.snapshot(), store.incarnation());
    let own = [&store.node().0[..], &incarnation.to_be_bytes()].concat();
    let row = stored.document(PROBE_ROW).map_err(from_store)?;
    let is_caller = match row.value(CALLER) {
        Some(caller) => caller == own,
        None => {
            let member = Roster::new(&stored).local().map_err(from_members)?;
            incarnation == 0 && member.is_some_and(|it| it.seat == 0)
        }
    };
    if is_caller {
        return Ok(());
    }
    write(store, PROBE_ROW, CALLER, &own)
}

/// Returns those that stay silent.
fn wait_for_echoes(
    store: &Store,
    mut silent: Vec<NodeId>,
    probe: &[u8],
    interrupt: &Interrupt,
) -> Result<Vec<NodeId>> {
    let mut heard_at = Instant::now();
    while !silent.is_empty() && heard_at.elapsed() < PROBE_PATIENCE {
        interrupt.check()?;
        std::thread::sleep(POLL_INTERVAL * (1 + silent.len() as u32 / 100));
        let count = silent.len();
        silent = without_answer(&store.snapshot(), silent, |it| {
            it.value(ECHO) == Some(probe)
        })?;
        if silent.len() < count {
            heard_at = Instant::now();
        }
    }
    Ok(silent)
}

/// Those of `members` that may still have writes to the closed rows of `table` which are not in `stored`.
pub(crate) fn awaited(
    stored: &Snapshot,
    table: &Table,
    members: Vec<NodeId>,
) -> Result<Vec<NodeId>> {
    match closure_of(stored, table)? {
        Some(closure) => without_answer(stored, members, |it| closures_in(it).contains(&closure)),
        None => Ok(Vec::new()),
    }
}

fn without_answer(
    stored: &Snapshot,
    members: Vec<NodeId>,
    has_answer: impl Fn(&Document) -> bool,
) -> Result<Vec<NodeId>> {
    let mut silent = Vec::new();
    for member in members {
        if !has_answer(&stored.document(row_of(member)).map_err(from_store)?) {
            silent.push(member);
        }
    }
    Ok(silent)
}

pub(crate) fn names(stored: &Snapshot, nodes: &[NodeId]) -> Result<Vec<String>> {
    let roster = Roster::new(stored);
    let names = nodes
        .iter()
        .map(|it| roster.name(*it).map_err(from_members));
    let mut names = names.collect::<Result<Vec<_>>>()?;
    names.sort_unstable();
    Ok(names)
}

/// `None` for a materialized view, whose rows nobody edits.
fn closure_of(stored: &Snapshot, table: &Table) -> Result<Option<Closure>> {
    if table.materialized.is_some() {
        return Ok(None);
    }
    let writes = rule_times(stored, table)?;
    let row = stored.document(PROBE_ROW).map_err(from_store)?;
    let hash = match row.value(CALLER) {
        Some(caller) => stable_hash(&(writes, caller)),
        None => stable_hash(&writes),
    };
    Ok(Some((hash as u64).to_be_bytes()))
}

fn closures_in(answer: &Document) -> BTreeSet<Closure> {
    let (closures, _) = answer.value(CLOSURES).unwrap_or_default().as_chunks();
    closures.iter().copied().collect()
}

fn row_of(node: NodeId) -> RowKey {
    RowKey::new(ANSWERS, RowId::named(&[b"answer", &node.0]))
}

fn write(store: &Store, key: RowKey, column: ColumnId, value: &[u8]) -> Result<()> {
    let stored = store.snapshot();
    let seen = stored.document(key).map_err(from_store)?;
    let mut draft = store.draft(&stored);
    draft.skip_gate();
    // Or it could overtake a held batch with the very writes that it stands for.
    draft.depend_on_everything();
    draft
        .update(key, &seen, Location::GLOBAL, [(column, value)])
        .map_err(from_store)?;
    store.commit(draft).map(drop).map_err(from_store)
}
