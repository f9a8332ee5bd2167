//! How a `REVOKE` beats the grants that it covers, if neither knew of the other.
//!
//! Statements on one topic [meet on the safer side](Value::safer) by themselves. But another depot may give the same privilege under
//! another topic: on a column, by another grantor, or anew for a new owner. So a `REVOKE` is also recorded as it was
//! [stated](Topic::Revoked), and each cell of a subject names the latest cells that its writer had seen.

use std::collections::{BTreeMap, HashMap};

use siding_store::ColumnId;

use super::{Hold, Place, Privilege, RoleId, Stated, Topic, Value};

/// Which cells of one subject came after which. Cells go by their numbers here.
#[derive(Default)]
pub(super) struct Lineage {
    numbers: HashMap<ColumnId, usize>,
    /// For each cell, those that it names. `None` for one of 0.7.0, which does not tell.
    earlier: Vec<Option<Vec<usize>>>,
    /// For each cell, those that name it.
    later: Vec<Vec<usize>>,
}

/// What can be revoked from a subject's grantee, or from the subject.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    Privilege(RoleId, Privilege),
    Membership(RoleId),
}

/// A [`Topic::Revoked`] or a [`Topic::AdminOptionRevoked`].
struct Revocation<'a> {
    cell: usize,
    place: Place,
    to: Hold,
    seen: &'a [ColumnId],
}

#[derive(Default)]
pub(super) struct Revocations<'a>(BTreeMap<Right, Vec<Revocation<'a>>>);

/// The cells that come before one cell, and those that come after it. It is among both.
struct Relatives {
    earlier: Option<Vec<bool>>,
    later: Vec<bool>,
}

impl Lineage {
    /// Each cell comes with those that it names.
    pub fn new(cells: &[(ColumnId, Option<&[ColumnId]>)]) -> Self {
        let numbers = HashMap::from_iter(cells.iter().map(|it| it.0).zip(0..));
        let mut lineage = Self {
            numbers,
            earlier: Vec::new(),
            later: vec![Vec::new(); cells.len()],
        };
        for (cell, (_, seen)) in cells.iter().enumerate() {
            let earlier = seen.map(|it| Vec::from_iter(lineage.numbers_of(it)));
            for &other in earlier.iter().flatten() {
                lineage.later[other].push(cell);
            }
            lineage.earlier.push(earlier);
        }
        lineage
    }

    /// The cells that no other names.
    pub fn latest(&self) -> Vec<ColumnId> {
        let unnamed = self
            .numbers
            .iter()
            .filter(|it| self.later[*it.1].is_empty());
        let mut latest = Vec::from_iter(unnamed.map(|it| *it.0));
        latest.sort();
        latest
    }

    /// A cell that is missing breaks the line, which can only take a privilege away.
    fn numbers_of(&self, cells: &[ColumnId]) -> impl Iterator<Item = usize> {
        cells.iter().filter_map(|it| self.numbers.get(it).copied())
    }

    fn relatives(&self, cell: usize) -> Relatives {
        let earlier = || self.reach(cell, |it| self.earlier[it].as_deref().unwrap_or_default());
        Relatives {
            earlier: self.earlier[cell].is_some().then(earlier),
            later: self.reach(cell, |it| &self.later[it]),
        }
    }

    fn reach<'a>(&self, start: usize, next: impl Fn(usize) -> &'a [usize]) -> Vec<bool> {
        let (mut reached, mut waiting) = (vec![false; self.later.len()], vec![start]);
        while let Some(cell) = waiting.pop() {
            if !std::mem::replace(&mut reached[cell], true) {
                waiting.extend(next(cell));
            }
        }
        reached
    }

    /// Whether a revocation has missed one of the statements on a topic, and none of them was made in spite of it.
    fn is_concurrent(&self, revocation: &Revocation, statements: &[Relatives]) -> bool {
        let was_seen = |it: &Relatives| self.numbers_of(revocation.seen).any(|cell| it.later[cell]);
        let mut unseen = statements.iter().filter(|it| !was_seen(it)).peekable();
        // What 0.7.0 has stated may have come later, as when it grants on columns what was revoked on their table.
        let is_unaware =
            |it: &Relatives| it.earlier.as_ref().is_some_and(|it| !it[revocation.cell]);
        unseen.peek().is_some() && unseen.all(is_unaware)
    }
}

impl<'a> Revocations<'a> {
    /// Gives false, and takes nothing, unless the statement is a revocation.
    pub fn add(&mut self, cell: usize, topic: &Topic, value: &'a Value) -> bool {
        let Value::Seen(seen) = value else {
            return false;
        };
        let (right, place, to) = match *topic {
            Topic::Revoked {
                place,
                grantee,
                privilege,
                to,
            } => (Right::Privilege(grantee, privilege), place, to),
            Topic::AdminOptionRevoked(group) => {
                (Right::Membership(group), Place::Whole, Hold::Plainly)
            }
            _ => return false,
        };
        let all = self.0.entry(right).or_default();
        all.push(Revocation {
            cell,
            place,
            to,
            seen,
        });
        true
    }

    /// Takes from what is so of a topic all that a concurrent revocation covers, and tells whether that was anything.
    pub fn limit(&self, topic: &Topic, stated: &mut Stated, lineage: &Lineage) -> bool {
        let (right, place) = match *topic {
            Topic::Grant {
                place,
                grantee,
                privilege,
                ..
            } => (Right::Privilege(grantee, privilege), place),
            Topic::MemberOf(group) => (Right::Membership(group), Place::Whole),
            _ => return false,
        };
        let Value::Held { hold, .. } = &mut stated.value else {
            return false;
        };
        let (mut statements, unlimited) = (None, *hold);
        for revocation in self.0.get(&right).into_iter().flatten() {
            let covers = [place, Place::Whole].contains(&revocation.place);
            if !covers || *hold <= revocation.to {
                continue;
            }
            let statements = statements.get_or_insert_with(|| {
                let cells = lineage.numbers_of(&stated.cells);
                Vec::from_iter(cells.map(|it| lineage.relatives(it)))
            });
            if lineage.is_concurrent(revocation, statements) {
                *hold = revocation.to;
            }
        }
        *hold != unlimited
    }
}
