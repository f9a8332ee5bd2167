//! Exclusion constraints.
//!
//! The entries of such an index have only the keys that are compared with `=`. So it is claimed, noted and checked
//! as a unique index is, except that two rows with one key collide only if all their ranges overlap too.

use siding_values::Value;

use super::catalog::{ExclusionOperator, Index};

/// A row's values of the keys that are compared with `&&`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent(Vec<Value>);

impl Index {
    pub fn is_exclusion(&self) -> bool {
        !self.exclusion.is_empty()
    }

    /// Whether one row can keep another out.
    pub fn forbids_collisions(&self) -> bool {
        self.unique || self.is_exclusion()
    }

    /// That of a unique index has no ranges, and so overlaps any other.
    pub(crate) fn extent(&self, row: &[Value]) -> Extent {
        let keys = self.keys.iter().zip(&self.exclusion);
        let ranges = keys.filter(|(_, operator)| **operator == ExclusionOperator::Overlap);
        Extent(
            ranges
                .map(|(key, _)| key.value(row).unwrap_or_default())
                .collect(),
        )
    }
}

impl Extent {
    fn overlapping_ranges(&self, other: &Self) -> impl Iterator<Item = bool> {
        let pairs = self.0.iter().zip(&other.0);
        pairs.map(|pair| matches!(pair, (Value::Range(left), Value::Range(right)) if left.overlaps(right)))
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.overlapping_ranges(other).all(|it| it)
    }
}

/// Of some rows with one key, those that overlap another, in the order given.
pub(crate) fn colliding<T: Copy>(rows: &[(T, Extent)]) -> Vec<T> {
    let mut order = Vec::from_iter(0..rows.len());
    order.sort_by_key(|at| &rows[*at].1);
    let mut is_guilty = vec![false; rows.len()];
    // The earlier rows whose first range may not have ended. One that ends before a row begins is before all later ones.
    let (mut innocent, mut guilty) = (Vec::<usize>::new(), Vec::<usize>::new());
    for at in order {
        let extent = &rows[at].1;
        let has_ended =
            |other: &usize| extent.overlapping_ranges(&rows[*other].1).next() == Some(false);
        innocent.retain(|other| !has_ended(other));
        while guilty.pop_if(|other| has_ended(other)).is_some() {}
        for other in innocent.extract_if(.., |other| extent.overlaps(&rows[*other].1)) {
            is_guilty[other] = true;
            guilty.push(other);
        }
        is_guilty[at] = guilty
            .iter()
            .rev()
            .any(|other| extent.overlaps(&rows[*other].1));
        if is_guilty[at] {
            guilty.push(at)
        } else {
            innocent.push(at)
        }
    }
    let judged = rows.iter().zip(is_guilty);
    judged
        .filter_map(|(row, is_guilty)| is_guilty.then_some(row.0))
        .collect()
}
