//! The *marks*: for each part of each node's work, the time before which all of it is on this node's own disk.
//!
//! They are kept in a file beside the database, as the [sightings](crate::fleet::last_seen) are. They are forgotten when the
//! database has gone back, so no restore leaves a mark that is not true. After a reboot they wait for a [witness](super::witnesses).

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use siding_members::Member;
use siding_platform::machine;
use siding_store::{NodeId, ScopeId, ScopeSet, Store};

use super::provisos::{self, Provisos};
use crate::greeting::encode;
use crate::office_notices::{Part, Proviso};

pub(super) const FILE: &str = "delivered";
/// A wall clock that falls behind the monotonic one by less than this has not been set.
const LEAST_STEP: Duration = Duration::from_secs(1);

/// Microseconds of a clock that is never set back: the wall clock, plus all that it has been. So no mark seems younger than it is.
pub(super) type Moment = i64;
pub(super) type MarkTable = BTreeMap<(NodeId, Part), Moment>;

#[derive(Serialize, Deserialize)]
pub(super) struct Ledger {
    incarnation: u64,
    /// How far the wall clock has been set back in all.
    set_back: i64,
    last_reading: Moment,
    #[serde(skip, default = "Instant::now")]
    last_read_at: Instant,
    /// The machine's boot and its uptime in microseconds, when this was saved.
    saved_at: Option<(u128, i64)>,
    pub marks: MarkTable,
    witnesses: Witnesses,
    /// The marks of an earlier boot, and those who can date them.
    undated: (MarkTable, Witnesses),
    /// That of each author's latest mark. Both kinds follow the rest in the file, and 0.7.0 wrote neither.
    #[serde(skip)]
    pub provisos: Provisos,
    #[serde(skip)]
    undated_provisos: Provisos,
}

/// For each peer, and whether it is a depot: how far this node's clock is ahead of its own, at the most.
type Witnesses = BTreeMap<(NodeId, bool), i64>;

fn boot_and_uptime() -> Option<(u128, i64)> {
    machine::boot_id().zip(machine::uptime().map(|it| it.as_micros() as i64))
}

impl Ledger {
    /// A file that cannot be read costs only the marks.
    pub fn load(store: &Store) -> Self {
        let saved = Self::decode(&store.spare(FILE).unwrap_or_default());
        let mut ledger = saved.unwrap_or_else(|_| Self {
            incarnation: store.incarnation(),
            set_back: 0,
            last_reading: 0,
            last_read_at: Instant::now(),
            saved_at: None,
            marks: MarkTable::new(),
            witnesses: Witnesses::new(),
            undated: Default::default(),
            provisos: Provisos::new(),
            undated_provisos: Provisos::new(),
        });
        match ledger.saved_at.zip(boot_and_uptime()) {
            Some(((boot, then), (same, now))) if boot == same && then <= now => {
                ledger.last_reading += now - then;
            }
            _ => {
                let earlier = (take(&mut ledger.marks), take(&mut ledger.witnesses));
                let provisos = take(&mut ledger.provisos);
                if !earlier.1.is_empty() {
                    (ledger.undated, ledger.undated_provisos) = (earlier, provisos);
                }
            }
        }
        ledger
    }

    fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut ledger, rest) = postcard::take_from_bytes::<Self>(bytes)?;
        if !rest.is_empty() {
            (ledger.provisos, ledger.undated_provisos) = postcard::from_bytes(rest)?;
        }
        Ok(ledger)
    }

    pub fn is_empty(&self) -> bool {
        self.marks.is_empty() && self.undated.0.is_empty()
    }

    pub fn save(&mut self) -> bytes::Bytes {
        self.saved_at = boot_and_uptime();
        encode(&(&*self, &self.provisos, &self.undated_provisos))
    }

    /// Takes in what has happened to the database and to the clock, and tells the time. It comes before every other use.
    pub fn catch_up(&mut self, store: &Store) -> Moment {
        if std::mem::replace(&mut self.incarnation, store.incarnation()) != self.incarnation {
            self.marks.clear();
            (self.undated, self.provisos, self.undated_provisos) = Default::default();
        }
        let wall = (store.options().clock)() as i64;
        let expected = self.last_reading + self.last_read_at.elapsed().as_micros() as i64;
        let lag = expected - (wall + self.set_back);
        if lag > LEAST_STEP.as_micros() as i64 {
            self.set_back += lag;
        } else if -lag > LEAST_STEP.as_micros() as i64 {
            for lead in self.witnesses.values_mut() {
                *lead = lead.saturating_sub(lag);
            }
        }
        (self.last_reading, self.last_read_at) = (wall + self.set_back, Instant::now());
        self.last_reading
    }

    /// Takes in that this node's clock is ahead of a peer's by something within `lead`.
    pub fn meet_witness(
        &mut self,
        peer @ (_, is_depot): (NodeId, bool),
        lead: RangeInclusive<i64>,
    ) {
        self.witnesses.insert(peer, *lead.end());
        let witnesses = &self.undated.1;
        // A tablet's clock is more often set forward, which would make every mark too early.
        let is_heeded = is_depot || witnesses.keys().all(|(_, is_depot)| !is_depot);
        if let Some(earlier) = witnesses.get(&peer).filter(|_| is_heeded) {
            let lost = earlier.saturating_sub(*lead.start()).max(0);
            let provisos = take(&mut self.undated_provisos);
            for ((node, part), at) in take(&mut self.undated).0 {
                let at = at.saturating_sub(lost);
                self.note_proviso(node, at, provisos.get(&node));
                self.raise(node, part, at);
            }
        }
    }

    /// In microseconds since 1970, by the wall clock as it is set now.
    pub fn wall_time(&self, moment: Moment) -> u64 {
        moment.saturating_sub(self.set_back).max(0) as u64
    }

    pub fn mark(&self, node: NodeId, part: Part) -> Option<Moment> {
        self.marks.get(&(node, part)).copied()
    }

    /// The latest of any part of the node's work.
    fn latest_mark(&self, node: NodeId) -> Option<Moment> {
        let parts = (node, Part::RowsIn(ScopeId::GLOBAL))..=(node, Part::WithAttachments);
        self.marks.range(parts).map(|(_, at)| *at).max()
    }

    /// Call it before a mark of the time `at` is taken in. Tells whether the author's proviso has changed.
    pub fn note_proviso(&mut self, author: NodeId, at: Moment, proviso: Option<&Proviso>) -> bool {
        self.latest_mark(author) <= Some(at)
            && provisos::replace(&mut self.provisos, author, proviso)
    }

    /// Tells whether the mark has moved.
    pub fn raise(&mut self, node: NodeId, part: Part, to: Moment) -> bool {
        let is_later = self.mark(node, part) < Some(to);
        if is_later {
            self.marks.insert((node, part), to);
        }
        is_later
    }

    /// Takes in that a peer had `part` of the author's work up to `at`, and that this node has all that the peer had in the `fetched` scopes.
    pub fn take_in(
        &mut self,
        author: &Member,
        (part, at): (Part, Moment),
        fetched: &ScopeSet,
    ) -> bool {
        let node = author.node;
        if *fetched == ScopeSet::Everything && !matches!(part, Part::RowsIn(_)) {
            return self.raise(node, part, at) | self.join_regions(author);
        }
        let Some(mut regions) = regions(&author.holdings).filter(|_| part != Part::WithAttachments)
        else {
            return false;
        };
        let has_own_regions = regions.len() > 1;
        regions.retain(|it| fetched.has_region_of(*it));
        let is_of_interest = regions.len() > 1 || !has_own_regions;
        if !is_of_interest || self.mark(node, Part::AllRows) >= Some(at) {
            return false;
        }
        let mut has_moved = false;
        for region in regions.into_iter().map(Part::RowsIn) {
            if part == Part::AllRows || part == region {
                has_moved |= self.raise(node, region, at);
            }
        }
        has_moved | self.join_regions(author)
    }

    /// Raises the mark of all of the author's rows to the earliest of its regions'.
    pub fn join_regions(&mut self, author: &Member) -> bool {
        let (node, held) = (author.node, regions(&author.holdings));
        // A node may have work in a scope that it has lost, until a depot notes that it has handed that over. No such note is
        // made of a scope that a depot has shed by placement. A revocation or a distrust also sets `lapses_at`, and proves nothing.
        let has_handed_over = author.lapses_at.is_some()
            && !author.has_lapsed(0)
            && author.shut_out.is_none()
            && !provisos::may_leave_out_work(author, self.provisos.get(&node));
        let may_owe_others =
            !has_handed_over && regions(&author.ever_held) != regions(&author.lasting);
        let marks = held
            .iter()
            .flatten()
            .map(|it| self.mark(node, Part::RowsIn(*it)));
        let earliest = marks.min().flatten().filter(|_| !may_owe_others);
        let has_moved = earliest.is_some_and(|it| self.raise(node, Part::AllRows, it));

        let whole = self.mark(node, Part::AllRows);
        let of_regions = (node, Part::RowsIn(ScopeId::GLOBAL))..(node, Part::AllRows);
        let outdated = self
            .marks
            .extract_if(of_regions, |_, at| Some(*at) <= whole);
        outdated.for_each(drop);
        has_moved
    }
}

/// The global scope, and the first id of each region in `scopes`. `None` for everything.
fn regions(scopes: &ScopeSet) -> Option<Vec<ScopeId>> {
    let ScopeSet::Only(scopes) = scopes else {
        return None;
    };
    let mut regions = vec![ScopeId::GLOBAL];
    regions.extend(scopes.iter().map(|it| *it.region_range().start()));
    regions.dedup();
    Some(regions)
}
