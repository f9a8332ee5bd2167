//! Making sure that a peer has all of a scope before this node gives it up.
//!
//! That the peer's heads cover ours is not enough: it may have lost rows behind them, or got the
//! heads from a relay that left rows out. Repair would repair that in time, but not once the only
//! copy is gone. Nor can repair's reconciliation be used here. It needs equal heads, and this node
//! may no longer fetch the scope or see the peer's fingerprints of it.
//!
//! So the comparison goes one way. This node lists its blocks of positions, and the peer names those
//! where its own items are not the same. The two [narrow that down](super::quarters), and this node
//! sends what is left as a repair. An item that the peer has overwritten merges to nothing.
//!
//! ```text
//! Inventory  blocks and their fingerprints   ---->
//!                                            <----   Differing  some of them
//! Quarters   of those, up to four times      ---->
//!                                            <----   Differing  some of them
//! a repair batch, if any differ              ---->
//!                                            <----   Repaired
//! ... and so on to the last block
//! ```

use std::collections::VecDeque;

use siding_crdt::Level;
use siding_store::{Dot, Fingerprint, NodeId, ScopeId, ScopeSet, Seq, Snapshot, WriterId};

use crate::error::{Error, Result};
use crate::proto::manifest::Lane;
use crate::proto::message::{Block, Body};
use crate::reconcile::audit::Repair;
use crate::reconcile::bookmark::Bookmark;
use crate::reconcile::quarters::{BLOCK_POSITIONS, Search, Stretch, unshared_scope};
use crate::reconcile::reconciler::{Point, shorten};
use crate::reconcile::sets::{ALL_WRITERS, is_within};

/// A node lists no more, but 0.6.0 lists twice as many.
const BLOCKS_IN_AN_INVENTORY: usize = 512;
/// A repair that breaks off is lost, so each is about a chunk.
const ITEMS_IN_A_REPAIR: usize = 1 << 15;

impl Block {
    fn stretch(&self) -> Stretch {
        let Self {
            lane, first, last, ..
        } = *self;
        Stretch { lane, first, last }
    }

    fn fingerprint_in(&self, snapshot: &Snapshot) -> Result<u64> {
        Ok(shorten(
            snapshot.summary(self.lane.0, self.stretch().dots())?,
            0,
        ))
    }
}

enum Step {
    Ready,
    /// These blocks are listed, and reach to this point.
    Listed(Vec<Block>, Point),
    /// The same once some of them are known to differ, before and after the next question about those.
    ToSearch(Search, Point),
    Searching(Search, Point),
    /// The peer will have everything before this point once it has applied the repair.
    Repairing(Point),
}

/// The scopes to keep, and a snapshot whose other scopes a peer is to have.
pub(crate) struct HandOver {
    pub keep: ScopeSet,
    pub delivered: Snapshot,
    pub bookmark: Bookmark,
    /// That of the connection.
    level: Level,
    /// The lanes that are not done, with their heads' positions.
    lanes: VecDeque<(Lane, Seq)>,
    step: Step,
}

impl HandOver {
    /// What a node that is to hold only `reads` can give to `peer`, once that has applied all of
    /// `snapshot` in the scopes `sent`.
    pub(crate) fn plan(
        snapshot: &Snapshot,
        sent: &ScopeSet,
        reads: &ScopeSet,
        (peer, level): ((NodeId, u64), Level),
        earlier: Option<Bookmark>,
    ) -> Result<Option<Self>> {
        if is_within(snapshot.holdings(), reads) {
            return Ok(None);
        }
        let undelivered = snapshot
            .scopes()?
            .into_iter()
            .filter(|scope| !sent.contains(*scope));
        let keep = reads.union(&ScopeSet::only(undelivered));
        if is_within(snapshot.holdings(), &keep) {
            return Ok(None);
        }
        let (mut items, mut lanes) = (Fingerprint::EMPTY, VecDeque::new());
        for scope in snapshot
            .scopes()?
            .into_iter()
            .filter(|scope| !keep.contains(*scope))
        {
            items += snapshot.summary(scope, Dot::MIN..=Dot::MAX)?;
            for head in snapshot.heads(scope, ALL_WRITERS) {
                lanes.push_back(head.map(|(writer, head)| ((scope, writer), head.position))?);
            }
        }
        let earlier = earlier.filter(|earlier| (earlier.peer, earlier.items) == (peer, items));
        let bookmark = earlier.unwrap_or(Bookmark {
            peer,
            items,
            reached: (Point::ALL.start.scope, Point::ALL.start.place),
        });
        let mut hand_over = Self {
            keep,
            delivered: snapshot.clone(),
            bookmark,
            level,
            lanes,
            step: Step::Ready,
        };
        hand_over.reach(hand_over.reached());
        Ok(Some(hand_over))
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.lanes.is_empty()
    }

    /// The next blocks or quarters, unless an answer is awaited or none is left. Nobody must be able to foresee the `salt`.
    pub(crate) fn next_question(&mut self, salt: u64) -> Result<Option<Body>> {
        match std::mem::replace(&mut self.step, Step::Ready) {
            Step::Ready if !self.is_complete() => self.next_inventory().map(Some),
            Step::ToSearch(search, end) => {
                let question = search.question(&self.delivered, salt)?;
                self.step = Step::Searching(search, end);
                Ok(Some(question))
            }
            waiting => {
                self.step = waiting;
                Ok(None)
            }
        }
    }

