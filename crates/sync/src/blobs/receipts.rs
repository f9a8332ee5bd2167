//! What a keeper says of an offer, and what follows from that for the attachment's holder.
//!
//! A receipt answers exactly one offer. A keeper gives it only once its own record of the file is on disk, so that no crash makes
//! it forget what it has signed for. The holder records who has signed, and owes the file again if that keeper is lost.

use siding_store::{BlobId, NodeId, Snapshot, Version};

use super::message::{Finding, Offer, Receipt};
use super::records::{self, BACKUP, ROWLESS, ROWLESS_BACKUP, Record, STORED, Stage};
use super::reference::Reference;
use super::rowless::is_forgetful;
use super::tend::Chores;
use super::{Event, Exchange, State};
use crate::error::{Error, Result};

impl State {
    /// Takes in that a keeper has asked for an attachment. If it once had it, it has lost it.
    pub(super) fn note_lack(&mut self, id: BlobId, keeper: NodeId) {
        // A keeper that is connected would tell of its restore.
        let is_distant = self.links.values().all(|it| it.peer != keeper);
        self.take_back(id, keeper, is_distant);
    }

    /// Takes back the receipt that `keeper` has given for an attachment. If it is not known who has signed, that is done if `in_doubt`.
    fn take_back(&mut self, id: BlobId, keeper: NodeId, in_doubt: bool) {
        let Some(record) = self.custody.get(id) else {
            return;
        };
        let stage = match record.stage {
            // This node's own, which it has fetched again or which 0.5.0 has released.
            Stage::Released if in_doubt && record.commit.is_some() => Stage::Owed,
            stage => stage.without(keeper),
        };
        if stage != record.stage {
            self.custody.set(id, Some(Record { stage, ..record }));
            // A keeper does not owe what it keeps.
            self.note(Event::Changed(id));
        }
    }
}

impl Exchange {
    /// Takes back the receipts of the keepers that have left the fleet, are depots no more, or have been
    /// restored. Call it only once the scan has found all records.
    pub(super) fn review_keepers(&self) {
        let mut lost = self.state.lock().custody.keepers.clone();
        lost.retain(|keeper| !self.may_keep(keeper));
        let doubted = self.state.lock().doubted_keepers.clone();
        let was_keeper = |node: &&NodeId| self.may_keep(node) || self.authority.has_left(node);
        lost.extend(doubted.iter().filter(was_keeper));
        let mut state = self.state.lock();
        state.doubted_keepers.retain(|it| !doubted.contains(it));
        for keeper in lost {
            for id in state.custody.ids() {
                state.take_back(id, keeper, doubted.contains(&keeper));
            }
            state.custody.keepers.remove(&keeper);
        }
    }

    /// A depot that has only lost the scope keeps its word: it lets go of nothing before two other keepers have it.
    fn may_keep(&self, node: &NodeId) -> bool {
        self.is_depot(node) && !self.authority.has_left(node)
    }

    /// A keeper's part: saves its records of the offered blobs that it has examined, and gives the receipts that are then due.
    pub(super) fn give_receipts(&self, chores: &mut Chores) -> Result<()> {
        let pins = std::mem::take(&mut chores.examined_offers);
        if pins.is_empty() {
            return Ok(());
        }
        // A full disk must not keep it from answering for what it has recorded before.
        _ = chores.writes.commit(&self.store);
        let snapshot = self.store.snapshot();
        for pin in pins {
            self.answer_offers(&snapshot, pin.id())?;
        }
        Ok(())
    }

    fn answer_offers(&self, snapshot: &Snapshot, id: BlobId) -> Result<()> {
        for (link, offer) in self.offers_of(id) {
            let Some(finding) = self.finding(snapshot, &offer)? else {
                continue;
            };
            let is_last_word = finding.is_backed_up || (offer.seal.is_none() && !finding.has_row);
            let is_news = is_last_word || offer.first_keeper != Some(self.store.node());
            let receipt = is_news.then(|| Receipt::new(&self.store, &offer, finding));
            let mut state = self.state.lock();
            // A keeper can have a file in custody, and its own offer can come back to it.
            let is_own = state.own_offer(id).map(Offer::digest) == Some(offer.digest());
            match receipt.filter(|_| !is_own) {
                Some(receipt) => state.return_receipt(receipt),
                None if state.links.contains_key(&link) => state.pass_on(link, &offer),
                None => {}
            }
        }
        Ok(())
    }

