//! From format 4, which 0.2.0 wrote, to format 7. The types here describe old bytes, so they never change.
//!
//! Index keys of enums differ too, and there are two new spaces of derived keys. What is signed is read as it is: heads by
//! `Head::is_authentic`, and definitions by `format_4.rs` of the crate `values`.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use siding_crdt::bytes::Reader;
use siding_crdt::{Horizon, NodeId, Origin, ScopeId, Seq, Signature, WriterId};
use siding_disk::{Error, Result};

use crate::upgrade::format_7::{self, StoredDependency};
use crate::upgrade::{Locals, Owner};

#[derive(Deserialize)]
pub(super) struct StoredHead {
    position: Seq,
    needs: Vec<StoredDependency>,
    undecided: Vec<u64>,
    horizon: Horizon,
    origin: Origin,
    signature: Option<Signature>,
}

impl From<StoredHead> for format_7::StoredHead {
    fn from(old: StoredHead) -> Self {
        Self {
            position: old.position,
            needs: old.needs,
            redoable: Vec::new(),
            tail: 0,
            _written_at: 0,
            // The time is not known. In a node's own heads 0 would say that no client has written, so they get the earliest.
            latest: old.signature.is_none().into(),
            undecided: old.undecided,
            horizon: old.horizon,
            origin: old.origin,
            signature: old.signature,
        }
    }
}

pub(super) fn upgrade_locals(locals: &mut Locals, owner: &Owner) -> Result<()> {
    type Position = (i64, bool);
    /// The run and the replacement, the position, and the plain count.
    type CountBeforeFlag = ([u64; 4], Position, (Position, [i128; 2], u64));
    /// The id, the generation and the offset.
    type LineageBeforeFlag = (u64, u32, f64);

    for (key, value) in locals.iter_mut() {
        if key == b"sql/roles" {
            // The number of the edition.
            value.push(0);
        } else if key == b"members/lineage" {
            insert_flag::<LineageBeforeFlag>(value, false)?;
        } else if key.starts_with(b"sequence/") {
            // Nothing says whether another sequence has put keys into the column, so the count looks for them.
            insert_flag::<CountBeforeFlag>(value, true)?;
        }
    }
    // Logins had no spare files. A database that was once mended would take that for damage, and remove them.
    let replacement = owner.replacement.to_be_bytes();
    locals.insert(b"sql/roles-sound-under".into(), replacement.into());
    turn_tallies_into_trails(locals, owner)
}

fn insert_flag<Start: DeserializeOwned>(value: &mut Vec<u8>, flag: bool) -> Result<()> {
    let (_, rest) =
        postcard::take_from_bytes::<Start>(value).map_err(|_| Error::damaged("a local record"))?;
    value.insert(value.len() - rest.len(), flag.into());
    Ok(())
}

/// The commits of one set of scopes that had not been handed on. The empty set stands for any.
#[derive(Deserialize)]
struct Tally {
    last_number: u64,
    on_no_peer: Option<Commits>,
    on_no_depot: Option<Commits>,
}

/// With the heads that a peer must have, this is a stretch of a trail.
#[derive(Serialize, Deserialize)]
struct Commits {
    count: u64,
    oldest_number: u64,
    oldest_time: u64,
}

#[derive(Serialize)]
enum TrailName {
    Commits(Vec<ScopeId>),
    _Returned,
    Closed(usize),
}

/// A tally did not say which peer had what. So what no depot had counts as on no peer either, until the next contact.
fn turn_tallies_into_trails(locals: &mut Locals, owner: &Owner) -> Result<()> {
    const TALLY: &[u8] = b"tally/";

    let own_heads = owner.heads.iter();
    let own_heads = own_heads.filter(|(_, head)| head.origin.node == owner.node);
    let held = Vec::from_iter(own_heads.map(|(lane, head)| (lane.0, lane.1, head.position)));
    let handed_over = lanes_handed_over(locals, owner);

    let tallies = Vec::from_iter(locals.extract_if(.., |key, _| key.starts_with(TALLY)));
    let mut closed_trails = 0;
    for (key, value) in tallies {
        let damaged = |_| Error::damaged("the count of unsynced commits");
        let scopes: Vec<ScopeId> = postcard::from_bytes(&key[TALLY.len()..]).map_err(damaged)?;
        let tally: Tally = postcard::from_bytes(&value).map_err(damaged)?;
        let commits = tally.on_no_depot.or(tally.on_no_peer);

        let is_counted = |lane: &&StoredDependency| scopes.is_empty() || scopes.contains(&lane.0);
        let reach = Vec::from_iter(held.iter().chain(&handed_over).filter(is_counted));
        let name = if commits.is_some() && handed_over.iter().any(|lane| is_counted(&lane)) {
            closed_trails += 1;
            TrailName::Closed(closed_trails - 1)
        } else {
            TrailName::Commits(scopes)
        };
        let stretches = Vec::from_iter(commits.map(|commits| (commits, reach)));
        let (marks, is_tail) = (BTreeMap::<NodeId, u64>::new(), false);
        let key = postcard::to_extend(&(name, is_tail), b"trail/".to_vec());
        let trail = postcard::to_stdvec(&(tally.last_number, stretches, marks));
        locals.insert(
            key.expect("scopes serialise"),
            trail.expect("numbers serialise"),
        );
    }
    Ok(())
}

/// How far the node had written in the scopes that it has given up, unless those writes have come back.
fn lanes_handed_over(locals: &Locals, owner: &Owner) -> Vec<StoredDependency> {
    let read = |(key, value): (&Vec<u8>, &Vec<u8>)| {
        let mut key = Reader(key.strip_prefix(b"store/dropped/")?);
        let (writer, scope) = (WriterId(key.u64()?), ScopeId(key.u64()?));
        let position = Reader(value).u64()?;
        let head = owner.heads.get(&(scope, writer));
        let is_back = head.is_some_and(|head| head.position >= position);
        (!is_back).then_some((scope, writer, position))
    };
    locals.iter().filter_map(read).collect()
}
