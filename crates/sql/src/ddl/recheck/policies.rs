//! Checking policies after a fork. One that fails is not dropped, since that could show rows. Its condition becomes `false`.

use siding_tables::catalog::{Definition, Policy};
use siding_tables::{Casualty, Oid};
use siding_values::Result;

use super::queries::stand_ins;
use super::{Recheck, unless_forbidden};
use crate::ddl::policy::never;
use crate::system::statements_for;

impl Recheck<'_> {
    pub(super) fn policies(&mut self) -> Result<()> {
        let catalog = self.runner.catalog();
        catalog.policies().try_for_each(|it| self.policy(it))
    }

    fn policy(&mut self, old: &Policy) -> Result<()> {
        let (runner, catalog) = (self.runner, self.runner.catalog());
        let Some(table) = catalog.table(old.table) else {
            return Ok(());
        };
        let (mut new, mut reason) = (old.clone(), None);
        for condition in new.using.iter_mut().chain(&mut new.check) {
            let fault = self.fault_in(|| {
                let used: &mut Vec<Oid> = &mut condition.query.depends_on;
                if let Some(usable) = stand_ins(&catalog, used)? {
                    *used = usable;
                    used.retain(|it| catalog.lost(*it).is_none());
                }
                (runner.check_condition(table, condition)).or_else(unless_forbidden)
            })?;
            if fault.is_some() {
                (*condition, reason) = (never(), fault);
            }
        }
        let is_changed = new != *old;
        let store = || runner.transaction.redefine(Definition::Policy(new));
        match reason {
            Some(reason) => {
                let casualty = Casualty {
                    relation: self.listed_name(table.oid),
                    name: Some(old.name.clone()),
                    sql: statements_for(runner, catalog.clone(), old.oid).unwrap_or_default(),
                    reason: format!("{reason}; the policy stays, and allows no row"),
                };
                self.give_up(casualty, store)
            }
            None if is_changed => self.fault_in(store).map(drop),
            None => Ok(()),
        }
    }
}
