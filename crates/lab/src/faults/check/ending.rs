//! What must hold once the faults and the writes are over.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::clocks::CellWrites;
use super::{History, Promise, Verdict};
use crate::faults::record::{Event, Id, Member, Read, Thing, UNSCOPED, Write};

pub fn check(history: &History<'_>, verdict: &mut Verdict) {
    let reads = Vec::from_iter(
        history
            .reads
            .iter()
            .flatten()
            .copied()
            .filter(|read| read.closing.is_some()),
    );
    if let Some(how) = disagreement(history.members, &reads) {
        verdict.violate(Promise::Convergence, how);
    }
    if let Some(Event::End { after, limit }) = history
        .events
        .iter()
        .find(|event| matches!(event, Event::End { .. }))
    {
        verdict.tally("agreed-after-ms", after / 1000);
        if after > limit {
            verdict.violate(
                Promise::Convergence,
                format!("the nodes did not agree within {} s", limit / 1_000_000),
            );
        }
    }
    for read in &reads {
        check_alarms(history, read, verdict);
        for row in read
            .closing
            .iter()
            .flat_map(|closing| &closing.disagreements)
        {
            verdict.violate(
                Promise::Indexes,
                format!(
                    "siding.check() on {}: {row}",
                    history.members[read.node].name
                ),
            );
        }
    }
    super::lost_updates::check(history, &reads, verdict);
    if let Some(depot) = reads.first().filter(|read| read.node == 0) {
        let visible = depot.visible();
        let mut writes = Vec::from_iter(
            history
                .writes
                .values()
                .copied()
                .filter(|write| visible.contains(write.id)),
        );
        writes.sort_by_key(|write| write.id);
        verdict.tally("halves-released", u64::from(depot.halves.len() == 1));
        verdict.tally("repeated-tickets", depot.repeated_tickets as u64);
        check_serial_keys(history, &writes, verdict);
        check_lost_updates(history, &writes, depot, verdict);
        depot
            .conflicts
            .iter()
            .for_each(|conflict| verdict.tally(format!("conflict-{}", conflict.kind), 1));
    }
}

/// By the end every revoked node has joined again, and an emptied node's former self is gone.
fn check_alarms(history: &History<'_>, read: &Read, verdict: &mut Verdict) {
    let Some(closing) = &read.closing else {
        return;
    };
    let reader = &history.members[read.node].name;
    if let Some(reason) = &closing.shut_out {
        verdict.violate(
            Promise::Convergence,
            format!("{reader} is still shut out: {reason}"),
        );
    }
    for name in &closing.shared_names {
        if !lives_on_as_clone(history, name) {
            verdict.violate(
                Promise::Convergence,
                format!("{reader} takes the name {name} for shared"),
            );
        }
    }
}

/// Whether the node with this name was emptied while its clone still had its first key, so that two
/// keys really did run under the name.
fn lives_on_as_clone(history: &History<'_>, name: &str) -> bool {
    let mut clone = None;
    for event in history.events {
        match *event {
            Event::Clone { node, original } if history.members[original].name == name => {
                clone = Some(node);
            }
            // A node that only loses the end of its log keeps its key.
            Event::Rewind { node, to: 0, .. } if clone.is_some() => {
                if history.members[node].name == name {
                    return true;
                }
                if clone == Some(node) {
                    return false;
                }
            }
            _ => {}
        }
    }
    false
}

/// How the nodes' last reads differ, if they do. The first node is a depot.
pub fn disagreement(members: &[Member], reads: &[&Read]) -> Option<String> {
    if let Some(silent) =
        (0..members.len()).find(|node| !reads.iter().any(|read| read.node == *node))
    {
        return Some(format!("{} cannot be read", members[silent].name));
    }
    reads.iter().find_map(|read| {
        let member = &members[read.node];
        let like = reads
            .iter()
            .find(|other| members[other.node].regions == member.regions)?;
        let mut digests = read
            .closing
            .as_ref()?
            .digests
            .iter()
            .zip(&like.closing.as_ref()?.digests);
        let by_query = digests
            .find(|(own, other)| own != other)
            .map(|((sql, _), _)| (like.node, sql.clone()));
        let (other, what) = unlike_depot(member, read, reads[0])
            .map(|what| (0, what))
            .or(by_query)?;
        Some(format!(
            "{} and {} differ in {what}",
            member.name, members[other].name
        ))
    })
}

/// A node must have exactly the depot's rows of its regions.
fn unlike_depot(member: &Member, read: &Read, depot: &Read) -> Option<String> {
    let holds = |region: &u32| member.regions.contains(region);
    for &region in member.regions.iter().chain(&[UNSCOPED]) {
        let (own, other) = (&read.marks[region as usize], &depot.marks[region as usize]);
        if own != other {
            let (more, fewer) = (own.without(other), other.without(own));
            let some = |ids: &[Id]| format!("{} such as {:?}", ids.len(), ids.first());
            return Some(format!(
                "the marks of region {region}: {} more, {} fewer",
                some(&more),
                some(&fewer)
            ));
        }
    }
    let cells = Vec::from_iter(depot.cells.iter().filter(|cell| holds(&cell.1)));
    let odd = read.cells.iter().find(|cell| !cells.contains(cell));
    if let Some(cell) = odd.or(cells
        .iter()
        .copied()
        .find(|cell| !read.cells.contains(cell)))
    {
        return Some(format!("{cell:?}"));
    }
    let photos = BTreeSet::from_iter(depot.photos.iter().filter(|photo| holds(&photo.region)));
    let own_photos = BTreeSet::from_iter(&read.photos);
    if let Some(photo) = photos.symmetric_difference(&own_photos).next() {
        return Some(format!("{photo:?}"));
    }
    let things = BTreeSet::from_iter(depot.things.iter().filter(|thing| match thing {
        Thing::Site { region, .. } | Thing::Visit { region, .. } | Thing::Load { region, .. } => {
            holds(region)
        }
        Thing::Tag { cell, .. } => cells.iter().any(|row| row.0 == *cell),
        Thing::Addition { .. } => true,
    }));
    things
        .symmetric_difference(&read.things.iter().collect())
        .next()
        .map(|thing| format!("{thing:?}"))
}

