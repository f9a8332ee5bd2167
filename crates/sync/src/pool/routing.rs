//! Which way each piece goes, and what becomes of those that arrive.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use crate::error::{Error, Result};
use crate::pool::link::{Link, Relation};
use crate::pool::message::{MATES_MAX, Message};
use crate::pool::recipe::{Name, Piece};
use crate::proto::message::Initials;

/// A mate is beside this tablet if the depot's round trip is this many times the mate's, and this much more. Otherwise all three are
/// likely to be on one wireless network, which a carried piece would cross twice.
const NEARER_FACTOR: u32 = 2;
const NEARER_SLACK: Duration = Duration::from_millis(20);

/// A tablet offers each mate room for so many pieces at a time. Its own can come to wait behind those.
const OFFERS_FOR_EACH_MATE: usize = 2;
const OFFERS_KEPT_MAX: usize = 64;

/// A peer may have a new connection before its old one has ended.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LinkId {
    peer: Initials,
    serial: u64,
}

/// The way that a piece takes.
enum Way {
    Direct,
    /// The tablet of this link has been sent it already.
    Shelf(LinkId),
    Carrier(LinkId),
}

#[derive(Default)]
pub(super) struct Links {
    all: BTreeMap<LinkId, Link>,
    made: u64,
}

impl Links {
    pub(super) fn add(&mut self, peer: Initials, link: Link) -> LinkId {
        self.made += 1;
        let serial = self.made;
        self.all.insert(LinkId { peer, serial }, link);
        LinkId { peer, serial }
    }

    pub(super) fn remove(&mut self, id: LinkId) {
        let link = self.all.remove(&id).expect("its channel has kept it");
        if link.condition.relation == Relation::Mate {
            self.review_mates();
        }
    }

    pub(super) fn get(&mut self, id: LinkId) -> &mut Link {
        self.all.get_mut(&id).expect("its channel keeps it")
    }

    /// The newest link on which `peer` answers.
    fn find(&self, peer: Initials) -> Option<(LinkId, &Link)> {
        let [first, last] = [0, u64::MAX].map(|serial| LinkId { peer, serial });
        let mut links = self.all.range(first..=last);
        let (id, link) = links.rfind(|(_, link)| !link.condition.is_silent)?;
        Some((*id, link))
    }

    fn with_relation(&self, relation: Relation) -> Vec<LinkId> {
        let links = self.all.iter();
        let related = links.filter(|(_, link)| link.condition.relation == relation);
        related.map(|(id, _)| *id).collect()
    }

    /// The links to the nodes that can carry pieces for the link `id`. A depot goes by the word of both tablets.
    pub(super) fn carriers(&self, id: LinkId) -> impl Iterator<Item = (LinkId, &Link)> {
        let link = &self.all[&id];
        let mates = link.mates.iter().filter_map(|mate| self.find(*mate));
        mates.filter(move |(mate_id, mate)| match link.condition.relation {
            Relation::Tablet => mate_id.peer != id.peer && mate.mates.contains(&id.peer),
            relation => relation == Relation::Depot,
        })
    }

    /// Has a tablet tell each depot who is beside it, if that has changed.
    pub(super) fn review_mates(&mut self) {
        for depot in self.with_relation(Relation::Depot) {
            let far = self.all[&depot].condition.round_trip;
            let mut mates = Vec::new();
            for id in self.with_relation(Relation::Mate) {
                let near = self.all[&id].condition;
                if !near.is_silent && NEARER_FACTOR * near.round_trip + NEARER_SLACK < far {
                    mates.push(id.peer);
                }
            }
            mates.dedup();
            mates.truncate(MATES_MAX);
            let link = self.get(depot);
            if link.mates != mates {
                link.mates.clone_from(&mates);
                link.say(Message::Mates(mates));
            }
        }
    }

    pub(super) fn receive(&mut self, id: LinkId, message: Message, now: Instant) -> Result<()> {
        let link = self.get(id);
        let relation = link.condition.relation;
        if link.is_deaf() {
            return Err(Error::Malformed("it asks and does not listen"));
        }
        // The two ends can differ for a while about who is a depot, so a message that does not fit is ignored.
        match message {
            Message::Mates(mates) if relation == Relation::Tablet => link.mates = mates,
            Message::Recipe(recipe) => {
                link.inflow.begin(recipe.clone())?;
                self.fill_from_shelves(id, &recipe.names, now);
            }
            Message::Got(number) => link.outflow.note_got(number),
            Message::Read => link.outflow.note_read()?,
            Message::Piece(piece) => {
                link.say(Message::Crossed);
                if relation == Relation::Mate {
                    for depot in self.with_relation(Relation::Depot) {
                        self.get(depot).outflow.take_back(&piece, id.peer, now);
                    }
                }
                // One that is not wanted may have passed its recipe.
                if !self.deliver(&piece) || relation == Relation::Depot {
                    self.get(id).received.add(piece.name, piece.bytes, now);
                }
            }
            Message::Crossed => link.note_crossed(now),
            Message::Forward(mate, name) if relation == Relation::Depot => {
                if let Some(bytes) = link.received.get(&name, now).cloned()
                    && let Some((mate, link)) = self.find(mate)
                    && link.condition.relation == Relation::Mate
                    && !link.is_clogged()
                {
                    self.get(mate).send_across(Piece { name, bytes }, now);
                }
            }
            Message::Room(depot) if link.their_offers.len() < OFFERS_KEPT_MAX => {
                link.their_offers.push(depot)
            }
            Message::Carry(depot, piece) => {
                if !remove_one(&mut link.our_offers, depot) {
                    return Err(Error::Malformed("it takes what was not offered"));
                }
                // An offer outlasts its link to the depot. The piece then goes back, or its sender would wait until it is late.
                let onward = self.find(depot).map_or(id, |(depot, _)| depot);
                self.get(onward).send_across(piece, now);
            }
            Message::Mates(_) | Message::Forward(..) | Message::Room(_) => {}
        }
        Ok(())
    }

