//! From notes to suspects, and from a suspect to the rows that are in conflict in one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use siding_store::{NotePage, RowId, RowKey, TableId};
use siding_values::{Result, Value};

use super::counting::{Count, EntryCounter};
use super::hearing::Hearing;
use crate::derive::note::{Note, digest};
use crate::errors::from_store;
use crate::read::heirs::Succession;
use crate::read::scan::Scan;
use crate::read::set_aside::Duplicates;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Oid};
use crate::schema::keys::{Link, Membership, Reference};
use crate::schema::renumbering::{self, Parentage};
use crate::schema::{scopes, sources};

/// Where a conflict was when somebody last looked.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Suspect {
    /// A key of a unique index. It stays the suspect, whichever rows come and go.
    Duplicate { key: Vec<u8> },
    /// A child that has no parent, has been put under the wrong one by renumbering, or is stranded.
    Orphan { constraint: Oid, row: RowId },
    /// A row that breaks a check which calls a user's function.
    Faulty { table: Oid, row: RowId },
}

impl Suspect {
    /// The orphan, if the parent that it lacks is the one that it takes its scope from.
    pub fn follower(&self, catalog: &Catalog) -> Option<RowKey> {
        let Self::Orphan { constraint, row } = self else {
            return None;
        };
        let link = catalog.any_link_by_oid(*constraint)?;
        link.decides_scope().then(|| link.child.key(*row))
    }
}

/// The index that a key belongs to.
pub(super) fn index_of(key: &[u8]) -> Oid {
    key.first_chunk().map_or(0, |oid| Oid::from_be_bytes(*oid))
}

/// As many pages as are sorted together. More make fewer look-ups, since children share parents, but take more memory.
pub(crate) fn next_batch(
    stored: &siding_store::Snapshot,
    pages: &mut impl Iterator<Item = siding_store::Result<NotePage>>,
) -> Result<Option<Vec<NotePage>>> {
    /// A note takes about 80 bytes, so they get an eighth of the node's memory.
    const CACHE_BYTES_FOR_EACH_NOTE: usize = 640;
    let notes_max = (stored.cache_bytes() / CACHE_BYTES_FOR_EACH_NOTE).clamp(400_000, 3_200_000);
    let (mut batch, mut notes) = (Vec::new(), 0);
    while notes < notes_max
        && let Some(page) = pages.next().transpose().map_err(from_store)?
    {
        notes += page.notes().count();
        batch.push(page);
    }
    Ok((!batch.is_empty()).then_some(batch))
}

/// The notes of `pages` by the keys that they are checked against, each once.
fn in_order_of_probes(pages: &[NotePage]) -> impl Iterator<Item = &[u8]> {
    // The front of a key settles most comparisons without following a pointer.
    let with_front = |note| (siding_store::abbreviate(Note::probe(note)), note);
    let mut notes = Vec::from_iter(pages.iter().flat_map(NotePage::notes).map(with_front));
    notes.sort_unstable_by_key(|(front, _)| *front);
    for tied in notes.chunk_by_mut(|one, next| one.0 == next.0) {
        tied.sort_unstable_by_key(|(_, note)| (Note::probe(note), *note));
    }
    notes.dedup();
    notes.into_iter().map(|(_, note)| note)
}