    fn next_inventory(&mut self) -> Result<Body> {
        let mut blocks = Vec::new();
        for &(lane, head) in &self.lanes {
            let mut from = self.reached().max(point_at(lane, 0)).place.position;
            while blocks.len() < BLOCKS_IN_AN_INVENTORY
                && let Some(block) = self.next_block(lane, from, head)?
            {
                blocks.push(block);
                from = block.last + 1;
            }
        }
        let end = blocks
            .get(BLOCKS_IN_AN_INVENTORY - 1)
            .map_or(Point::ALL.end, |it| point_at(it.lane, it.last + 1));
        self.step = Step::Listed(blocks.clone(), end);
        Ok(Body::Inventory { blocks })
    }

    /// The repair, once it is known what differs, if anything does.
    pub(crate) fn receive_differing(&mut self, indices: &[u16]) -> Result<Option<Repair>> {
        let (mut search, end) = match std::mem::replace(&mut self.step, Step::Ready) {
            Step::Listed(blocks, end) => {
                let is_named = |(index, _): &(u16, Block)| indices.binary_search(index).is_ok();
                let differing = (0..).zip(blocks).filter(is_named);
                let differing = Vec::from_iter(differing.map(|(_, block)| block.stretch()));
                (Search::new(differing, self.level >= Level::SECOND), end)
            }
            Step::Searching(mut search, end) => {
                search.hear(indices);
                (search, end)
            }
            _ => return Err(UNASKED),
        };
        match search.take_outcome() {
            Some(differing) => self.repair(differing, end),
            None => {
                self.step = Step::ToSearch(search, end);
                Ok(None)
            }
        }
    }

    /// For the first of the `differing` stretches, which are all that lie before `end`. The others are listed again afterwards.
    fn repair(&mut self, differing: Vec<Stretch>, mut end: Point) -> Result<Option<Repair>> {
        let mut points = Vec::new();
        for stretch in differing {
            if points.len() >= ITEMS_IN_A_REPAIR {
                end = point_at(stretch.lane, stretch.first);
                break;
            }
            for item in self.delivered.item_keys(stretch.lane.0, stretch.dots()) {
                points.push(point_at(stretch.lane, item?.0.position));
            }
        }
        if points.is_empty() {
            self.reach(end);
            return Ok(None);
        }
        self.step = Step::Repairing(end);
        Ok(Some(Repair {
            snapshot: self.delivered.clone(),
            points,
        }))
    }

    pub(crate) fn receive_repaired(&mut self) -> Result<()> {
        let Step::Repairing(end) = std::mem::replace(&mut self.step, Step::Ready) else {
            return Err(UNASKED);
        };
        self.reach(end);
        Ok(())
    }

    fn reached(&self) -> Point {
        let (scope, place) = self.bookmark.reached;
        Point { scope, place }
    }

    fn reach(&mut self, point: Point) {
        self.bookmark.reached = (point.scope, point.place);
        while self
            .lanes
            .pop_front_if(|(lane, head)| point_at(*lane, *head) < point)
            .is_some()
        {}
    }

    /// The first block of a lane that has an item at `from` or later. A writer can put its head as
    /// far on as it likes, so empty blocks must cost nothing.
    fn next_block(
        &self,
        lane @ (scope, writer): Lane,
        from: Seq,
        head: Seq,
    ) -> Result<Option<Block>> {
        let mut items = self
            .delivered
            .item_keys(scope, Dot::new(writer, from)..=Dot::new(writer, Seq::MAX));
        let Some((place, _)) = items
            .next()
            .transpose()?
            .filter(|(place, _)| place.position <= head)
        else {
            return Ok(None);
        };
        let first = place.position / BLOCK_POSITIONS * BLOCK_POSITIONS;
        let block = Block {
            lane,
            first,
            last: head.min(first + BLOCK_POSITIONS - 1),
            fingerprint: 0,
        };
        Ok(Some(Block {
            fingerprint: block.fingerprint_in(&self.delivered)?,
            ..block
        }))
    }
}

const UNASKED: Error = Error::Malformed("it answers nothing that was sent");

fn point_at((scope, writer): (ScopeId, WriterId), position: Seq) -> Point {
    Point {
        scope,
        place: Dot::new(writer, position),
    }
}

/// The peer's side: which of `blocks` are not the same in `snapshot`. They must be in `scopes`.
pub(crate) fn examine(snapshot: &Snapshot, scopes: &ScopeSet, blocks: &[Block]) -> Result<Body> {
    let is_sound = |block: &Block| {
        block
            .last
            .checked_sub(block.first)
            .is_some_and(|len| len < BLOCK_POSITIONS)
    };
    if blocks.len() > 2 * BLOCKS_IN_AN_INVENTORY || !blocks.iter().all(is_sound) {
        return Err(Error::Malformed("its inventory is too large"));
    }
    if !blocks.iter().all(|block| scopes.contains(block.lane.0)) {
        return Err(unshared_scope());
    }
    let mut indices = Vec::new();
    for (index, block) in (0..).zip(blocks) {
        indices.extend((block.fingerprint_in(snapshot)? != block.fingerprint).then_some(index));
    }
    Ok(Body::Differing { indices })
}
