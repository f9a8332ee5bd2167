//! What a link does to each packet, with no sockets and no clock: time is given, as the time since the link started.
//!
//! Each direction is a drop-tail queue in front of a wire. A packet waits for those before it, occupies the wire for
//! its size over the rate, and arrives half a round trip later. A lost packet has still occupied the wire.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Outages, Profile};

/// Ethernet's. Loopback would pass far larger packets.
const DEFAULT_MTU: u16 = 1500;
/// What IPv4 and UDP add to a payload.
pub(super) const HEADER_BYTES: usize = 28;

/// How many addresses the diallers are given in turn.
pub(super) const SOURCE_ADDRESSES: u32 = 250;

/// One of a link's two ways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the node that dials the link to the node behind it.
    Up,
    /// Back to the node that dials.
    Down,
}

/// What went one way, in UDP payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes that occupied the link, whether or not they were then lost.
    pub bytes: u64,
    /// The packets that those bytes were in.
    pub packets: u64,
    /// Bytes that were refused by a full queue, a cut link or the MTU.
    pub refused_bytes: u64,
    /// The packets that those bytes were in.
    pub refused_packets: u64,
}

impl Traffic {
    /// All that the sender sent, with the headers of IPv4 and UDP: what a data plan would charge.
    pub fn offered_ip_bytes(&self) -> u64 {
        let packets = self.packets + self.refused_packets;
        self.bytes + self.refused_bytes + packets * HEADER_BYTES as u64
    }
}

struct Lane {
    cut: bool,
    mtu: u16,
    /// Links that share a wire share this.
    busy_until: Arc<Mutex<Duration>>,
    losses: StdRng,
    traffic: Traffic,
}

pub(super) struct Model {
    profile: Profile,
    lanes: [Lane; 2],
    /// The present or next outage of a flapping link.
    outage: Range<Duration>,
    outages: StdRng,
    /// How often the diallers' source addresses have changed.
    rebindings: u32,
    /// A firewall drops UDP, which is apart from any cut.
    pub(super) blocks_udp: bool,
}

impl Model {
    pub(super) fn new(profile: Profile, seed: u64) -> Self {
        let mut seeds = StdRng::seed_from_u64(seed);
        let lanes = [(); 2].map(|()| Lane {
            cut: false,
            mtu: DEFAULT_MTU,
            busy_until: Arc::default(),
            losses: StdRng::from_rng(&mut seeds),
            traffic: Traffic::default(),
        });
        let mut model = Self {
            profile,
            lanes,
            outage: Range::default(),
            outages: seeds,
            rebindings: 0,
            blocks_udp: false,
        };
        model.plan_outage(Duration::ZERO);
        model
    }

    /// A link whose packets queue for the same wire. Its cuts, losses and counts are its own.
    pub(super) fn beside(&self, seed: u64) -> Self {
        let mut model = Self::new(self.profile, seed);
        for (lane, own) in model.lanes.iter_mut().zip(&self.lanes) {
            lane.busy_until = own.busy_until.clone();
        }
        model
    }

    pub(super) fn set_profile(&mut self, now: Duration, profile: Profile) {
        self.profile = profile;
        self.plan_outage(now);
    }

    pub(super) fn set_mtu(&mut self, direction: Direction, mtu: u16) {
        assert!(mtu <= DEFAULT_MTU, "the link has no jumbo frames");
        self.lanes[direction as usize].mtu = mtu;
    }

    pub(super) fn cut(&mut self, direction: Direction) {
        self.lanes[direction as usize].cut = true;
    }

    /// A flapping link starts with a whole spell of being up, so that the time of healing is the time of link-up.
    pub(super) fn heal(&mut self, now: Duration) {
        self.lanes.iter_mut().for_each(|lane| lane.cut = false);
        self.plan_outage(now);
    }

    pub(super) fn traffic(&self, direction: Direction) -> Traffic {
        self.lanes[direction as usize].traffic
    }

    pub(super) fn reset_traffic(&mut self) {
        self.lanes
            .iter_mut()
            .for_each(|lane| lane.traffic = Traffic::default());
    }

    pub(super) fn is_up(&mut self, now: Duration, direction: Direction) -> bool {
        self.pass_outages(now);
        !(self.lanes[direction as usize].cut || self.outage.contains(&now))
    }

    pub(super) fn rebind(&mut self) {
        self.rebindings += 1;
    }

    /// The count picks the address, and this many more pick the same one.
    pub(super) fn rebind_port(&mut self) {
        self.rebindings += SOURCE_ADDRESSES;
    }

    pub(super) fn rebindings(&mut self, now: Duration) -> u32 {
        self.pass_outages(now);
        self.rebindings
    }

    fn pass_outages(&mut self, now: Duration) {
        while now >= self.outage.end {
            if let Outages::Regular { .. } = self.profile.outages {
                self.rebind();
            }
            self.plan_outage(self.outage.end);
        }
    }