/// Only a folder that was put back or cloned may repeat a value, only one of 32 bits or fewer, and only
/// one that it or its twin has taken.
fn check_serial_keys(history: &History<'_>, writes: &[&Write], verdict: &mut Verdict) {
    let mut takers = HashMap::<_, Vec<&Write>>::new();
    for write in writes {
        let mut keys = Vec::new();
        for (large, small) in &write.serials {
            keys.extend([("bigserial", *large), ("serial", *small)]);
        }
        keys.extend(write.tickets.iter().map(|ticket| ("ticket", *ticket)));
        keys.extend(write.vouchers.iter().map(|voucher| ("voucher", *voucher)));
        for (kind, value) in keys {
            let others = takers.entry((kind, value)).or_default();
            let is_excused =
                |other: &&Write| kind != "bigserial" && history.may_repeat(write.node, other.node);
            if let Some(other) = others.iter().find(|other| !is_excused(other)) {
                let (first, second) = (history.describe(other.id), history.describe(write.id));
                verdict.violate(
                    Promise::SerialKeys,
                    format!("{first} and {second} both got the {kind} {value}"),
                );
            }
            others.push(write);
        }
    }
}

/// Each site that is listed as `update_delete`, and the write that its entry shows.
fn listed_notes<'a>(
    history: &History<'a>,
    depot: &Read,
    verdict: &mut Verdict,
) -> BTreeMap<Id, &'a Write> {
    let mut listed = BTreeMap::new();
    for &(key, note) in depot.closing.iter().flat_map(|closing| &closing.lost_notes) {
        let found = history
            .writes
            .get(&note)
            .and_then(|write| Some((write.noted?, *write)));
        match found
            .filter(|(site, write)| key == *site || (key == 0 && may_lose_key(history, write)))
        {
            Some((site, write)) => _ = listed.insert(site, write),
            None => {
                let how = format!("{} is listed with the key {key}", history.describe(note));
                verdict.violate(Promise::ConflictsListed, how);
            }
        }
    }
    listed
}

/// A write that comes after its row was collected is listed even if another had beaten it. Collection waits for every member,
/// so that takes a twin who answers in its place, a revocation, a lost folder or a lost scope.
fn may_miss_collection(history: &History<'_>, write: &Write) -> bool {
    let is_overlooked = history.events.iter().any(|event| match event {
        Event::Clone { node, original } => [*node, *original].contains(&write.node),
        Event::Fault { node, name, .. } => *node == write.node && name == "revoke",
        Event::Rewind { node, .. } => *node == write.node,
        _ => false,
    });
    let member = &history.members[write.node];
    is_overlooked || write.marks.iter().any(|region| !member.holds(*region))
}

/// Only the writer still has the key of a collected row, and it may lose its folder before it is asked.
fn may_lose_key(history: &History<'_>, write: &Write) -> bool {
    history
        .rewinds
        .iter()
        .any(|&(node, (_, at))| node == write.node && at > write.start)
}

/// A deleted site is listed if its latest note is one that no deleter saw, and is not if all of them saw it.
fn check_lost_updates(
    history: &History<'_>,
    writes: &[&Write],
    depot: &Read,
    verdict: &mut Verdict,
) {
    let (mut notes, mut seen) = (
        BTreeMap::<Id, Vec<&Write>>::new(),
        BTreeMap::<Id, Vec<Id>>::new(),
    );
    for write in writes {
        if let Some(site) = write.noted {
            notes.entry(site).or_default().push(write);
        }
        if let Some((Thing::Site { made, .. }, note)) = write.deleted.last().zip(write.deleted_note)
        {
            seen.entry(*made).or_default().push(note);
        }
    }
    let listed = listed_notes(history, depot, verdict);
    for site in listed.keys().filter(|site| !seen.contains_key(site)) {
        verdict.violate(
            Promise::ConflictsListed,
            format!("site {site} is listed as deleted, and is not"),
        );
    }
    for (site, seen) in &seen {
        let notes = notes.get(site).map_or(&[][..], Vec::as_slice);
        // A note does not record what it replaced, but it has certainly seen the site's insert.
        let mut cell = CellWrites::default();
        if let Some(insert) = history.writes.get(site) {
            cell.add(insert, 0);
        }
        for write in history.writes.values().filter(|it| it.noted == Some(*site)) {
            cell.add(write, *site);
        }
        let may_be_latest = |note: &&&Write| {
            !notes
                .iter()
                .any(|other| cell.is_surely_before(history, note, other))
        };
        let latest = Vec::from_iter(notes.iter().filter(may_be_latest).map(|note| note.id));
        let must = !latest.is_empty() && latest.iter().all(|note| !seen.contains(note));
        let may = |note: &&Write| {
            (latest.contains(&note.id) || may_miss_collection(history, note))
                && seen.iter().any(|saw| *saw != note.id)
        };
        if listed.get(site).map_or(must, |note| !may(note)) {
            let entry = listed.get(site).map(|note| note.id);
            let how = format!(
                "site {site} has the notes {latest:?}, its deleters saw {seen:?}, and {entry:?} is listed"
            );
            verdict.violate(Promise::ConflictsListed, how);
        }
    }
}
