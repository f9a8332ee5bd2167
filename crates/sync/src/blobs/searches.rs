//! Answering a peer that asks for a blob which is not here, by asking others.
//!
//! The question spreads as a tree: a node that has seen it says no at once, so no two nodes wait
//! for each other. Nothing is fetched until the asker chooses this way and reads.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use siding_store::BlobId;

use super::State;
use super::link::{Link, LinkId};
use super::message::{Ask, Control, Denial};
use super::reference::Reference;

/// How many of one peer's questions may be under way. A depot that is told no asks again later.
const MAX_SEARCHES: usize = 4096;

pub(super) struct Search {
    blob: BlobId,
    awaited: BTreeSet<LinkId>,
    /// The links whose denials have been passed back. Each gets one turn.
    deniers: BTreeSet<LinkId>,
}

impl State {
    /// Deals with a question about a blob that the asker may have and this node lacks.
    pub(super) fn search(&mut self, asker: LinkId, ask: Ask, reference: Option<&Reference>) {
        let Ask { blob, search, .. } = ask;
        let is_own = self.wants.get(&blob).is_some_and(|it| it.search == search);
        // A keeper tells the other keepers by itself when it gets the blob.
        let is_between_keepers =
            reference.is_some_and(|it| self.seeks(it)) && self.links[&asker].role.is_keeper;
        let is_pointless = is_own
            || self
                .links
                .values()
                .any(|link| link.searches.contains_key(&search))
            || self.links[&asker].searches.len() >= MAX_SEARCHES
            || ask.hops_left == 0
            || (ask.is_background && is_between_keepers);
        let asker_id = self.links[&asker].peer;
        // Full depots all know each other. A regional one may have no other way to the head office.
        let asker_holds_everything = self.links[&asker].holds_everything();
        let is_between_depots = self.is_depot && self.links[&asker].is_depot;
        let is_lead = |link: &Link| {
            let holds_row = match reference {
                Some(reference) => link.holds_any(&reference.scopes),
                None => ask.is_old_name && is_between_depots && link.is_depot,
            };
            let is_needless = is_between_keepers
                && link.role.is_keeper
                && link.holds_everything()
                && asker_holds_everything;
            let may_have = reference.is_some_and(|it| it.author == Some(link.peer))
                || link.offers.has(blob)
                || (holds_row && link.is_hub() && !is_needless);
            may_have && link.peer != asker_id && !link.is_silent
        };
        let mut awaited = BTreeSet::new();
        for (id, link) in &mut self.links {
            if !is_pointless && is_lead(link) {
                awaited.insert(*id);
                link.send(Control::Ask(Ask {
                    hops_left: ask.hops_left - 1,
                    ..ask
                }));
            }
        }
        if awaited.is_empty() {
            self.link(asker).send(Control::Lacks { blob, search });
            return;
        }
        let pending = Search {
            blob,
            awaited,
            deniers: BTreeSet::new(),
        };
        self.link(asker).searches.insert(search, pending);
    }

    /// Answers the searches for a blob that the peer on `link` can supply.
    pub(super) fn end_searches(&mut self, blob: BlobId, link: LinkId) {
        let is_answered =
            |_: &u64, search: &mut Search| search.blob == blob && search.awaited.contains(&link);
        for asker in self.links.values_mut() {
            if asker.searches.extract_if(.., is_answered).count() > 0 {
                let is_here = false;
                asker.send(Control::Has { blob, is_here });
            }
        }
    }

    /// Sends a denial that came on `link` to the peer whose question it answers.
    pub(super) fn pass_back(&mut self, denial: Denial, link: LinkId) {
        for asker in self.links.values_mut() {
            if let Some(search) = asker.searches.get_mut(&denial.search)
                && search.blob == denial.blob
                && search.awaited.contains(&link)
                && search.deniers.insert(link)
            {
                asker.send(Control::Denial(denial));
            }
        }
    }

    /// Takes in that the peer on `link` cannot help with the searches that have these ids.
    pub(super) fn rule_out(&mut self, ids: RangeInclusive<u64>, link: LinkId) {
        let is_over = |_: &u64, search: &mut Search| {
            search.awaited.remove(&link);
            search.awaited.is_empty()
        };
        for asker in self.links.values_mut() {
            let failed = Vec::from_iter(asker.searches.extract_if(ids.clone(), is_over));
            for (search, Search { blob, .. }) in failed {
                asker.send(Control::Lacks { blob, search });
            }
        }
    }

    /// The same for every search, when the link has fallen silent or closed.
    pub(super) fn rule_out_everywhere(&mut self, link: LinkId) {
        self.rule_out(0..=u64::MAX, link);
    }
}
