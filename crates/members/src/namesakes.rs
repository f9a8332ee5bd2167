//! Nodes that have the same name.
//!
//! A name is not unique, because an emptied node comes back under its old name with a new key. That
//! is one device, and its name stands for both keys. But two devices that were set up from one image
//! have the same name too, and then the name must not stand for either.
//!
//! An emptied node never hears of the one that took its place. So each node states, in its own row,
//! which namesakes it has heard of, and two that have heard of each other were both in use. No clock
//! comes into it. One such pair is enough to mark the name, however many nodes have it.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use siding_store::NodeId;

use crate::certificate::Claim;
use crate::layout::{Kind, node_row};
use crate::{Error, Member, Refusal, Result, Roster};

/// An error lists no more keys than this.
const KEYS_MAX: usize = 10;

impl Roster {
    /// Whether `member` and another node of its name have heard of each other, and neither is shut out.
    pub fn has_live_namesake(&self, member: &Member) -> Result<bool> {
        for node in &member.namesakes {
            if let Some(other) = self.member(*node)?
                && are_namesakes(member, &other)
                && other.namesakes.contains(&member.node)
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
            if self.has_live_namesake(member)? {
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

    /// Those of all `members` that are neither shut out nor replaced. The node `own` is not replaced.
    pub fn standing(&self, members: Vec<Member>, own: NodeId) -> Result<Vec<Member>> {
        // An emptied node comes back under its old name with a new key, and its old self will never answer.
        let mut members = Vec::from_iter(
            members
                .into_iter()
                .filter(|member| member.shut_out.is_none()),
        );
        // An old key never hears of the one that replaced it. That orders the two whatever the
        // depots' clocks said when they joined, so the times only settle what it leaves open.
        let by_key = HashMap::<NodeId, &Member>::from_iter(members.iter().map(|it| (it.node, it)));
        // But a tablet that joins under a name which is known to be shared states nothing of others.
        let shared_names = self.shared_names(&members)?;
        let mut replaced = HashSet::new();
        for member in &members {
            for other in member.namesakes.iter().filter_map(|node| by_key.get(node)) {
                let may_be_silent =
                    other.joined_at > member.joined_at && shared_names.contains_key(&member.name);
                let is_unaware = !may_be_silent && !other.namesakes.contains(&member.node);
                if other.name == member.name && is_unaware {
                    replaced.insert(other.node);
                }
            }
        }
        let rank = |member: &Member| (!replaced.contains(&member.node), member.joined_at);
        let mut newest = HashMap::<String, (bool, u64)>::new();
        for member in &members {
            let highest = newest.entry(member.name.clone()).or_default();
            *highest = rank(member).max(*highest);
        }
        let is_newest = |member: &Member| rank(member) == newest[&member.name];
        let newest_nodes = members.iter().filter(|member| is_newest(member));
        let newest_nodes = HashSet::<NodeId>::from_iter(newest_nodes.map(|member| member.node));
        // But a node that has heard of its newest namesake runs beside it, and does answer.
        members.retain(|member| {
            is_newest(member)
                || member
                    .namesakes
                    .iter()
                    .any(|node| newest_nodes.contains(node))
                || member.node == own
        });
        Ok(members)
    }

    /// The nodes that an administrator means by `name`: the one whose key starts with these 16
    /// hexadecimal digits, or else all the keys that one device has had under this name.
    pub fn named(&self, name: &str) -> Result<BTreeSet<NodeId>> {
        let mut members = Vec::new();
        let key = u64::from_str_radix(name, 16).ok().map(u64::to_be_bytes);
        for history in self.histories() {
            let history = history?;
            let mut claims = history.certificates.iter().map(|it| &it.claim);
            if claims.any(|it| it.name == name || it.node.0.first_chunk() == key.as_ref()) {
                members.extend(self.resolve(history)?);
            }
        }
        if let Some(member) = members.iter().find(|it| it.node.to_string() == name) {
            return Ok(BTreeSet::from([member.node]));
        }
        members.retain(|member| member.name == name);
        if members.is_empty() {
            return Err(Error::UnknownNode(name.to_owned()));
        }
        if let Some(nodes) = self.shared_names(&members)?.get(name) {
            return Err(shared_name(name, nodes));
        }
        Ok(members.iter().map(|member| member.node).collect())
    }

    /// Fails if `name` stands for several keys, with those of `newcomers` that the roster lacks.
    ///
    /// An emptied device looks just like a lost one and its replacement, so what cannot be taken back needs a key.
    pub fn require_one_key(&self, name: &str, mut newcomers: BTreeSet<NodeId>) -> Result<()> {
        match self.named(name) {
            Err(Error::UnknownNode(_)) => {}
            named => newcomers.extend(named?),
        }
        if newcomers.len() > 1 {
            return Err(shared_name(name, &newcomers));
        }
        Ok(())
    }

    /// Those of the [named](Self::named) nodes that may be given scopes.
    ///
    /// A stolen tablet can certify further keys with its invite, under any name. Such a key has either
    /// lost the invite, and is left out, or has taken it from another, and must be asked for by its key.
    /// So must one that has renamed itself. And whoever steals an unused invite can join under any name,
    /// looking just like a namesake that was emptied. So a name never gives scopes to two keys in good standing.
    pub(crate) fn named_for_scopes(&self, name: &str) -> Result<BTreeSet<NodeId>> {
        let named = self.named(name)?;
        let (mut standing, mut revoked) = (BTreeSet::new(), BTreeSet::new());
        let mut is_disputed = false;
        for &node in &named {
            if node.to_string() == name {
                return Ok(named);
            }
            match self.current(&self.history(node)?)? {
                Some((certificate, None)) => {
                    standing.insert(node);
                    is_disputed |= self.is_disputed(certificate.claim.invite, node)?;
                    if self.is_self_named(&certificate.claim)? {
                        return Err(shared_name(name, &named));
                    }
                }
                Some((_, Some(Refusal::Revoked))) => _ = revoked.insert(node),
                _ => {}
            }
        }
        if standing.len() > 1 {
            Err(shared_name(name, &standing))
        } else if is_disputed && standing.len() + revoked.len() > 1 {
            Err(shared_name(name, &named))
        } else if !standing.is_empty() {
            Ok(standing)
        } else if !revoked.is_empty() {
            // That is how its late work is accepted.
            Ok(revoked)
        } else {
            Err(Error::Invalid(
                "the node of that name has lost its invite to another; give its key (see siding.nodes)",
            ))
        }
    }

    /// Whether only the node's own word is on record for its name. An honest one is written down by
    /// whoever admits it.
    fn is_self_named(&self, claim: &Claim) -> Result<bool> {
        let record = self.document(node_row(claim.node))?;
        if record.cell(Kind::Vouched.column(&claim.invite)).is_some() {
            return Ok(false);
        }
        let witnessed = record.cell(Kind::Witnessed.column(&claim.invite));
        match witnessed.and_then(|cell| cell.seal.as_ref()) {
            Some(seal) => self.share_an_invite(claim.node, seal.signer),
            None => Ok(true),
        }
    }
}

fn shared_name(name: &str, nodes: &BTreeSet<NodeId>) -> Error {
    let keys = Vec::from_iter(nodes.iter().take(KEYS_MAX).map(NodeId::to_string));
    Error::SharedName {
        name: name.to_owned(),
        keys: keys.join(", "),
    }
}

pub(crate) fn are_namesakes(one: &Member, other: &Member) -> bool {
    one.node != other.node
        && one.name == other.name
        && one.shut_out.is_none()
        && other.shut_out.is_none()
}