/// The suspects that these notes lead to. Nearly all lead to none.
pub(crate) fn suspects(snapshot: &Snapshot, pages: &[NotePage]) -> Result<BTreeSet<Suspect>> {
    let notes = in_order_of_probes(pages);
    let (catalog, mut suspects) = (snapshot.catalog(), BTreeSet::new());
    let mut lost_parents = BTreeMap::<Oid, Vec<Vec<Value>>>::new();
    // Only committed rows count here: the transaction's own writes have been checked.
    let (mut counter, hearing) = (
        EntryCounter::new(&snapshot.stored),
        Hearing::of_rows_alone(snapshot),
    );
    let mut renumbered_links = BTreeMap::new();
    for link in catalog
        .tables()
        .flat_map(|table| &table.constraints)
        .filter_map(|it| catalog.link(it))
    {
        if renumbering::has_entry(&snapshot.stored, link.parent.oid, None)? {
            renumbered_links.insert(link.constraint.oid, link);
        }
    }
    let has_wrong_parent = |constraint, row, key: &[u8]| match renumbered_links.get(&constraint) {
        Some(link) => snapshot
            .parentage(link, row, key)
            .map(|it| it == Parentage::Wrong),
        None => Ok(false),
    };
    let unenforced = catalog.tables().flat_map(|it| scopes::unenforced_keys(it));
    let unenforced = Vec::from_iter(unenforced.filter_map(|it| catalog.link(it)));
    for note in notes.filter_map(Note::decode) {
        snapshot.reader.interrupt.check()?;
        if let Note::Unique { key } = &note {
            for link in &unenforced {
                suspects.extend(super::parentless::awaiting(snapshot, link, key)?);
            }
        }
        match note {
            Note::Unique { key } if counter.count(key)? == Count::Many => {
                suspects.insert(Suspect::Duplicate { key: key.to_vec() });
            }
            Note::Child {
                constraint,
                key,
                row,
                follows,
            } => {
                let count = if key.is_empty() {
                    Count::None
                } else {
                    counter.count(key)?
                };
                let is_suspect = match count {
                    Count::None => true,
                    Count::One(parent) => {
                        follows.is_some_and(|followed| followed != digest(parent))
                    }
                    Count::Many => follows.is_some(),
                };
                if is_suspect || has_wrong_parent(constraint, row, key)? {
                    suspects.insert(Suspect::Orphan { constraint, row });
                }
            }
            Note::Parent {
                constraint,
                referenced,
            } => lost_parents.entry(constraint).or_default().push(referenced),
            Note::Unjudged(key) if hearing.finds_fault(key)? => {
                suspects.insert(Suspect::Faulty {
                    table: key.table.0,
                    row: key.row,
                });
            }
            Note::Unique { .. } | Note::Unsettled(_) | Note::Unjudged(_) | Note::Ageing(_) => {}
        }
    }
    for (constraint, mut lost) in lost_parents {
        let Some(link) = catalog.any_link_by_oid(constraint) else {
            continue;
        };
        lost.retain(|referenced| referenced.len() == link.key.columns.len());
        suspects.extend(
            children_of(snapshot, link, &lost)?
                .into_iter()
                .map(|row| Suspect::Orphan { constraint, row }),
        );
    }
    Ok(suspects)
}

/// With no index on the child's columns, one scan serves all the parents.
pub(crate) fn children_of(
    snapshot: &Snapshot,
    link: Link,
    parents: &[Vec<Value>],
) -> Result<Vec<RowId>> {
    if parents
        .first()
        .is_none_or(|referenced| link.child_range(referenced).is_some())
    {
        let children = parents.iter().map(|referenced| {
            snapshot
                .children(link, referenced)?
                .collect::<Result<Vec<_>>>()
        });
        return Ok(children.collect::<Result<Vec<_>>>()?.concat());
    }
    let wanted: HashSet<_> = parents
        .iter()
        .map(|referenced| link.key_of(referenced))
        .collect();
    let (mut scan, mut row) = (
        snapshot.scan(link.child, &link.key.columns)?,
        link.child.empty_row(),
    );
    let (mut children, mut key) = (Vec::new(), Vec::new());
    while let Some(id) = scan.next(&mut row)? {
        if link.parent_key(&row, &mut key) == Reference::Key && wanted.contains(&key) {
            children.push(id);
        }
    }
    Ok(children)
}

