//! *Carrying*: a full depot takes the rows that must stay on the tablets out of the periods that are leaving.
//!
//! Where a row is says only when it is judged. Whether it must stay follows from its values and keys, in `carrying/carrier.rs`.
//! To carry it is an ordinary move, so its followers go with it and late edits are forwarded.
//!
//! The rows are found in four ways, and any of them may find a row again:
//!
//! - The head office looks through a period before each of its steps.
//! - Every full depot looks at the rows that its merges and clients have written, by their notes. That brings aged rows back.
//! - The head office looks through whole tables once the rules or the foreign keys have changed.
//! - It [sweeps](sweep) the periods that have left, in case the others have missed a row.

mod carrier;
pub(super) mod rows;
mod sweep;
mod unheard;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_store::{ColumnId, NotePage, RegionId, RowKey, ScopeId, Store, TableId, Week};
use siding_values::Result;

use self::carrier::Carrier;
use self::rows::Row;
use super::Database;
use crate::derive::earlier_rows::Call;
use crate::derive::note::Note;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::identity::stable_hash;
use crate::schema::retention;

/// A local key, with the digest of the rules and keys by which this node last looked through whole tables.
const REVIEWED: &[u8] = b"ageing/reviewed";

/// Who gives periods up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Holders {
    #[default]
    Tablets,
    RegionalDepots,
}

/// A step that is about to be taken. Rows are judged as if it had been. The default is none.
#[derive(Clone, Debug, Default)]
pub struct AgeingStep {
    pub holders: Holders,
    /// The last period that is to be closed.
    pub closing: Week,
    /// The last period of each region that they are to be without.
    pub regions: BTreeMap<RegionId, Week>,
    /// The same for all other regions.
    pub others: Week,
}

/// What has come of judging some periods.
#[derive(Default)]
pub struct Judgement {
    pub has_carried: bool,
    /// The regions whose part of the step was counted on: rows that leave by it refer to those that were judged.
    pub counts_on: BTreeSet<RegionId>,
}

impl Database {
    /// Carries the rows of these `periods` that must stay.
    pub fn carry_from(&self, periods: &[ScopeId], step: &AgeingStep) -> Result<Judgement> {
        let snapshot = self.background_snapshot();
        let Some(mut carrier) = Carrier::on_full_depot(&snapshot, step)? else {
            return Ok(Judgement::default());
        };
        for &period in periods {
            carrier.judge_period(period)?;
        }
        carrier.commit(self.store())
    }

    /// Carries the rows that must stay by rules or keys which have changed since the last call, however old those rows are.
    pub fn carry_by_new_rules(&self) -> Result<()> {
        let (store, snapshot) = (self.store(), self.background_snapshot());
        let step = AgeingStep::default();
        let Some(mut carrier) = Carrier::on_full_depot(&snapshot, &step)? else {
            return Ok(());
        };
        let catalog = snapshot.catalog();
        let tables = Vec::from_iter(
            catalog
                .tables()
                .filter(|it| retention::bears_on_carrying(catalog, it)),
        );
        let rules = Vec::from_iter(tables.iter().map(|it| (it.oid, &it.retention, it.scope)));
        let keys = Vec::from_iter(carrier.links.iter().map(|it| it.constraint.oid));
        let digest = stable_hash(&(rules, keys)).to_be_bytes();
        if snapshot
            .stored
            .local(REVIEWED)
            .map_err(from_store)?
            .is_some_and(|it| it == digest)
        {
            return Ok(());
        }
        for table in tables {
            for found in snapshot.stored.rows(TableId(table.oid)).documents() {
                snapshot.check_interrupt()?;
                let (key, document) = found.map_err(from_store)?;
                if let Some(row) = Row::new(catalog, key, document) {
                    carrier.judge_by_own_values(&row)?;
                    carrier.keep_what_it_refers_to(&row)?;
                }
            }
        }
        carrier.commit(store)?;
        let mut draft = store.draft(&snapshot.stored);
        draft.skip_gate();
        draft.put_local(REVIEWED, &digest);
        store.commit(draft).map(drop).map_err(from_store)
    }

    pub(super) fn background_snapshot(&self) -> Snapshot {
        let (interrupt, interpreter) = (self.checker.interrupt(), self.checker.interpreter());
        Snapshot::committed(self.store().snapshot(), interrupt, interpreter)
    }
}

/// Carries the rows that must stay because of the writes which `pages` tell of.
pub(super) fn carry_noted(store: &Store, snapshot: &Snapshot, pages: &[NotePage]) -> Result<()> {
    let step = AgeingStep::default();
    let Some(mut carrier) = Carrier::on_full_depot(snapshot, &step)? else {
        return Ok(());
    };
    let (catalog, mut moved) = (snapshot.catalog(), BTreeSet::new());
    // Whether each key of a parent is that of a row which is leaving. Few are, and many children share one.
    let mut is_leaving = foldhash::HashMap::<&[u8], bool>::default();
    for note in pages
        .iter()
        .flat_map(NotePage::notes)
        .filter_map(Note::decode)
    {
        match note {
            Note::Ageing(key) => {
                let Some(row) = Row::read(snapshot, key)? else {
                    continue;
                };
                if row.document.cell(ColumnId::RELOCATION).is_some() {
                    carrier.note_move(key);
                    moved.insert(key);
                } else {
                    carrier.judge_by_own_values(&row)?;
                }
            }
            // Its time may have been set just after its period was looked through.
            Note::Unsettled(key) => {
                let table = catalog.table(key.table.0);
                if table.is_some_and(|it| it.retention.is_some())
                    && let Some(row) = Row::read(snapshot, key)?
                {
                    carrier.judge_by_own_values(&row)?;
                    carrier.keep_what_it_refers_to(&row)?;
                }
            }
            Note::Child {
                constraint,
                key,
                row,
                ..
            } if !key.is_empty() => {
                let link = catalog.any_link_by_oid(constraint);
                let Some(link) = link.filter(|it| retention::may_outlast_parent(catalog, it))
                else {
                    continue;
                };
                if !is_leaving.contains_key(key) {
                    is_leaving.insert(key, carrier.has_leaving_parent(&link, key)?);
                }
                if is_leaving[key]
                    && let Some(child) = Row::read(snapshot, link.child.key(row))?
                {
                    carrier.keep_what_it_refers_to(&child)?;
                }
            }
            _ => {}
        }
    }
    // A late move may have beaten the one that carried a row.
    carrier.judge(moved)?;
    carrier.commit(store).map(drop)
}

/// Carries the rows of `call` that must stay.
pub(super) fn carry_listed(store: &Store, snapshot: &Snapshot, call: &Call) -> Result<()> {
    let step = AgeingStep::default();
    let Some(mut carrier) = Carrier::on_full_depot(snapshot, &step)? else {
        return Ok(());
    };
    carrier.judge_listed(call)?;
    carrier.commit(store).map(drop)
}

/// The leaders that would have to be carried if `call` were made.
pub(super) fn needed_among(snapshot: &Snapshot, call: Call) -> Result<BTreeSet<RowKey>> {
    let (call, step) = (Arc::new(call), AgeingStep::default());
    let Some(mut carrier) = Carrier::on_full_depot(snapshot, &step)? else {
        return Ok(call.leaders(&snapshot.stored)?.collect());
    };
    carrier.calls.push(Arc::clone(&call));
    carrier.judge_listed(&call)?;
    carrier.into_rows()
}
