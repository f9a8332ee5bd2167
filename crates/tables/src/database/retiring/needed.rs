//! Which rows of old periods are not retired. A period only proposes its rows, and each can refuse by its own table, values and keys.
//!
//! Nothing here goes by the parent that a row's location names, or by what carrying has done. So no mistake there deletes a row.

use std::collections::BTreeSet;

use siding_store::{RowKey, ScopeId, Week};
use siding_values::Result;

use crate::database::carrying::rows::{Exceptions, Referrers, Row, for_portions_of, with_key};
use crate::read::snapshot::Snapshot;
use crate::schema::keys::Link;
use crate::schema::retention::ages;
use crate::schema::scopes;

pub(super) struct Needed {
    /// The periods that are being retired.
    pub going: BTreeSet<ScopeId>,
    /// Those of their rows that stay.
    pub kept: BTreeSet<RowKey>,
    /// A row that is due after this week is young.
    last: Week,
}

impl Needed {
    pub fn among(periods: &[ScopeId], last: Week) -> Self {
        Self {
            going: periods.iter().copied().collect(),
            kept: BTreeSet::new(),
            last,
        }
    }

    /// Keeps the rows `staying`, those of `periods` that refuse or are referred to, and all that those need.
    pub fn judge(
        &mut self,
        snapshot: &Snapshot,
        periods: &[ScopeId],
        mut staying: Vec<RowKey>,
        check: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        let catalog = snapshot.catalog();
        // The tables that only depots have count too.
        let keys = (catalog.tables())
            .flat_map(|it| it.constraints.iter().chain(scopes::unenforced_keys(it)));
        let links = Vec::from_iter(keys.filter_map(|it| catalog.link(it)));
        let mut exceptions = Exceptions::default();
        for &period in periods {
            for_portions_of(snapshot, period, |keys| {
                let mut referrers = Referrers::by(links.iter().copied());
                Row::read_each(snapshot, keys, |row| {
                    check()?;
                    if row.scope != period {
                        return Ok(());
                    }
                    if !self.is_old(snapshot, &row)? || exceptions.hold_for(snapshot, &row)? {
                        staying.push(row.key);
                    }
                    referrers.add(&row)
                })?;
                Row::read_each(snapshot, &referrers.find(snapshot)?, |referrer| {
                    check()?;
                    if self.stays(&referrer) {
                        staying.extend(referrer.referred_to(snapshot, &links)?);
                    }
                    Ok(())
                })
            })?;
        }
        self.keep(snapshot, &links, staying, check)
    }

    /// Whether a row's own table, time and scope parents let it go.
    fn is_old(&self, snapshot: &Snapshot, row: &Row) -> Result<bool> {
        let catalog = snapshot.catalog();
        if let Some(due) = row.due() {
            return Ok(due <= self.last);
        }
        let has_rule = row.table.retention_rule().is_some();
        let mut has_parent = false;
        if let Some((link, key)) = row.scope_key(catalog)
            // The rows that a rule has put in their periods go, even once it is unset.
            && (has_rule || row.is_follower() || ages(catalog, link.parent))
        {
            for parent in with_key(snapshot, &link, &key)? {
                has_parent = true;
                if Row::read(snapshot, parent)?.is_some_and(|it| self.stays(&it)) {
                    return Ok(false);
                }
            }
        }
        if has_parent {
            // It is kept if that is.
            return Ok(true);
        }
        // Only its period tells the age of an orphan, or of a row whose rule was unset.
        Ok(!row.never_leaves(catalog))
    }

    /// Keeps these rows, all that they refer to, and their children that have no time of their own.
    fn keep(
        &mut self,
        snapshot: &Snapshot,
        links: &[Link],
        mut staying: Vec<RowKey>,
        check: &dyn Fn() -> Result<()>,
    ) -> Result<()> {
        while !staying.is_empty() {
            let mut children = Referrers::by(links.iter().copied().filter(Link::decides_scope));
            Row::read_each(snapshot, &std::mem::take(&mut staying), |row| {
                check()?;
                if !self.stays(&row) {
                    self.kept.insert(row.key);
                    staying.extend(row.referred_to(snapshot, links)?);
                    children.add(&row)?;
                }
                Ok(())
            })?;
            Row::read_each(snapshot, &children.find(snapshot)?, |child| {
                staying.extend(child.due().is_none().then_some(child.key));
                Ok(())
            })?;
        }
        Ok(())
    }

    fn stays(&self, row: &Row) -> bool {
        self.kept.contains(&row.key) || !self.going.contains(&row.scope)
    }
}
