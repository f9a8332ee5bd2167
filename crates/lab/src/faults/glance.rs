//! A look at a node that takes milliseconds, to tell whether a closing read is worth beginning.
//!
//! Closing reads take seconds of each node's processor, and on a starved machine minutes. A round of them that began
//! too early would then use up the whole limit. A glance asks only for some of what they compare, so it can put a round
//! off, and never pass a run.

use std::collections::BTreeMap;

use postgres::Client;

use super::record::{Failure, Member, Region, UNSCOPED};
use super::sql::{numbers, texts};

/// What a node showed.
pub struct Glance {
    /// How many marks each region has.
    marks: BTreeMap<Region, i64>,
    fingerprint: String,
}

impl Glance {
    pub fn take(client: &mut Client) -> Result<Self, Failure> {
        let sql = format!(
            "SELECT region, count(*) FROM marks GROUP BY region
             UNION ALL SELECT {UNSCOPED}, count(*) FROM notices"
        );
        let counts = numbers(client, &sql)?.into_iter();
        Ok(Self {
            marks: counts.map(|row| (row[0] as Region, row[1])).collect(),
            fingerprint: texts(client, "SELECT siding.fingerprint()")?
                .concat()
                .concat(),
        })
    }
}

/// How the nodes differ, if their glances show it. There is one for each member, and the first is a depot's.
pub fn difference(members: &[Member], glances: &[Option<Glance>]) -> Option<String> {
    let mut seen = Vec::<(&Member, &Glance)>::new();
    for (member, glance) in members.iter().zip(glances) {
        let name = &member.name;
        let Some(glance) = glance else {
            return Some(format!("{name} cannot be read"));
        };
        seen.push((member, glance));
        let (_, depot) = seen[0];
        for region in member.regions.iter().chain(&[UNSCOPED]) {
            if glance.marks.get(region) != depot.marks.get(region) {
                return Some(format!("{name} has other marks in region {region}"));
            }
        }
        let (like, its) = seen.iter().find(|(it, _)| it.regions == member.regions)?;
        if its.fingerprint != glance.fingerprint {
            return Some(format!("{name} has another fingerprint than {}", like.name));
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    fn glance(marks: &[(Region, i64)], fingerprint: &str) -> Option<Glance> {
        Some(Glance {
            marks: marks.iter().copied().collect(),
            fingerprint: fingerprint.into(),
        })
    }

    #[test]
    fn nodes_differ_only_in_what_both_hold() {
        let members = [vec![0, 1], vec![0, 1], vec![1]].map(|regions| Member {
            regions,
            ..Member::default()
        });
        let depot = |fingerprint| glance(&[(0, 5), (1, 7), (UNSCOPED, 2)], fingerprint);
        let tablet = |marks, notices| glance(&[(1, marks), (UNSCOPED, notices)], "t");
        let differ = |second, third| difference(&members, &[depot("d"), second, third]).is_some();
        assert!(!differ(depot("d"), tablet(7, 2)));
        assert!(differ(depot("e"), tablet(7, 2)));
        assert!(differ(depot("d"), tablet(6, 2)));
        assert!(differ(depot("d"), tablet(7, 3)));
        assert!(differ(depot("d"), None));
    }
}