    fn finding(&self, snapshot: &Snapshot, offer: &Offer) -> Result<Option<Finding>> {
        let mut id = offer.blob;
        let mut reference = Reference::find(snapshot, id)?;
        if reference.is_none()
            && let Some(heir) = snapshot.successors_blob(id)?
        {
            (id, reference) = (heir, Reference::find(snapshot, heir)?);
        }
        let is_recorded =
            |prefix| Ok::<_, Error>(snapshot.local(&records::key(prefix, id))?.is_some());
        // The mark of an earlier write does not count. The value may have been replaced in
        // between, and a backup from that time may be about to take the marked one's place.
        let saved = records::read::<Version>(snapshot, &records::key(BACKUP, id))?;
        let mut finding = Finding {
            has_row: reference.is_some(),
            is_backed_up: saved.is_some_and(|saved| saved >= offer.version),
        };
        let is_here = self.store.blobs().has(&id);
        let can_sign = if let Some(reference) = &reference {
            let is_kept = self.state.lock().keeps(reference);
            is_kept
                && is_here
                && reference.version >= offer.version
                && (!reference.is_attachment || is_recorded(STORED)?)
        } else {
            finding.is_backed_up |= is_recorded(ROWLESS_BACKUP)?;
            let is_forgetful = is_forgetful(&self.store, snapshot)?;
            let is_unneeded = || is_forgetful && !self.is_awaited_anew(id);
            self.has_ended(snapshot, offer)?
                && (offer.seal.is_none() || (is_recorded(ROWLESS)? && (is_here || is_unneeded())))
        };
        Ok(can_sign.then_some(finding))
    }

    pub(super) fn receive_receipt(&self, receipt: Receipt) -> Result<()> {
        if !receipt.is_authentic(self.store.fleet()) {
            return Err(Error::Forbidden(
                "a receipt for an attachment has no good signature".into(),
            ));
        }
        if !self.may_keep(&receipt.keeper) {
            let mut state = self.state.lock();
            state.has_ignored_receipt = true;
            (state.wake_tender)();
            return Ok(());
        }
        let id = receipt.blob;
        let known = self.state.lock().custody.get(id);
        // An emptied depot comes back with a new key, and must not count twice.
        let first = known.and_then(|record| record.stage.first_keeper());
        let gone = first.filter(|first| !self.authority.is_standing(first));

        let mut state = self.state.lock();
        state.return_receipt(receipt);
        // The nodes on its way have forgotten the offer, which may have to be made again.
        for link in state.links.values_mut() {
            if link.offered.get(&id).map(|it| it.digest()) == Some(receipt.offer) {
                link.offered.remove(&id);
            }
        }
        let Some(offer) = state.own_offer(id) else {
            return Ok(());
        };
        (state.wake_tender)();
        if offer.digest() != receipt.offer || state.custody.missed.remove(&id).is_some() {
            return Ok(());
        }
        let record = state.custody.get(id).expect("it is being offered");
        let Finding {
            has_row,
            is_backed_up,
        } = receipt.finding;
        let stage = gone.map_or(record.stage, |gone| record.stage.without(gone));
        let stage = stage.with(receipt.keeper, is_backed_up);
        // Neither the file nor a row that needs it is left, so there is nothing to deliver.
        let is_void = !has_row && offer.seal.is_none() && !record.stage.is_safe();
        let is_over = is_void || (stage.is_safe() && record.dropped_at.is_some());
        (state.custody).set(id, (!is_over).then_some(Record { stage, ..record }));
        // This node will never hear of a change that was made in a scope that it lacks.
        if stage.is_safe() && state.custody.departed.remove(&id) && !has_row {
            state.custody.obsolete.insert(id);
        }
        if state.role.is_keeper {
            state.note(Event::Changed(id));
        }
        Ok(())
    }
}