    /// Gives `piece` to each frame that lacks it, and says whether one did.
    fn deliver(&mut self, piece: &Piece) -> bool {
        let mut is_wanted = false;
        for link in self.all.values_mut() {
            for number in link.inflow.fill(piece) {
                link.say(Message::Got(number));
                is_wanted = true;
            }
        }
        is_wanted
    }

    fn fill_from_shelves(&mut self, id: LinkId, names: &[Name], now: Instant) {
        let mut sources = Vec::from_iter(self.carriers(id).map(|(_, link)| link));
        sources.push(&self.all[&id]);
        let mut found = Vec::new();
        for &name in names {
            let bytes = sources.iter().find_map(|it| it.received.get(&name, now));
            found.extend(bytes.cloned().map(|bytes| Piece { name, bytes }));
        }
        for piece in found {
            self.deliver(&piece);
        }
    }

    /// Sends whatever can go after a change of the link `id`.
    pub(super) fn dispatch(&mut self, id: LinkId, now: Instant) {
        match self.all[&id].condition.relation {
            Relation::Depot => {
                self.send_pieces(id, now);
                self.offer_room(id);
            }
            Relation::Mate => {
                self.send_pieces(id, now);
                for depot in self.with_relation(Relation::Depot) {
                    self.dispatch(depot, now);
                }
            }
            Relation::Tablet | Relation::Other => {
                self.send_pieces(id, now);
                for mate in Vec::from_iter(self.carriers(id).map(|(id, _)| id)) {
                    self.send_pieces(mate, now);
                }
            }
        }
    }

    /// Sends those that the peer of the link `id` is owed, as far as there is room.
    pub(super) fn send_pieces(&mut self, id: LinkId, now: Instant) {
        let link = self.get(id);
        if link.condition.is_silent {
            return;
        }
        link.outflow.recall_late(now);
        let (relation, due) = (link.condition.relation, now + link.patience());
        while let Some(way) = self.choose_way(id, now, due) {
            let link = self.get(id);
            link.wake();
            match way {
                Way::Direct => {
                    let piece = link.outflow.take();
                    link.send_across(piece, now);
                }
                Way::Shelf(holder) if holder == id => _ = link.outflow.entrust(id.peer, due),
                Way::Carrier(mate) if relation == Relation::Depot => {
                    let piece = link.outflow.entrust(mate.peer, due);
                    let mate = self.get(mate);
                    remove_one(&mut mate.their_offers, id.peer);
                    mate.say(Message::Carry(id.peer, piece));
                }
                Way::Shelf(mate) | Way::Carrier(mate) => {
                    let piece = link.outflow.entrust(mate.peer, due);
                    let (mate, name) = (self.get(mate), piece.name);
                    if let Way::Carrier(_) = way {
                        mate.send_across(piece, now);
                    }
                    mate.say(Message::Forward(id.peer, name));
                }
            }
        }
    }

    /// The way for the next piece of the link `id`, if it has one that can go. It would be `due` by a carrier.
    fn choose_way(&self, id: LinkId, now: Instant, due: Instant) -> Option<Way> {
        let link = &self.all[&id];
        let (piece, may_be_carried) = link.outflow.next()?;
        let mut ways = Vec::from_iter([(id, link)].into_iter().chain(self.carriers(id)));
        ways.retain(|(id, it)| {
            may_be_carried && !it.is_clogged() && !link.outflow.shuns(&id.peer, now)
        });
        let is_download = link.condition.relation == Relation::Tablet;
        let has_it = |(_, it): &&(_, &Link)| it.sent.get(&piece.name, due).is_some();
        if is_download && let Some((holder, _)) = ways.iter().find(has_it) {
            return Some(Way::Shelf(*holder));
        }
        if link.has_room_for_others() {
            return Some(Way::Direct);
        }
        let carrier = if is_download {
            let idle = ways.iter().filter(|(_, it)| it.has_room_for_others());
            idle.min_by(|one, other| one.1.load().total_cmp(&other.1.load()))
        } else {
            let mut ways = ways.iter();
            ways.find(|(mate, it)| *mate != id && it.their_offers.contains(&id.peer))
        };
        match carrier {
            Some((carrier, _)) => Some(Way::Carrier(*carrier)),
            None => link.has_room_for_own().then_some(Way::Direct),
        }
    }

    /// Has a tablet tell its mates that its link to a depot has room, if it has.
    fn offer_room(&mut self, depot: LinkId) {
        if !self.all[&depot].has_room_for_others() {
            return;
        }
        for mate in Vec::from_iter(self.carriers(depot).map(|(id, _)| id)) {
            let mate = self.get(mate);
            let standing = mate.our_offers.iter().filter(|it| **it == depot.peer);
            for _ in standing.count()..OFFERS_FOR_EACH_MATE {
                mate.our_offers.push(depot.peer);
                mate.say(Message::Room(depot.peer));
            }
        }
    }
}

fn remove_one(offers: &mut Vec<Initials>, depot: Initials) -> bool {
    let index = offers.iter().position(|it| *it == depot);
    index.map(|index| offers.swap_remove(index)).is_some()
}
