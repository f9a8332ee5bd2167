//! What a [mark](super::marks) leaves out: an author's [`Proviso`] travels with its marks, and a full depot waits for it.
//!
//! A mark moves with the rows of the scopes that both ends hold. An author's work in a scope that it has handed over goes by way of
//! the depot that took it, and its attachments go by themselves. The author names both in [its word](super::authors_word).
//!
//! A word is about all of the author's earlier work, so a node keeps only the proviso of the latest. It is sent when it changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_members::{Level, Member, Roster};
use siding_store::{Dependency, NodeId, Snapshot};

use crate::Result;
use crate::node::Node;
use crate::office_notices::{OfficeNotice, Proviso};
use crate::peer::connection::Connection;

/// So many fit in a notice, beside the files.
const WRITES_MAX: usize = 2048;

/// By their authors. None is empty.
pub(super) type Provisos = BTreeMap<NodeId, Proviso>;

/// Tells whether that is a change.
pub(super) fn replace(provisos: &mut Provisos, author: NodeId, proviso: Option<&Proviso>) -> bool {
    match proviso.filter(|it| **it != Proviso::default()) {
        new if new == provisos.get(&author) => return false,
        Some(new) => provisos.insert(author, new.clone()),
        None => provisos.remove(&author),
    };
    true
}

#[derive(Default)]
pub(super) struct Lane {
    told: Mutex<Provisos>,
    heard: Mutex<Provisos>,
}

impl Lane {
    pub(super) fn hear(&self, node: &Node, author: NodeId, proviso: &Proviso) {
        // A mark of a stranger is not taken either, but this node may hear of it before the next.
        let is_flood = self.heard.lock().len() > usize::from(u16::MAX);
        if !is_flood || node.authority.member(author).is_some() {
            replace(&mut self.heard.lock(), author, Some(proviso));
        }
    }

    /// What the peer has last said of these authors.
    pub(super) fn heard(&self, authors: impl IntoIterator<Item = NodeId>) -> Provisos {
        let heard = self.heard.lock();
        let found = |author| Some((author, heard.get(&author)?.clone()));
        authors.into_iter().filter_map(found).collect()
    }
}

/// Call it before the peer is told of `author`'s work.
pub(super) async fn tell(connection: &Connection, author: NodeId, proviso: Option<&Proviso>) {
    let is_news = replace(&mut connection.office.provisos.told.lock(), author, proviso);
    if is_news && connection.agreement.level >= Level::THIRD {
        let notice = OfficeNotice::Proviso(author, proviso.cloned().unwrap_or_default());
        connection.office.send(notice).await;
    }
}

/// Whether `author` may have work in a lost scope that its `proviso` does not name, since it still had that scope then.
pub(super) fn may_leave_out_work(author: &Member, proviso: Option<&Proviso>) -> bool {
    author.level >= Level::THIRD
        && author.ever_held != author.lasting
        && proviso.and_then(|it| it.terms) != Some((author.seat, author.rescoping))
}

/// Whether `snapshot` has these writes, but for those that have been released.
pub(super) fn has_writes(snapshot: &Snapshot, writes: &[Dependency]) -> Result<bool> {
    for write in writes {
        let head = snapshot.head(write.scope, write.writer)?;
        let position = head.map_or(0, |it| it.position);
        if position < write.position && position < Roster::new(snapshot).lowered(write)?.position {
            return Ok(false);
        }
    }
    Ok(true)
}

impl Node {
    /// The author's part.
    pub(super) fn own_proviso(&self) -> Result<Proviso> {
        let (own, snapshot) = (self.authority.member(self.id), self.store.snapshot());
        let mut writes = snapshot.handed_over_writes()?;
        writes.retain(|it| !snapshot.holdings().contains(it.scope));
        writes.truncate(WRITES_MAX);
        let has_handed_over = |own: &Arc<Member>| {
            let held = snapshot.holdings();
            own.ever_held != own.lasting && held.in_regions_of(&own.lasting) == *held
        };
        Ok(Proviso {
            writes,
            terms: own
                .filter(has_handed_over)
                .map(|it| (it.seat, it.rescoping)),
            ..Proviso::default()
        })
    }
}
