//! Changes the membership. Each change is a commit of its own, durable when the call returns.
//!
//! None of them waits for strict mode's peers: a peer has to be invited before it can acknowledge anything, and a stolen
//! tablet has to be revoked even while a depot is down.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use serde::Serialize;
use siding_store::{
    ColumnId, Dependency, Location, NodeId, NodeRole, RowKey, ScopeSet, Seq, Store,
};

use crate::admission::Enrolment;
use crate::certificate::{Certificate, Offer, Rescoping, Witness, encode, fleet_of};
use crate::depot::{CopyPolicy, StatedPolicy};
use crate::directory::Directory;
use crate::features::{KeptFeatures, known_features, own_levels};
use crate::head_office::LastFullDepot;
use crate::lapse::{Relinquishment, Standing};
use crate::latecomers::admission_column;
use crate::layout::{self, Booking, Kind, invite_row, node_row, release_row};
use crate::placement::Statements;
use crate::roster::most_namesakes;
use crate::slot::Slot;
use crate::wipe::{Remains, WipeOrder, may_wipe};
use crate::{
    Admitted, Credential, Error, Expulsion, Invite, Lineage, Member, Refusal, Result, Revocation,
    Riders, Rights, Roster, Scopes, Terms,
};

/// A file in the node's folder.
const SPARE_ENROLMENT: &str = "enrolment";

/// In seconds. A crew is back by then.
const ABSENCE: u64 = 8 * 86_400;

/// A wrong clock must leave numbers for later changes of scopes. In seconds since 1970, this is in 2096.
const LAST_NUMBER_BY_CLOCK: u32 = 4_000_000_000;

/// Who made a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Caller {
    ThisNode,
    Peer,
}

/// The writing side of the membership. A node has one.
pub struct Membership {
    pub(crate) store: Arc<Store>,
    /// Held from reading the roster to committing, so that no slot or invite is given out twice.
    pub(crate) turn: Mutex<()>,
    /// An invite, and the name to use with it, that the disk would not take. Locked before `turn`.
    unsaved_invite: Mutex<Option<(Invite, String)>>,
    /// The peers that were let in before this node could write them down. No other lock is taken while it is held.
    unrecorded: Mutex<BTreeMap<NodeId, Credential>>,
    /// Random. It tells this run from the folder's others, and from those of its copies.
    run: u64,
    /// No other lock is taken while it is held.
    directory: Mutex<Directory>,
    /// The directory's editions when each kind was last reviewed.
    revocations_seen: Mutex<u64>,
    slots_seen: Mutex<u64>,
    namesakes_seen: Mutex<u64>,
    /// While this folder may lack its original's work: whom it has caught up with, and since when.
    heard: Mutex<Option<(BTreeSet<NodeId>, u64)>>,
    pub(crate) features: KeptFeatures,
    pub riders: Riders,
}

impl Membership {
    pub fn new(store: Arc<Store>) -> Self {
        Self {
            turn: Mutex::default(),
            unsaved_invite: Mutex::default(),
            unrecorded: Mutex::default(),
            run: rand::random(),
            directory: Mutex::default(),
            revocations_seen: Mutex::default(),
            slots_seen: Mutex::default(),
            namesakes_seen: Mutex::default(),
            heard: Mutex::new(Some((
                BTreeSet::new(),
                (store.options().clock)() / 1_000_000,
            ))),
            features: KeptFeatures::default(),
            riders: Riders::default(),
            store,
        }
    }

    pub fn roster(&self) -> Roster {
        Roster::new(&self.store.snapshot())
    }

