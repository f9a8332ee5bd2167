//! Repair. Where two nodes have the same heads they must have the same items; this checks that, and mends what is not
//! so.
//!
//! The dialler sends fingerprints of its heads and of its items from time to time. If the listener has the same heads
//! and other items, the two descend to the items that differ, and each sends the other its own as one batch.

use std::time::{Duration, Instant};

use siding_store::{Dot, Fingerprint, ScopeId, ScopeSet, Snapshot};

use crate::error::{Error, Result};
use crate::proto::message::{Body, Fingerprints};
use crate::reconcile::reconciler::{Point, Reconciler, Turn, shorten};
use crate::reconcile::sets::{ALL_WRITERS, ItemSet, Shown, is_within};

const PERIOD: Duration = Duration::from_secs(15);
/// One audit in this many has fingerprints of each scope, so that a busy scope does not keep a quiet one from repair.
const THOROUGH_EVERY: u64 = 8;

/// Items that the peer lacks or has differently, and is to be sent.
pub(crate) struct Repair {
    pub snapshot: Snapshot,
    pub points: Vec<Point>,
}

#[derive(Default)]
pub(crate) struct Audit {
    /// When the dialler sends the next one.
    pub due: Option<Instant>,
    sent: u64,
    descent: Option<Reconciler<ItemSet>>,
    /// The sequence of the snapshot of the last descent.
    compared: u64,
    /// The descents that have ended. Each is followed by a batch in each direction.
    repairs: u64,
    pub repairs_shown: u64,
    pub repairs_acknowledged: u64,
}

impl Audit {
    pub fn is_repairing(&self) -> bool {
        self.descent.is_some() || self.repairs_shown.min(self.repairs_acknowledged) < self.repairs
    }

    /// While a repair runs, the sequence of the snapshot whose heads the peer has too.
    pub fn compared(&self) -> Option<u64> {
        self.is_repairing().then_some(self.compared)
    }

    pub fn postpone(&mut self, now: Instant) {
        self.due = Some(now + PERIOD);
    }

    /// `scopes`, here and below, are those that both nodes read.
    pub fn start(
        &mut self,
        snapshot: Snapshot,
        scopes: ScopeSet,
        now: Instant,
    ) -> Result<Option<Body>> {
        self.postpone(now);
        if self.is_repairing() {
            return Ok(None);
        }
        self.sent += 1;
        let shown = Shown::new(snapshot, &scopes)?;
        let listed = shown
            .scopes
            .iter()
            .filter(|_| self.sent.is_multiple_of(THOROUGH_EVERY));
        let each = listed
            .map(|scope| Ok((*scope, fingerprints(&shown.snapshot, &[*scope])?)))
            .collect::<Result<_>>()?;
        Ok(Some(Body::Audit {
            scopes,
            whole: fingerprints(&shown.snapshot, &shown.scopes)?,
            each,
        }))
    }

    /// Compares the peer's fingerprints with ours, and starts a repair if they call for one.
    pub fn examine(
        &mut self,
        snapshot: Snapshot,
        scopes: &ScopeSet,
        (audited, whole, each): (ScopeSet, Fingerprints, Vec<(ScopeId, Fingerprints)>),
    ) -> Result<Option<Body>> {
        if self.is_repairing() || !is_within(&audited, scopes) {
            return Ok(None);
        }
        let mut shown = Shown::new(snapshot, &audited)?;
        let is_damaged =
            |ours: Fingerprints, theirs: Fingerprints| ours.heads == theirs.heads && ours != theirs;
        if !is_damaged(fingerprints(&shown.snapshot, &shown.scopes)?, whole) {
            let mut damaged = Vec::new();
            for scope in shown.scopes {
                if let Ok(index) = each.binary_search_by_key(&scope, |(scope, _)| *scope)
                    && is_damaged(fingerprints(&shown.snapshot, &[scope])?, each[index].1)
                {
                    damaged.push(scope);
                }
            }
            shown.scopes = damaged;
        }
        if shown.scopes.is_empty() {
            return Ok(None);
        }
        tracing::warn!(
            hint = "if this comes again, run SELECT * FROM siding.check() on both",
            "a peer has the same heads and other rows; repairing"
        );
        let Fingerprints { heads, .. } = fingerprints(&shown.snapshot, &shown.scopes)?;
        let subject = Some((shown.scopes.clone(), heads));
        let turn = self.descend(shown, heads).open(Vec::new())?;
        Ok(Some(Body::Repair {
            subject,
            turn: turn.encode(),
        }))
    }

    /// Joins the repair that the peer has started. If the heads have moved since, it finds nothing, and a later one
    /// will.
    pub fn join(
        &mut self,
        snapshot: Snapshot,
        scopes: &ScopeSet,
        (damaged, heads): (Vec<ScopeId>, u64),
    ) -> Result<bool> {
        if self.descent.is_some() {
            return Err(Error::Malformed(
                "a repair begins before the last has ended",
            ));
        }
        let mut shown = Shown::new(snapshot, scopes)?;
        shown
            .scopes
            .retain(|scope| damaged.binary_search(scope).is_ok());
        let is_still = fingerprints(&shown.snapshot, &shown.scopes)?.heads == heads;
        self.descend(shown, heads);
        Ok(is_still)
    }

    /// Takes the peer's turn. Returns the reply, if it calls for one, and what to send if it was the
    /// last.
    pub fn take_turn(&mut self, turn: Turn) -> Result<(Option<Turn>, Option<Repair>)> {
        let descent = self
            .descent
            .as_mut()
            .ok_or(Error::Malformed("it answers nothing that was sent"))?;
        let reply = descent.receive(turn, Vec::new)?;
        let mut repair = None;
        if let Some((set, owed)) = self
            .descent
            .take_if(|descent| descent.is_finished())
            .map(Reconciler::into_result)
        {
            repair = Some(Repair {
                snapshot: set.shown.snapshot,
                points: owed.into_keys().collect(),
            });
            self.repairs += 1;
        }
        Ok((reply, repair))
    }

    fn descend(&mut self, shown: Shown, salt: u64) -> &mut Reconciler<ItemSet> {
        self.compared = shown.snapshot.sequence();
        self.descent
            .insert(Reconciler::new(ItemSet { shown, salt }, salt))
    }
}

fn fingerprints(snapshot: &Snapshot, scopes: &[ScopeId]) -> Result<Fingerprints> {
    let (mut heads, mut items) = (Fingerprint::EMPTY, Fingerprint::EMPTY);
    for scope in scopes {
        heads += snapshot.head_summary(*scope, ALL_WRITERS)?;
        items += snapshot.summary(*scope, Dot::MIN..=Dot::MAX)?;
    }
    Ok(Fingerprints {
        heads: shorten(heads, 0),
        items: shorten(items, 0),
    })
}