    /// Takes a packet, and says when it arrives, if ever.
    pub(super) fn send(
        &mut self,
        now: Duration,
        direction: Direction,
        size: usize,
    ) -> Option<Duration> {
        let up = self.is_up(now, direction) && !self.blocks_udp;
        let lane = &mut self.lanes[direction as usize];
        let mut busy_until = lane.busy_until.lock();
        let start = busy_until.max(now);
        let queue = self.profile.queue.unwrap_or(self.profile.round_trip);
        let queue_is_full = self.profile.bits_per_second.is_some() && start - now > queue;
        if !up || queue_is_full || size + HEADER_BYTES > usize::from(lane.mtu) {
            lane.traffic.refused_bytes += size as u64;
            lane.traffic.refused_packets += 1;
            return None;
        }
        lane.traffic.bytes += size as u64;
        lane.traffic.packets += 1;
        *busy_until = start + self.profile.time_to_send(size as u64);
        (!lane.losses.random_bool(self.profile.loss))
            .then(|| *busy_until + self.profile.round_trip / 2)
    }

    fn plan_outage(&mut self, up_since: Duration) {
        // These are drawn for every profile, so that a seed's outages do not depend on which came before.
        let brief_start = up_since + Duration::from_millis(self.outages.random_range(2000..=5000));
        let brief_length = Duration::from_millis(self.outages.random_range(1000..=2000));
        self.outage = match self.profile.outages {
            Outages::Never => Duration::MAX..Duration::MAX,
            Outages::Brief => brief_start..brief_start + brief_length,
            Outages::Regular { up, down } => up_since + up..up_since + up + down,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 10 Mbit/s for 100 s, and returns each packet's delay.
    fn flood(model: &mut Model) -> Vec<Option<Duration>> {
        let times = (0..100_000).map(Duration::from_millis);
        times
            .map(|now| {
                model
                    .send(now, Direction::Up, 1250)
                    .map(|arrival| arrival - now)
            })
            .collect()
    }

    #[test]
    fn a_flooded_link_keeps_to_its_rate_loss_and_queue() {
        let mut model = Model::new(Profile::POOR, 7);
        let delays: Vec<_> = flood(&mut model).into_iter().flatten().collect();
        let traffic = model.traffic(Direction::Up);
        assert!((50_000..50_110).contains(&traffic.packets), "{traffic:?}");
        assert!((400..600).contains(&(traffic.packets - delays.len() as u64)));
        assert_eq!(delays.iter().min(), Some(&Duration::from_millis(102)));
        assert_eq!(delays.iter().max(), Some(&Duration::from_millis(302)));
        assert_eq!(model.traffic(Direction::Down), Traffic::default());
    }

    #[test]
    fn links_on_one_wire_share_its_rate_and_not_their_cuts() {
        let mut first = Model::new(Profile::DIRE, 1);
        let mut second = first.beside(2);
        for _ in 0..50 {
            first.send(Duration::ZERO, Direction::Up, 1000);
            second.send(Duration::ZERO, Direction::Up, 1000);
        }
        let packets = [&first, &second].map(|model| model.traffic(Direction::Up).packets);
        assert_eq!(packets, [11, 10]);
        first.cut(Direction::Down);
        assert!(second.is_up(Duration::ZERO, Direction::Down));
    }

    #[test]
    fn the_mtu_counts_headers_and_applies_one_way() {
        let mut model = Model::new(Profile::PERFECT, 1);
        model.set_mtu(Direction::Up, 1280);
        for (direction, largest) in [(Direction::Up, 1252), (Direction::Down, 1472)] {
            assert!(model.send(Duration::ZERO, direction, largest).is_some());
            assert!(model.send(Duration::ZERO, direction, largest + 1).is_none());
        }
    }

    #[test]
    fn a_seed_fixes_losses_and_outages() {
        let run = |seed| flood(&mut Model::new(Profile::FLAPPING, seed));
        assert_eq!(run(1), run(1));
        assert_ne!(run(1), run(2));
    }

    #[test]
    fn a_flapping_link_keeps_to_its_spells() {
        let mut model = Model::new(Profile::FLAPPING, 3);
        let states: Vec<_> = (0..60_000)
            .map(|ms| model.is_up(Duration::from_millis(ms), Direction::Down))
            .collect();
        let spells: Vec<_> = states.chunk_by(|a, b| a == b).collect();
        assert!(spells.len() > 16);
        for spell in &spells[..spells.len() - 1] {
            assert!(if spell[0] { 2000..=5000 } else { 1000..=2000 }.contains(&spell.len()));
        }
    }

    #[test]
    fn a_patchy_link_comes_back_with_a_new_address() {
        let mut model = Model::new(Profile::PATCHY, 1);
        for (second, is_up, rebindings) in
            [(14, true, 0), (15, false, 0), (25, true, 1), (74, false, 2)]
        {
            let now = Duration::from_secs(second);
            assert_eq!(model.is_up(now, Direction::Up), is_up);
            assert_eq!(model.rebindings(now), rebindings);
        }
        let time_up = Profile::PATCHY.time_up(Duration::from_secs(74));
        assert_eq!(time_up, Duration::from_secs(45));
    }

    #[test]
    fn a_dire_link_queues_for_ten_seconds() {
        let mut model = Model::new(Profile::DIRE, 1);
        for _ in 0..100 {
            model.send(Duration::ZERO, Direction::Up, 1000);
        }
        let traffic = model.traffic(Direction::Up);
        assert_eq!((traffic.packets, traffic.refused_packets), (21, 79));
    }
}
