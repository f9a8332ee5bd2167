//! The work that a group's tablets do before they come back.
//!
//! The record has to know whose write of a shared row is the latest. A region's tablets on one host share a [`Logbook`] for that.
//! If it has several hosts, those take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;

use super::trouble::Arrival;
use crate::bench::hosts::Hosts;
use crate::bench::site::{self, Plan, Share};
use crate::harrowgate::{Digest, Logbook, Record, Region};
use crate::parallel;

/// The hosts' clocks must differ by less than this.
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(1);

/// Changes `rows` rows on each tablet. Returns what all hosts' tablets have done.
pub(super) fn work(
    hosts: &Hosts,
    plan: Plan,
    share: &Share,
    rows: u64,
) -> Result<(Digest, Vec<Arrival>)> {
    let mut hosts_of = BTreeMap::<Region, BTreeSet<usize>>::new();
    for (_, region, host) in plan.placed_tablets(hosts, &share.dataset) {
        hosts_of.entry(region).or_default().insert(host);
    }
    let (mut records, mut arrivals) = (Vec::new(), Vec::new());
    for turn in 0..hosts_of.values().map(BTreeSet::len).max().unwrap_or(0) {
        if turn > 0 {
            hosts.keep_step()?;
            std::thread::sleep(CLOCK_SKEW_MAX);
        }
        let due = hosts_of
            .iter()
            .filter(|(_, it)| it.iter().nth(turn) == Some(&hosts.own));
        let done = parallel::map(
            due,
            parallel::connections().div_ceil(8),
            |(&region, its_hosts)| {
                let (record, arrivals) = work_in(region, plan, share, rows)?;
                let first_host = *its_hosts.first().expect("this host is one");
                // As bytes, because all pass through the depot's host.
                Ok((
                    (first_host, (region, postcard::to_stdvec(&record)?)),
                    arrivals,
                ))
            },
        )?;
        for (record, more) in done {
            records.push(record);
            arrivals.extend(more);
        }
    }

    let mut records = hosts.deliver(records)?;
    records.sort_by_key(|(region, _)| *region);
    let regions = records.chunk_by(|one, next| one.0 == next.0);
    let digests = parallel::map(regions, parallel::connections() / 2, |turns| {
        let turns = turns
            .iter()
            .map(|(_, bytes)| postcard::from_bytes::<Record>(bytes));
        Ok(share.dataset.digest(&turns.collect::<Result<_, _>>()?))
    })?;
    parallel::map(&share.tablets, share.tablets.len(), |tablet| {
        site::settle(&tablet.node)
    })?;
    Ok((
        hosts.gather(digests)?.into_iter().collect(),
        hosts.gather(arrivals)?,
    ))
}

/// Has this host's tablets of one region work at the same time.
fn work_in(region: Region, plan: Plan, share: &Share, rows: u64) -> Result<(Record, Vec<Arrival>)> {
    let crew = Vec::from_iter(share.tablets.iter().filter(|it| it.region == region));
    let logbook = Logbook::default();
    let records = parallel::map(&crew, crew.len(), |tablet| {
        let (node, turn) = (&tablet.node, tablet.number as u64);
        site::work_beside(Some(&logbook), &share.dataset, node, turn, region, rows)
    })?;
    let (mut all, mut arrivals) = (Record::default(), Vec::new());
    for (tablet, record) in crew.iter().zip(records) {
        arrivals.push(Arrival {
            tablet: tablet.number,
            region,
            depot: plan.depot_of(tablet.number),
            queries: record.arrival_queries(),
        });
        all.add(record);
    }
    all.add(logbook.into_record());
    Ok((all, arrivals))
}
