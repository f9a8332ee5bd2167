//! Judging the periods that have left once more: to mend what carrying has missed, and for `siding.check()`.
//!
//! A period is swept whenever it has been written since it last was. So each is once after its cut-off, and once after an upgrade.

use std::collections::BTreeSet;

use siding_store::{RowKey, ScopeId, Week, WriterId};
use siding_values::Result;

use super::AgeingStep;
use super::carrier::Carrier;
use super::rows::Row;
use crate::database::Database;
use crate::errors::from_store;
use crate::read::snapshot::{Disagreement, Snapshot};
use crate::schema::catalog::identity::stable_hash;

/// With a period's id, a local key. It has a digest of that period as this node last swept it.
const SWEPT: &[u8] = b"ageing/swept/";

impl Database {
    /// Brings back the rows of `scope` that must stay, if it has left the tablets. `true_week` is this week, if a wrong clock has
    /// taken the calendar beyond that.
    pub fn sweep(&self, scope: ScopeId, true_week: Option<Week>) -> Result<()> {
        let (store, snapshot) = (self.store(), self.background_snapshot());
        let stored = &snapshot.stored;
        if !has_left(&snapshot, scope)? {
            return Ok(());
        }
        let heads = stored.head_summary(scope, WriterId::MIN..=WriterId::MAX);
        let region = (snapshot.reader.periods.of(stored, scope)?).and_then(|it| it.region());
        let terms = (heads.map_err(from_store)?, region, true_week.is_some());
        let digest = stable_hash(&terms).to_be_bytes();
        let key = [SWEPT, &scope.0.to_be_bytes()].concat();
        if (stored.local(&key).map_err(from_store)?).is_some_and(|it| it == digest) {
            return Ok(());
        }
        let step = AgeingStep::default();
        let Some(mut carrier) = Carrier::on_full_depot(&snapshot, &step)? else {
            return Ok(());
        };
        carrier.true_week = true_week;
        carrier.judge_period(scope)?;
        carrier.commit(store)?;
        let mut draft = store.draft(stored);
        draft.skip_gate();
        draft.put_local(&key, &digest);
        store.commit(draft).map(drop).map_err(from_store)
    }

    /// For `siding.check()` on a full depot: the rows that must be on the tablets, and have left them. `check` may call that off.
    pub fn missing_from_tablets(
        &self,
        true_week: Option<Week>,
        check: &dyn Fn() -> Result<()>,
    ) -> Result<Vec<Disagreement>> {
        let mut rows = self.aged_rows_that_must_stay(true_week, check)?;
        if !rows.is_empty() {
            // Those that a recent write calls for are about to be brought back.
            self.settle()?;
            rows = &rows & &self.aged_rows_that_must_stay(true_week, check)?;
        }
        let snapshot = self.background_snapshot();
        let disagreement = |key: RowKey| {
            Some(Disagreement {
                object: snapshot.catalog().table(key.table.0)?.name.clone(),
                row_id: Some(key.row),
                problem: "the row must stay on the tablets, but has left them".to_owned(),
            })
        };
        Ok(rows.into_iter().filter_map(disagreement).collect())
    }

    fn aged_rows_that_must_stay(
        &self,
        true_week: Option<Week>,
        check: &dyn Fn() -> Result<()>,
    ) -> Result<BTreeSet<RowKey>> {
        let (snapshot, step) = (self.background_snapshot(), AgeingStep::default());
        let Some(mut carrier) = Carrier::on_full_depot(&snapshot, &step)? else {
            return Ok(BTreeSet::new());
        };
        carrier.true_week = true_week;
        for scope in snapshot.stored.scopes().map_err(from_store)? {
            check()?;
            if has_left(&snapshot, scope)? {
                carrier.judge_period(scope)?;
            }
        }
        let mut aged = BTreeSet::new();
        Row::read_each(&snapshot, &Vec::from_iter(carrier.into_rows()?), |row| {
            aged.extend(has_left(&snapshot, row.scope)?.then_some(row.key));
            Ok(())
        })?;
        Ok(aged)
    }
}

/// Whether `scope` is of a region, and that region's tablets do not hold it, as far as the calendar tells.
fn has_left(snapshot: &Snapshot, scope: ScopeId) -> Result<bool> {
    let periods = snapshot.reader.periods.of(&snapshot.stored, scope)?;
    Ok(periods.is_some_and(|it| {
        it.is_astray(scope) || it.week_of(scope).is_some_and(|week| week <= it.cut_off())
    }))
}
