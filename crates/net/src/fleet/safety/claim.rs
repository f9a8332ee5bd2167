//! What must be safe before some copy goes.

use std::collections::BTreeMap;

use siding_store::{Dependency, Dot, ScopeId, ScopeSet, Seq, Snapshot, TableId, WriterId};

use crate::Result;
use crate::node::Node;
use crate::vouching::{Entry, PAGE_ENTRIES, Page};

/// How many of a lane's last positions are first searched for work. Each further search is that many times as long.
const FIRST_SEARCH: Seq = 16;

/// A depot writes the archive of lost updates by itself. But those are users' values, which have left their rows on every node.
const ARCHIVE: TableId = TableId(28);

pub(crate) struct Claim {
    pages: Vec<Page>,
    /// For the [`ARCHIVE`]. One depot is enough for these, since a fleet may have only one that can hold it.
    archived: Vec<Page>,
}

impl Claim {
    pub fn of_heads(heads: impl IntoIterator<Item = Dependency>) -> Self {
        let mut furthest = BTreeMap::<_, Seq>::new();
        for head in heads {
            let position = furthest.entry(head.lane()).or_default();
            *position = head.position.max(*position);
        }
        let mut claim = Self {
            pages: Vec::new(),
            archived: Vec::new(),
        };
        for ((scope, writer), position) in furthest {
            let dot = Dot { writer, position };
            claim.push(scope, Entry { dot, file: None });
        }
        claim
    }

    /// All the work that is on `node`: applied, held back, or in files that it keeps for good. Its own counts even if it has handed that over.
    pub fn of_node(node: &Node) -> Result<Self> {
        // A held batch may be applied meanwhile, so those are read before the snapshot.
        let mut heads = node.replica.held_heads();
        let snapshot = node.store.snapshot();
        heads.extend(node.store.given_up_writes());
        heads.extend(work_in(&snapshot, |scope| scope != ScopeId::LOCAL)?);
        let mut claim = Self::of_heads(heads);
        let mut archived = Vec::new();
        for found in snapshot.heads(ScopeId::DEPOTS, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            let head = Dependency::at((ScopeId::DEPOTS, writer), head.position);
            archived.extend(last_work(&snapshot, head, |table| table == ARCHIVE)?);
        }
        claim.archived = Self::of_heads(archived).pages;
        let mut files = node.replica.blobs().kept_files(&snapshot)?;
        files.sort_by_key(|(_, write)| write.scope);
        for (id, write) in files {
            let dot = Dot {
                writer: write.writer,
                position: write.position,
            };
            let file = Some(id);
            claim.push(write.scope, Entry { dot, file });
        }
        Ok(claim)
    }

    /// The work that `snapshot` has outside the scopes `keep`. Its attachments outlast their rows, in custody.
    pub fn of_scopes_outside(snapshot: &Snapshot, keep: &ScopeSet) -> Result<Self> {
        let is_going = |scope| scope != ScopeId::LOCAL && !keep.contains(scope);
        Ok(Self::of_heads(work_in(snapshot, is_going)?))
    }

    pub fn pages(&self) -> &[Page] {
        &self.pages
    }

    pub fn archived_pages(&self) -> &[Page] {
        &self.archived
    }

    fn push(&mut self, scope: ScopeId, entry: Entry) {
        match self.pages.last_mut() {
            Some(page) if page.scope == scope && page.entries.len() < PAGE_ENTRIES => {
                page.entries.push(entry);
            }
            _ => self.pages.push(Page {
                scope,
                entries: vec![entry],
            }),
        }
    }
}

/// How far users' work goes in each lane of the scopes that `is_wanted` picks.
fn work_in(snapshot: &Snapshot, is_wanted: impl Fn(ScopeId) -> bool) -> Result<Vec<Dependency>> {
    let mut heads = Vec::new();
    for scope in snapshot.scopes()?.into_iter().filter(|it| is_wanted(*it)) {
        for found in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            let up_to = |position| Dependency::at((scope, writer), position);
            heads.extend(last_work(snapshot, up_to(head.position), TableId::is_work)?);
            // A collected delete has left no item, and an older backup still has its row.
            let collected = head.horizon.position.min(head.position);
            heads.extend((collected > 0).then(|| up_to(collected)));
        }
    }
    Ok(heads)
}

/// The last write up to `head` that is users' work.
///
/// A lane also has what nodes write by themselves. A depot does so just after a backup, which would otherwise never be enough.
fn last_work(
    snapshot: &Snapshot,
    head: Dependency,
    is_work: fn(TableId) -> bool,
) -> Result<Option<Dependency>> {
    let dot = |position| Dot {
        writer: head.writer,
        position,
    };
    let (mut end, mut length) = (head.position, FIRST_SEARCH);
    while end > 0 {
        let before = end.saturating_sub(length);
        let mut last = None;
        for item in snapshot.item_keys(head.scope, dot(before + 1)..=dot(end)) {
            let (place, key) = item?;
            if is_work(key.table) {
                last = last.max(Some(place.position));
            }
        }
        if let Some(position) = last {
            return Ok(Some(Dependency { position, ..head }));
        }
        (end, length) = (before, length.saturating_mul(FIRST_SEARCH));
    }
    Ok(None)
}
