//! Nodes that have the same name.
//!
//! A name is not unique, because an emptied node comes back under its old name with a new key. That
//! is one device, and its name stands for both keys. But two devices that were set up from one image
//! have the same name too, and then the name must not stand for either.
//!
//! Only the earlier node can tell the two cases apart: if it ever hears of the later one, it was not
//! emptied. So it states in its own row that it has *outlived* the other's joining. One such
//! statement is enough, however many nodes have the name.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{NodeId, Version};

use crate::layout::{Kind, node_row};
use crate::{Error, Member, Result, Roster};

/// An error lists no more keys than this.
const KEYS_MAX: usize = 10;

impl Roster {
    /// Whether `member` has been running beside a later node of its name, and neither is shut out.
    pub fn has_later_namesake(&self, member: &Member) -> Result<bool> {
        for node in &member.outlived {
            if self
                .member(*node)?
                .is_some_and(|other| are_namesakes(member, &other))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Each name that two nodes in use share, with all of `members` that have it and are not shut out.
    pub fn shared_names(&self, members: &[Member]) -> Result<BTreeMap<String, BTreeSet<NodeId>>> {
        let mut names = BTreeMap::new();
        for member in members {
            if self.has_later_namesake(member)? {
                names.insert(member.name.clone(), BTreeSet::new());
            }
        }
        for member in members.iter().filter(|member| member.shut_out.is_none()) {
            if let Some(nodes) = names.get_mut(&member.name) {
                nodes.insert(member.node);
            }
        }
        Ok(names)
    }

    /// A node that has joined under the name of `own` since it did itself, if there is one.
    pub(crate) fn find_later_namesake(&self, own: &Member) -> Result<Option<NodeId>> {
        let Some(own_time) = self.joined_at(own.node)? else {
            return Ok(None);
        };
        for history in self.histories() {
            let history = history?;
            if history
                .certificates
                .iter()
                .any(|it| it.claim.name == own.name)
                && let Some(other) = self.resolve(history)?
                && are_namesakes(own, &other)
                && self.joined_at(other.node)? > Some(own_time)
            {
                return Ok(Some(other.node));
            }
        }
        Ok(None)
    }

    /// When the enrolment that counts for `node` was first written down.
    fn joined_at(&self, node: NodeId) -> Result<Option<Version>> {
        let history = self.history(node)?;
        let Some((certificate, _)) = self.current(&history)? else {
            return Ok(None);
        };
        let document = self.document(node_row(node))?;
        let columns =
            [Kind::Vouched, Kind::Witnessed].map(|kind| kind.column(&certificate.claim.invite));
        let cells = columns.iter().filter_map(|column| document.cell(*column));
        Ok(cells.map(|cell| cell.version).min())
    }

    /// The nodes that an administrator means by `name`: the one whose key starts with these 16
    /// hexadecimal digits, or else all the keys that one device has had under this name.
    pub(crate) fn named(&self, name: &str) -> Result<BTreeSet<NodeId>> {
        let mut members = self.members()?;
        if let Some(member) = members.iter().find(|it| it.node.to_string() == name) {
            return Ok(BTreeSet::from([member.node]));
        }
        members.retain(|member| member.name == name);
        if members.is_empty() {
            return Err(Error::UnknownNode(name.to_owned()));
        }
        if let Some(nodes) = self.shared_names(&members)?.get(name) {
            let keys = Vec::from_iter(nodes.iter().take(KEYS_MAX).map(NodeId::to_string));
            return Err(Error::SharedName {
                name: name.to_owned(),
                keys: keys.join(", "),
            });
        }
        Ok(members.iter().map(|member| member.node).collect())
    }
}

fn are_namesakes(one: &Member, other: &Member) -> bool {
    one.node != other.node
        && one.name == other.name
        && one.shut_out.is_none()
        && other.shut_out.is_none()
}