    /// The members as the newest snapshot has them. Others wait while it is held.
    pub fn directory(&self) -> Result<MutexGuard<'_, Directory>> {
        let mut directory = self.directory.lock();
        directory.update(&self.store)?;
        Ok(directory)
    }

    /// Founds a fleet on an empty store, with all of this release's features.
    pub fn found(&self, name: &str) -> Result<()> {
        let (node, now) = (self.store.node(), self.now());
        let (fleet, scopes, rights) = (fleet_of(node), Scopes::Everything, Rights::ALL);
        let offer = Offer {
            fleet,
            issuer: node,
            slot: Slot::FOUNDER,
            scopes,
            rights,
            issued_at: now,
            expires_at: u64::MAX,
        };
        let certificate = Invite::issue(offer, self.store.key())?
            .0
            .certify(self.store.key(), name)?;
        self.store.enrol(fleet, Scopes::Everything.holdings())?;
        let mut change = Change::default();
        change.enrol(&certificate, Kind::Vouched);
        change.replace(node, layout::LEVEL, &own_levels().newest);
        known_features().for_each(|feature| change.enable(&feature));
        change.enrolment = Some(Enrolment {
            certificate,
            witness: None,
        });
        self.commit(change)
    }

    /// Makes `invite` the one that this node shows to its peers, and tells whether it was not already.
    pub fn join(&self, invite: &Invite, name: &str) -> Result<bool> {
        let _turn = self.turn.lock();
        let certificate = invite.certify(self.store.key(), name)?;
        if self
            .roster()
            .enrolment()?
            .is_some_and(|own| own.certificate.claim.invite == certificate.claim.invite)
        {
            return Ok(false);
        }
        let snapshot = self.store.snapshot();
        // An earlier invite that was refused has given it no right to the seed's scopes, so it could not hand them over.
        if self.roster().member(self.store.node())?.is_none()
            && !self.store.needs_salvage()
            && !snapshot.scopes()?.is_empty()
            && snapshot.fleet() == invite.fleet()
        {
            let (seeded, offered) = (snapshot.holdings(), certificate.offer().scopes.holdings());
            if seeded.in_regions_of(&offered) != *seeded {
                return Err(Error::Invalid(
                    "the folder's seed has scopes that the invite lacks; use a seed of the invite's scopes",
                ));
            }
        }
        self.store
            .enrol(invite.fleet(), certificate.offer().scopes.holdings())?;
        self.commit(Change {
            enrolment: Some(Enrolment {
                certificate,
                witness: None,
            }),
            ..Change::default()
        })?;
        Ok(true)
    }

    /// Mends the enrolment or its spare from the other. Without it no peer would supply a damaged node's new copy.
    pub fn restore_enrolment(&self) -> Result<()> {
        let stored = self.roster().enrolment()?;
        if !self.store.needs_salvage() {
            // On a bad disk that can wait for the next start.
            stored.inspect(|enrolment| {
                _ = self.store.keep_spare(SPARE_ENROLMENT, &encode(enrolment))
            });
            return Ok(());
        }
        let spare = || {
            self.store
                .spare(SPARE_ENROLMENT)
                .and_then(|bytes| layout::decode::<Enrolment>(&bytes))
        };
        let Some(enrolment) = stored.or_else(spare) else {
            return Ok(());
        };
        let (offer, snapshot) = (enrolment.certificate.offer(), self.store.snapshot());
        // This is how a store looks that has lost those settings.
        if snapshot.fleet() != offer.fleet || *snapshot.holdings() == ScopeSet::Everything {
            self.store.enrol(offer.fleet, offer.scopes.holdings())?;
        }
        self.commit(Change {
            enrolment: Some(enrolment),
            ..Change::default()
        })
    }

    /// The same for a node that was shut out. Its commits must not wait for room on its disk, so if
    /// the invite cannot be saved it is shown from memory, until [`Self::save_enrolment`] succeeds.
    pub fn join_again(&self, invite: &Invite, name: &str) -> Result<bool> {
        let mut unsaved = self.unsaved_invite.lock();
        let was_shown = unsaved.is_some();
        match self.join(invite, name) {
            Ok(is_new) => {
                *unsaved = None;
                Ok(is_new && !was_shown)
            }
            Err(Error::Store(error)) if error.is_bad_disk() => {
                *unsaved = Some((invite.clone(), name.to_owned()));
                Ok(!was_shown)
            }
            Err(error) => Err(error),
        }
    }

    /// Whether a node that a peer has refused for this reason should show `invite` instead.
    ///
    /// A peer that has yet to hear of this node's issuer or witness refuses a good enrolment too, so
    /// that is given up only for an invite that is likely to work.
    pub fn should_try(&self, invite: &Invite, refusal: Refusal) -> Result<bool> {
        match refusal {
            Refusal::Revoked | Refusal::InviteUsed => return Ok(true),
            Refusal::OtherFleet | Refusal::Forged => return Ok(false),
            Refusal::InviteExpired | Refusal::UnknownIssuer => {}
        }
        let (roster, next) = (self.roster(), invite.certify(self.store.key(), "spare")?);
        let is_newer = |own: Enrolment| own.certificate.offer().issued_at < next.offer().issued_at;
        // This node's clock may be fast.
        let is_fresh = self.now() < next.offer().expires_at
            || (refusal == Refusal::InviteExpired && roster.enrolment()?.is_none_or(is_newer));
        Ok(is_fresh
            && roster
                .objection(next.claim.invite, next.claim.node)?
                .is_none())
    }

    /// Whether `invite` is not the one that this node has used, and nothing is known against it.
    pub fn is_unused(&self, invite: &Invite) -> Result<bool> {
        let (roster, claim) = (
            self.roster(),
            invite.certify(self.store.key(), "spare")?.claim,
        );
        let is_own = |own: Enrolment| own.certificate.claim.invite == claim.invite;
        Ok(!roster.enrolment()?.is_some_and(is_own)
            && roster.objection(claim.invite, claim.node)?.is_none())
    }

    /// Tries again to save an invite that is shown from memory, if there is one.
    pub fn save_enrolment(&self) -> Result<()> {
        let unsaved = self.unsaved_invite.lock().clone();
        if let Some((invite, name)) = unsaved {
            self.join_again(&invite, &name)?;
        }
        Ok(())
    }

    /// What this node shows to its peers.
    pub fn credential(&self) -> Result<Credential> {
        match &*self.unsaved_invite.lock() {
            Some((invite, name)) => self.roster().credential_for(Enrolment {
                certificate: invite.certify(self.store.key(), name)?,
                witness: None,
            }),
            None => self.roster().credential(),
        }
    }

    /// Keeps a peer's word that this node used its invite in time.
    pub fn keep_witness(&self, witness: Witness) -> Result<()> {
        let _turn = self.turn.lock();
        let own = self
            .roster()
            .enrolment()?
            .filter(|own| own.witness.is_none() && witness.saw(&own.certificate.claim));
        let enrolment = own.map(|own| Enrolment {
            witness: Some(witness),
            ..own
        });
        self.commit(Change {
            enrolment,
            ..Change::default()
        })
    }

    /// Decides about the holder of the key `node`, and writes a newcomer down.
    pub fn admit(
        &self,
        node: NodeId,
        credential: &Credential,
        caller: Caller,
    ) -> Result<Result<Admitted, Refusal>> {
        let certificate = credential.certificate();
        // The operator chose the address that we called, and we may know none of those who witnessed its node joining.
        let now = (caller == Caller::Peer).then(|| self.now());
        let refusal = |roster: &Roster| roster.refusal(self.store.fleet(), node, credential, now);
        let is_new_to = |roster: &Roster| -> Result<bool> {
            Ok(!roster.history(node)?.has(certificate.claim.invite))
        };
        // Only a caller that would be let in may wait for the turn, or keep others from it.
        let mut roster = self.roster();
        if let Some(refusal) = refusal(&roster)? {
            if refusal == Refusal::Revoked && is_new_to(&roster)? {
                self.record_if_barred(credential)?;
            }
            return Ok(Err(refusal));
        }
        let turn = is_new_to(&roster)?.then(|| self.turn.lock());
        if turn.is_some() {
            roster = self.roster();
            if let Some(refusal) = refusal(&roster)? {
                return Ok(Err(refusal));
            }
        }
        let is_new = is_new_to(&roster)?;
        let own = roster.member(self.store.node())?;
        let can_record = self.can_record(&roster, credential)?;
        if is_new && !can_record {
            self.unrecorded.lock().insert(node, credential.clone());
        }
        if let Some(own) = own.as_ref().filter(|_| is_new) {
            let mut change = Change::default();
            if can_record {
                let kind = if own.rights.members {
                    Kind::Vouched
                } else {
                    Kind::Witnessed
                };
                change.enrol(certificate, kind);
            }
            if certificate.offer().scopes != Scopes::Everything {
                let admission = roster.admission()?;
                let column = admission_column(own.node, &admission);
                change.state(invite_row(certificate.claim.invite), column, &admission);
            }
            self.commit(change)?;
        }
        let witness = own
            .filter(|_| credential.lacks_witness())
            .map(|_| Witness::new(&certificate.claim, self.store.key()));
        Ok(Ok(Admitted {
            member: roster.bearer(credential)?,
            witness,
        }))
    }

    /// Our other peers would refuse the record of an enrolment without those of this node and of the invite's issuer.
    pub(crate) fn can_record(&self, roster: &Roster, credential: &Credential) -> Result<bool> {
        let issuer = credential.certificate().offer().issuer;
        Ok(roster.member(self.store.node())?.is_some() && roster.member(issuer)?.is_some())
    }

    /// Writes down the peers that were let in before that was possible. Nobody else may ever do it, if they call only here.
    pub fn record_admitted(&self) -> Result<()> {
        let unrecorded = self.unrecorded.lock().clone();
        for (node, credential) in unrecorded {
            if self.can_record(&self.roster(), &credential)? {
                // Its invite had not expired when it called. If it is refused for another reason now, there is nothing to write.
                _ = self.admit(node, &credential, Caller::ThisNode)?;
                let mut unrecorded = self.unrecorded.lock();
                unrecorded.retain(|_, other| *other != credential);
            }
        }
        Ok(())
    }

    /// Makes `count` invites, each good for one node.
    pub fn create_invites(&self, terms: &Terms, count: usize) -> Result<Vec<Invite>> {
        let _turn = self.turn.lock();
        let (roster, own) = self.administrator()?;
        terms.scopes.check_size_for_invite()?;
        Self::check_within(&own, &terms.scopes)?;
        if count > crate::SLOTS.into() {
            return Err(Error::Invalid("at most 4096 invites can be made at once"));
        }
        let issued_at = self.now();
        let expires_at = issued_at.saturating_add(terms.lifetime.as_secs_f64().ceil() as u64);
        let rights = Rights {
            members: terms.may_invite,
            schema: false,
        };
        let issues = rights.with(&terms.scopes).members;
        let lineage = Lineage::of(&self.store)?;
        let mut slots = roster.bookings(issued_at)?.slots;
        slots.inherit(roster.inherited_slots(own.node)?);
        let (mut change, mut invites) = (Change::default(), Vec::new());
        let last_bar = roster.last_bar()?.filter(|it| it / 1_000_000 >= issued_at);
        for _ in 0..count {
            let (fleet, slot, scopes) = (
                self.store.fleet(),
                slots.take(own.slot, &lineage, issues),
                terms.scopes.clone(),
            );
            let offer = Offer {
                fleet,
                issuer: own.node,
                slot,
                scopes,
                rights,
                issued_at,
                expires_at,
            };
            let (invite, id) = Invite::issue(offer, self.store.key())?;
            change.state(
                invite_row(id),
                layout::BOOKING,
                &Booking { slot, expires_at },
            );
            change.state(invite_row(id), layout::OFFERED, &terms.scopes);
            if let Some(time) = last_bar {
                change.state(invite_row(id), layout::PAST_BARS, &time);
            }
            invites.push(invite);
        }
        self.commit(change)?;
        Ok(invites)
    }

    /// Grants the wishes for slots in this node's territory, and takes away any slot that two nodes
    /// have. It costs nothing unless the membership has changed. A folder that is still catching
    /// up must not call it, since it may not know what it has granted.
    pub fn review_slots(&self) -> Result<()> {
        let edition = self.directory()?.editions().slots;
        if edition == *self.slots_seen.lock() {
            return Ok(());
        }
        let (_turn, roster) = (self.turn.lock(), self.roster());
        if let Some(own) = roster
            .local()?
            .filter(|own| own.rights.members && own.shut_out.is_none())
        {
            let mut bookings = roster.bookings(self.now())?;
            if !bookings.wishes.is_empty() {
                bookings.slots.inherit(roster.inherited_slots(own.node)?);
            }
            let mut change = Change::default();
            for row in bookings.newly_contested() {
                change.state(row, layout::CONTESTED, &());
            }
            for (row, slot) in bookings.wishes {
                if bookings.slots.confirm(own.slot, slot) {
                    change.state(row, layout::CONFIRMED, &());
                }
            }
            self.commit(change)?;
        }
        *self.slots_seen.lock() = edition;
        Ok(())
    }

    /// Takes in that this node has all that these peers have.
    ///
    /// A restored folder [may lack work](Lineage::may_lack_work) that only an absent tablet has. That
    /// ends once it has heard from another depot or from every member, or has run for as long as a crew is away.
    pub fn note_caught_up(&self, peers: &[NodeId]) -> Result<()> {
        let mut state = self.heard.lock();
        let Some((heard, since)) = &mut *state else {
            return Ok(());
        };
        let is_overdue = !heard.is_empty() && self.now() > since.saturating_add(ABSENCE);
        if !is_overdue && peers.iter().all(|peer| heard.contains(peer)) {
            return Ok(());
        }
        if Lineage::of(&self.store)?.may_lack_work {
            heard.extend(peers);
            let mut others = self.roster().members()?;
            others.retain(|it| it.shut_out.is_none() && it.node != self.store.node());
            let is_heard = |member: &Member| heard.contains(&member.node);
            let has_heard_depot = others
                .iter()
                .any(|it| it.holdings == ScopeSet::Everything && is_heard(it));
            if !is_overdue && !has_heard_depot && !others.iter().all(is_heard) {
                return Ok(());
            }
            Lineage::note_caught_up(&self.store)?;
        }
        *state = None;
        Ok(())
    }

    /// States which other nodes of its name this node has heard of. A tablet does not once the name is
    /// known to be shared anyway. A depot must, or it would be taken for one that has been replaced.
    pub fn note_namesakes(&self) -> Result<()> {
        let mut seen = self.namesakes_seen.lock();
        let edition = self.directory()?.editions().namesakes;
        if edition == *seen {
            return Ok(());
        }
        let roster = self.roster();
        let Some(own) = roster.member(self.store.node())? else {
            return Ok(());
        };
        let mut unstated = self.directory()?.namesakes_of(&roster, &own)?;
        let may_be_silent = !own.role().is_depot() && !roster.shared_names(&unstated)?.is_empty();
        unstated.retain(|other| !own.namesakes.contains(&other.node));
        unstated.truncate(most_namesakes(own.rights) - own.namesakes.len());
        if !may_be_silent && !unstated.is_empty() {
            let mut change = Change::default();
            for Member { node, .. } in &unstated {
                change.state(node_row(own.node), Kind::Namesake.column(node), node);
            }
            self.commit(change)?;
        }
        *seen = edition;
        Ok(())
    }

    /// Shuts out the node that has this name or key, with the keys that it had before it was emptied.
    /// Like the calls below, it fails if two nodes that are in use have the name.
    /// Returns the keys that were in good standing until now.
    pub fn revoke(&self, name: &str) -> Result<BTreeSet<NodeId>> {
        self.revoke_with(name, LastFullDepot::Keep, Remains::Keep, |_| false)
    }

    /// [`Self::revoke`], which may also take the fleet's last full depot. If the disk is full, `keep` is given the
    /// revocations, and tells whether it heeds them all the same.
    pub fn revoke_with(
        &self,
        name: &str,
        last: LastFullDepot,
        remains: Remains,
        keep: impl FnOnce(Vec<Revocation>) -> bool,
    ) -> Result<BTreeSet<NodeId>> {
        let _turn = self.turn.lock();
        let (roster, own) = self.administrator()?;
        let mut nodes = roster.named(name)?;
        nodes.remove(&own.node);
        if nodes.is_empty() {
            last.check((&roster, own.node), &BTreeSet::from([own.node]))?;
            return Err(Error::Invalid(
                "a node cannot revoke itself; revoke it from another node",
            ));
        }
        let mut change = Change::default();
        let mut revoked = BTreeSet::new();
        let mut spared = BTreeSet::new();
        for &node in &nodes {
            for Certificate { claim, .. } in roster.history(node)?.certificates {
                // A thief can list any number of keys under one name.
                if change.rows.contains_key(&invite_row(claim.invite)) {
                    continue;
                }
                let holder = match roster.objection(claim.invite, node)? {
                    None => node,
                    Some(Refusal::InviteUsed) if spared.contains(&claim.invite) => continue,
                    Some(Refusal::InviteUsed) => match roster.usurper(claim.invite)? {
                        Some(usurper) => usurper,
                        None => {
                            spared.insert(claim.invite);
                            continue;
                        }
                    },
                    Some(_) => continue,
                };
                change.state(invite_row(claim.invite), layout::REVOKED, &());
                revoked.insert(holder);
            }
        }
        if revoked.is_empty() && !spared.is_empty() {
            return Err(Error::Invalid(
                "nothing was revoked: that node is shut out already, and another holds its invite; \
                 if that one is not yours either, find it in siding.nodes and revoke it",
            ));
        }
        last.check((&roster, own.node), &revoked)?;
        let invites = Vec::from_iter(change.rows.keys().map(|key| key.row));
        let bar = roster.next_bar((self.store.options().clock)())?;
        for node in nodes {
            change.replace(node, layout::BARRED, &bar);
            if remains == Remains::Wipe {
                self.order_wipe(&mut change, &roster, &own, node)?;
            }
        }
        let committed = self.commit(change);
        if matches!(committed, Err(Error::Store(siding_store::Error::DiskFull))) {
            let (now, fleet) = ((self.store.options().clock)(), self.store.fleet());
            let sign = |invite| Revocation::sign(invite, now, fleet, self.store.key());
            if keep(invites.into_iter().map(sign).collect()) {
                return Err(Error::RevocationNotSaved(name.to_owned()));
            }
        }
        committed?;
        self.review_revocations()?;
        Ok(revoked)
    }

    /// Adds an order for each enrolment of `node` that is revoked, by `change` or before.
    fn order_wipe(
        &self,
        change: &mut Change,
        roster: &Roster,
        own: &Member,
        node: NodeId,
    ) -> Result<()> {
        let role = roster.member(node)?.map(|it| it.role());
        if role.is_some_and(|role| !may_wipe(own.role(), role)) {
            return Err(Error::Denied("only a full depot may wipe a depot"));
        }
        for Certificate { claim, .. } in roster.history(node)?.certificates {
            let row = invite_row(claim.invite);
            if change.rows.contains_key(&row)
                || roster.objection(claim.invite, node)? == Some(Refusal::Revoked)
            {
                change.wipe(
                    row,
                    &WipeOrder::new(node, row, roster.credential()?, self.store.key()),
                );
            }
        }
        Ok(())
    }

    /// Shuts out a node whose enrolment is in a batch that is held back.
    pub fn revoke_newcomer(&self, node: NodeId, invite: RowKey, remains: Remains) -> Result<()> {
        let (_turn, mut change) = (self.turn.lock(), Change::default());
        let (roster, _) = self.administrator()?;
        change.state(invite, layout::REVOKED, &());
        if remains == Remains::Wipe {
            change.wipe(
                invite,
                &WipeOrder::new(node, invite, roster.credential()?, self.store.key()),
            );
        }
        self.commit(change)?;
        self.review_revocations()
    }

    /// Writes down a revocation that no batch has brought. The caller has checked it as for [`Self::adopt`].
    pub fn adopt_revocation(&self, revocation: &Revocation) -> Result<()> {
        let (_turn, mut change) = (self.turn.lock(), Change::default());
        change.state(revocation.row(), layout::REVOKED, &());
        self.commit(change)?;
        self.review_revocations()
    }

    /// Writes down another depot's revocation, which may have been lost with it. The caller has
    /// checked the signature, and that both its signer and this node may revoke.
    pub fn adopt(&self, expulsion: &Expulsion) -> Result<()> {
        if expulsion.reason != Refusal::Revoked || expulsion.node == self.store.node() {
            return Ok(());
        }
        let _turn = self.turn.lock();
        let roster = self.roster();
        if let Some(invite) = roster.invite_of(expulsion)?
            && roster.objection(invite, expulsion.node)? != Some(Refusal::Revoked)
        {
            let mut change = Change::default();
            change.state(invite_row(invite), layout::REVOKED, &());
            self.commit(change)?;
            self.review_revocations()?;
        }
        Ok(())
    }

    /// Gives up the row ids that a node could foretell which has been revoked since the last call. What it
    /// has written for them may still be on its way through other nodes.
    pub fn review_revocations(&self) -> Result<()> {
        let mut seen = self.revocations_seen.lock();
        let edition = self.directory()?.editions().revocations;
        if std::mem::replace(&mut *seen, edition) != edition {
            self.store.renew_row_ids();
        }
        Ok(())
    }

    /// Changes the scopes of the node that has this name. The node gains and drops them when it hears of it.
    /// Tells whether the node is in good standing. If not, the call only accepts its late work.
    ///
    /// A node that is shut out comes back with the scopes of a new invite, and an invite names nobody.
    /// So a change is refused while there is an unused one, which would undo it.
    pub fn set_scopes(&self, name: &str, scopes: &Scopes) -> Result<bool> {
        self.set_scopes_with(name, scopes, LastFullDepot::Keep)
    }

    /// [`Self::set_scopes`], which may also narrow the fleet's last full depot.
    pub fn set_scopes_with(
        &self,
        name: &str,
        scopes: &Scopes,
        last: LastFullDepot,
    ) -> Result<bool> {
        let _turn = self.turn.lock();
        let (roster, own) = self.administrator()?;
        scopes.check_size()?;
        Self::check_within(&own, scopes)?;
        let mut change = Change::default();
        let mut is_standing = false;
        let nodes = roster.named_for_scopes(name)?;
        if *scopes != Scopes::Everything {
            last.check((&roster, own.node), &nodes)?;
        }
        for node in nodes {
            if node == own.node {
                return Err(Error::Invalid(
                    "a node cannot change its own scopes; change them from another node",
                ));
            }
            let history = roster.history(node)?;
            let Some((Certificate { claim, .. }, objection)) = roster.current(&history)? else {
                continue;
            };
            if objection.is_none() {
                change.state(invite_row(claim.invite), Kind::Holder.column(&node), &node);
                is_standing = true;
            } else if roster.member(node)?.is_some_and(|it| it.scopes != *scopes)
                && roster.has_unused_invite()?
            {
                return Err(Error::Invalid(
                    "that node is shut out, and will hold what its new invite gives; change its scopes once it has \
                     joined again. To accept its late work, give its key and the scopes that siding.nodes shows for it",
                ));
            }
            let number = history
                .latest_change(claim.invite)
                .map_or(0, |last| last.number.saturating_add(1));
            // So that it also beats the earlier changes that this node has not heard of, or has forgotten.
            let number = number.max(self.now().min(LAST_NUMBER_BY_CLOCK.into()) as u32);
            let rescoping = Rescoping::new(claim, scopes.clone(), number, self.store.key());
            let column = layout::rescoping_column(&rescoping, self.run);
            change.replace(node, column, &rescoping);
            change.replace(node, Kind::Follows.column(&column), &history.change_ids());
            // What it writes there must stay valid when the next change has replaced this one.
            let new = BTreeSet::from_iter(
                scopes
                    .names()
                    .filter(|it| !history.ever_given.contains(*it)),
            );
            if !new.is_empty() {
                change.state(node_row(node), Kind::Given.column(&new), &new);
            }
        }
        self.commit(change)?;
        Ok(is_standing)
    }

    /// Has the fleet keep each scope on so many regional depots.
    pub fn set_copies(&self, policy: CopyPolicy) -> Result<()> {
        let _turn = self.turn.lock();
        let (_, own) = self.administrator()?;
        if policy.copies == 0 || policy.absent_after.is_zero() {
            return Err(Error::Invalid(
                "the number of copies must be at least 1, and absent_after more than 0",
            ));
        }
        let latest = self.directory()?.latest_policy();
        if latest.is_none() && !own.role().does_chores() {
            return Err(Error::Denied(
                "placement lets any regional depot read any scope, so only a full depot may turn it on",
            ));
        }
        let number = latest.map_or(0, |it| it.number.saturating_add(1));
        let mut change = Change::default();
        change.replace(
            own.node,
            layout::COPY_POLICY,
            &StatedPolicy { number, policy },
        );
        self.commit(change)
    }

    /// Publishes what this depot's [`Placer`](crate::Placer) has decided.
    pub fn state(&self, statements: &Statements) -> Result<()> {
        let (node, mut change) = (self.store.node(), Change::default());
        for (absent, returns) in &statements.marks {
            change.replace(*absent, layout::ABSENT, returns);
        }
        if let Some(state) = &statements.state {
            let history = self.roster().history(node)?;
            let taken_on = &state.placed - &history.depot_state.placed;
            if !taken_on.is_disjoint(&history.ever_placed) {
                change.replace(node, layout::RETAKEN, &());
            }
            // What it writes there must stay valid for good, even if an old folder's state replaces this one.
            let new = &state.placed - &history.ever_placed;
            if !new.is_empty() {
                change.state(node_row(node), Kind::Placed.column(&new), &new);
            }
            change.replace(node, layout::DEPOT_STATE, state);
        }
        if change.rows.is_empty() {
            return Ok(());
        }
        self.commit(change)
    }

    /// Has all that the nodes with this name have lost, by revocation or a change of scopes, lapse at once.
    pub fn distrust(&self, name: &str) -> Result<()> {
        let _turn = self.turn.lock();
        let (roster, _) = self.administrator()?;
        let mut change = Change::default();
        for node in roster.named(name)? {
            let history = roster.history(node)?;
            let Some((Certificate { claim, .. }, objection)) = roster.current(&history)? else {
                continue;
            };
            // Its invite can certify any number of further keys, which are on the invite's own terms.
            if objection == Some(Refusal::Revoked) {
                let first_terms: Standing = (claim.invite, None);
                change.state(
                    invite_row(claim.invite),
                    Kind::Distrusted.column(&first_terms),
                    &(),
                );
            }
            change.state(
                node_row(node),
                Kind::Distrusted.column(&history.relinquishment(claim.invite)),
                &(),
            );
        }
        self.commit(change)
    }

    /// What this node has to tell a depot, if it has handed over all that it has lost and that is news.
    pub fn relinquishment(&self) -> Result<Option<Relinquishment>> {
        let (roster, node) = (self.roster(), self.store.node());
        let Some(own) = roster.local()?.filter(|own| own.lapses_at.is_none()) else {
            return Ok(None);
        };
        let history = roster.history(node)?;
        let Some((Certificate { claim, .. }, None)) = roster.current(&history)? else {
            return Ok(None);
        };
        let word = history.relinquishment(claim.invite);
        let rights_ever = history
            .warrants()
            .fold(own.rights, |all, warrant| all.union(warrant.rights()));
        let has_lost = own.ever_held != own.lasting || rights_ever != own.rights;
        if !has_lost || own.holdings.union(roster.snapshot.holdings()) != own.holdings {
            return Ok(None);
        }
        Ok(Some(word))
    }

    /// A depot's part: writes down what `peer` has told it, if that is news and is about its present terms.
    pub fn note_relinquishment(&self, peer: NodeId, word: Relinquishment) -> Result<()> {
        let (roster, _) = self.administrator()?;
        let history = roster.history(peer)?;
        if let Some((Certificate { claim, .. }, None)) = roster.current(&history)?
            && history.relinquishment(claim.invite) == word
            && !history.has_relinquished(claim.invite)
        {
            let mut change = Change::default();
            change.replace(peer, layout::HANDED_OVER, &word);
            self.commit(change)?;
        }
        Ok(())
    }

    /// Gives up, for the whole fleet, what the held-back batches of the nodes with this name are waiting for.
    /// With each dependency comes the position up to which its lane survives. Tells whether there was anything.
    pub fn release(
        &self,
        name: &str,
        awaited: impl Fn(NodeId) -> Vec<(Dependency, Seq)>,
    ) -> Result<bool> {
        let (roster, own) = self.administrator()?;
        let mut change = Change::default();
        for node in roster.named(name)? {
            for (need, surviving) in awaited(node) {
                // Any other node cannot tell what is lost from what it is never sent.
                if own.role() != NodeRole::FullDepot {
                    return Err(Error::Denied(
                        "only a full depot may release a batch that is held back",
                    ));
                }
                change.release(need, node, surviving);
            }
        }
        let is_any = !change.rows.is_empty();
        self.commit(change)?;
        Ok(is_any)
    }

    /// States the releases of 0.4.0 and earlier again, with the position up to which their lanes survive here.
    ///
    /// The depot that made one has all that survived. Another may not, and so speaks only if that one is no longer a full depot.
    pub fn bound_earlier_releases(&self) -> Result<()> {
        let (roster, mut change) = (self.roster(), Change::default());
        let is_full_depot = |node: NodeId| -> Result<bool> {
            let member = roster.member(node)?.filter(|it| it.shut_out.is_none());
            Ok(member.is_some_and(|it| it.role() == NodeRole::FullDepot))
        };
        let own = self.store.node();
        if self.store.needs_salvage() || !is_full_depot(own)? {
            return Ok(());
        }
        for (release, maker) in roster.releases_to_bound()? {
            if maker == Some(own) || !maker.map_or(Ok(false), is_full_depot)? {
                let need = release.need;
                let head = roster.snapshot.head(need.scope, need.writer)?;
                change.release(need, release.peer, head.map_or(0, |it| it.position));
            }
        }
        self.commit(change)
    }

    /// Tells the fleet to wait no more for the places that a salvage of this node has given up. It lists nothing, since the
    /// salvage has listed what is lost.
    pub fn release_given_up_places(&self) -> Result<()> {
        // Until then the new database is only a copy, and the places are those of an earlier salvage.
        if self.store.needs_salvage() {
            return Ok(());
        }
        let (roster, mut change) = (self.roster(), Change::default());
        for (need, origin, kept) in roster.snapshot.given_up_places()? {
            if origin.node == self.store.node() && roster.lowered(&need)?.position > kept {
                let column = Kind::GivenUp.column(&need);
                change.state(release_row(&need), column, &(need, origin, kept));
            }
        }
        self.commit(change)
    }

    pub(crate) fn administrator(&self) -> Result<(Roster, Member)> {
        let roster = self.roster();
        match roster.local()?.ok_or(Error::NotEnrolled)? {
            own if own.shut_out.is_some() => Err(Error::Denied("this node has been revoked")),
            own if own.rights.members => Ok((roster, own)),
            _ => Err(Error::Denied("only a depot may change the membership")),
        }
    }

    fn check_within(own: &Member, scopes: &Scopes) -> Result<()> {
        if !own.scopes.includes(scopes) {
            return Err(Error::Denied(
                "a node cannot give scopes that it does not have",
            ));
        }
        Ok(())
    }

    fn now(&self) -> u64 {
        (self.store.options().clock)() / 1_000_000
    }

    pub(crate) fn commit(&self, change: Change) -> Result<()> {
        let snapshot = self.store.snapshot();
        let mut draft = self.store.draft(&snapshot);
        draft.skip_gate();
        for (key, mut statements) in change.rows {
            let seen = snapshot.document(key)?;
            statements.retain(|column, _| {
                seen.cell(*column).is_none() || change.replaced.contains(&(key, *column))
            });
            draft.update(key, &seen, Location::GLOBAL, statements)?;
        }
        if let Some(enrolment) = change.enrolment {
            let enrolment = encode(&enrolment);
            self.store.keep_spare(SPARE_ENROLMENT, &enrolment)?;
            draft.put_local(layout::ENROLMENT_KEY, &enrolment);
        }
        self.riders.add_to(&mut draft);
        self.store.commit(draft)?;
        Ok(())
    }
}

