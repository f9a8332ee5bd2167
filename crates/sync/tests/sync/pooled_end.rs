//! One end of a connection whose bulk frames go through a pool. Each frame that comes out is checked against the one that went in.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_members::Level;
use siding_store::NodeId;
use siding_sync::pool::{Assembly, Condition, Pool, PoolChannel, Relation};
use siding_sync::{Result, Stream};

use crate::link::leave;

pub struct PooledEnd {
    pub channel: PoolChannel,
    pub condition: Condition,
    /// The bulk frames that wait for the pool to have room.
    pub unsent: VecDeque<Bytes>,
    /// Those that it has taken, each with whether it goes in pieces.
    sent: VecDeque<(Bytes, bool)>,
    assembly: Assembly,
    /// What has been delivered of the pool's stream, and of the bulk stream.
    pub pool_bytes: usize,
    pub whole_bytes: usize,
    /// Changes each frame of the pool's stream.
    pub tamper: fn(&mut Vec<u8>),
}

impl PooledEnd {
    /// Mates are side by side, and depots far away.
    pub fn new(pool: &Arc<Pool>, peer: NodeId, relation: Relation, now: Instant) -> Self {
        let channel = PoolChannel::new(pool.clone(), peer, Box::new(|| {}));
        let condition = Condition {
            relation,
            round_trip: Duration::from_millis(if relation == Relation::Mate { 4 } else { 200 }),
            ..Condition::default()
        };
        channel.observe(condition, now);
        Self {
            channel,
            condition,
            unsent: VecDeque::new(),
            sent: VecDeque::new(),
            assembly: Assembly::default(),
            pool_bytes: 0,
            whole_bytes: 0,
            tamper: |_| {},
        }
    }

    pub fn frames_on_way(&self) -> usize {
        self.unsent.len() + self.sent.len()
    }

    /// Takes a step towards `receiver`, and says whether there was one. A frame that is then whole there is added to `arrived`.
    pub fn step(
        &mut self,
        receiver: &mut Self,
        arrived: &mut VecDeque<Bytes>,
        now: Instant,
    ) -> Result<bool> {
        if self.channel.has_room()
            && let Some(frame) = self.unsent.pop_front()
        {
            let written = self.channel.send(frame.clone(), now);
            self.sent.push_back((frame, written.is_empty()));
            return Ok(true);
        }
        if let Some(frame) = self.channel.next_frame(now) {
            leave(Stream::Pool, &frame, Level::FIRST)?;
            let mut frame = Vec::from(frame);
            (self.tamper)(&mut frame);
            self.pool_bytes += frame.len();
            receiver.channel.receive(&frame, now)?;
            return Ok(true);
        }
        let Some((frame, is_in_pieces)) = self.sent.front() else {
            return Ok(false);
        };
        if *is_in_pieces {
            let has_grown = receiver.channel.read(&mut receiver.assembly)?;
            if !receiver.assembly.is_whole() {
                return Ok(has_grown);
            }
            assert!(std::mem::take(&mut receiver.assembly).frame == frame);
        } else {
            self.whole_bytes += frame.len();
        }
        arrived.extend(self.sent.pop_front().map(|(frame, _)| frame));
        Ok(true)
    }
}