/// Empty if the suspect is innocent, or its constraint is gone.
pub(crate) fn guilty_rows(snapshot: &Snapshot, suspect: &Suspect) -> Result<Vec<RowId>> {
    let (catalog, mut found_key) = (snapshot.catalog(), Vec::new());
    match suspect {
        Suspect::Duplicate { key } => {
            let Some((index, table)) = catalog
                .index(index_of(key))
                .and_then(|it| Some((it, catalog.table(it.table)?)))
            else {
                return Ok(Vec::new());
            };
            // The index may have been defined differently when the key was noted, so each row's key is made afresh.
            let (all, span) = (
                Vec::from_iter(0..table.columns.len()),
                crate::schema::keys::Span::prefixed(key),
            );
            let (mut scan, mut row) = (Scan::new(snapshot, table, &all), table.empty_row());
            scan.start_span(index.oid, false, false, |_, _, place| *place = span)?;
            let mut rows = Vec::new();
            while let Some(id) = scan.next(&mut row)? {
                rows.extend(
                    (index.key(&row, &mut found_key) == Membership::Exclusive && found_key == *key)
                        .then(|| (id, index.extent(&row))),
                );
            }
            if index.is_exclusion() {
                return Ok(crate::schema::exclusion::colliding(&rows));
            }
            let rows = Vec::from_iter(rows.into_iter().map(|(id, _)| id));
            let is_its_key = |place: usize| table.indexes[place].oid == index.oid;
            if table.set_aside_key().is_some_and(is_its_key)
                && let Some(mut duplicates) = Duplicates::new(snapshot, table)
            {
                let verdicts = rows.iter().map(|row| duplicates.hidden_by(*row));
                return Ok(verdicts.collect::<Result<Vec<_>>>()?.concat());
            }
            Ok(if rows.len() > 1 { rows } else { Vec::new() })
        }
        Suspect::Orphan { constraint, row } => {
            let Some(link) = catalog.any_link_by_oid(*constraint) else {
                return Ok(Vec::new());
            };
            let Some(values) = snapshot.row(link.child, *row, &link.key.columns)? else {
                return Ok(Vec::new());
            };
            if !link.is_enforced() {
                let key = snapshot.scope_key_of(&link, *row)?;
                let Some(key) = key else {
                    return Ok(Vec::new());
                };
                let is_stranded = snapshot.succession(&link, *row, &key)? == Succession::Stranded
                    || super::parentless::stays_closed(snapshot, &link, *row, &key)?;
                return Ok(Vec::from_iter(is_stranded.then_some(*row)));
            }
            let is_orphan = match link.parent_key(&values, &mut found_key) {
                Reference::None => false,
                Reference::Key => {
                    snapshot.parentage(&link, *row, &found_key)? <= Parentage::Wrong
                        || (link.decides_scope()
                            && snapshot.succession(&link, *row, &found_key)?
                                == Succession::Stranded)
                }
                Reference::Impossible => true,
            };
            Ok(Vec::from_iter(
                (is_orphan && must_obey(snapshot, link, *row)?).then_some(*row),
            ))
        }
        Suspect::Faulty { table, row } => {
            let is_guilty =
                Hearing::of_rows_alone(snapshot).finds_fault(RowKey::new(TableId(*table), *row))?;
            Ok(Vec::from_iter(is_guilty.then_some(*row)))
        }
    }
}

/// Whether the suspect is a child that is innocent only while its would-be parents stay where they
/// are. No note would tell of their leaving.
pub(crate) fn is_waiting(snapshot: &Snapshot, suspect: &Suspect) -> Result<bool> {
    let Suspect::Orphan { constraint, row } = suspect else {
        return Ok(false);
    };
    let link = snapshot.catalog().any_link_by_oid(*constraint);
    let Some(link) = link.filter(Link::decides_scope) else {
        return Ok(false);
    };
    let Some(key) = snapshot.scope_key_of(&link, *row)? else {
        return Ok(false);
    };
    Ok(snapshot.succession(&link, *row, &key)? == Succession::Waiting)
}

/// A foreign key that is `NOT VALID` binds only the children whose key was written after it.
fn must_obey(snapshot: &Snapshot, link: Link, child: RowId) -> Result<bool> {
    let Some(since) = snapshot.catalog().binding_since(link.constraint) else {
        return Ok(true);
    };
    let document = snapshot
        .stored
        .document(link.child.key(child))
        .map_err(from_store)?;
    let cells = sources::source_cells(&link.child.columns, &link.key.columns);
    Ok(sources::last_written_at(&document, &cells) > Some(since))
}