/// Statements to be committed together.
#[derive(Default)]
pub(crate) struct Change {
    rows: BTreeMap<RowKey, BTreeMap<ColumnId, Vec<u8>>>,
    /// Those of them that take the place of an earlier one. Any other is made only once.
    replaced: BTreeSet<(RowKey, ColumnId)>,
    enrolment: Option<Enrolment>,
}

impl Change {
    /// Gives up what lies between `surviving` and `need`, for a batch of `peer`.
    fn release(&mut self, need: Dependency, peer: NodeId, surviving: Seq) {
        if surviving < need.position {
            let column = Kind::Release.column(&(need.position, peer, surviving));
            self.state(release_row(&need), column, &(need, peer, surviving));
        }
    }

    pub(crate) fn state(&mut self, row: RowKey, column: ColumnId, statement: &impl Serialize) {
        self.rows
            .entry(row)
            .or_default()
            .insert(column, encode(statement));
    }

    pub(crate) fn replace(&mut self, node: NodeId, column: ColumnId, statement: &impl Serialize) {
        self.restate(node_row(node), column, statement);
    }

    pub(crate) fn restate(&mut self, row: RowKey, column: ColumnId, statement: &impl Serialize) {
        self.state(row, column, statement);
        self.replaced.insert((row, column));
    }

    /// It replaces an earlier order, whose signer may have been revoked since.
    pub(crate) fn wipe(&mut self, invite: RowKey, order: &WipeOrder) {
        self.state(invite, layout::WIPE, order);
        self.replaced.insert((invite, layout::WIPE));
    }

    pub(crate) fn enrol(&mut self, certificate: &Certificate, kind: Kind) {
        let claim = &certificate.claim;
        self.state(
            node_row(claim.node),
            kind.column(&claim.invite),
            certificate,
        );
        self.state(
            invite_row(claim.invite),
            Kind::Claim.column(&claim.node),
            claim,
        );
        // The invite's own booking is lost if its issuer was restored before it told anybody.
        let Offer {
            slot, expires_at, ..
        } = *certificate.offer();
        if kind == Kind::Vouched {
            let booking = Booking { slot, expires_at };
            self.state(invite_row(claim.invite), layout::BOOKING, &booking);
        }
    }
}
