//! Repair. Where two nodes have the same heads they must have the same items; this checks that, and
//! repairs what is not so.
//!
//! The dialler sends fingerprints of its heads and of its items from time to time. If the listener
//! has the same heads and other items, the two narrow down to the items that differ, and each sends
//! the other its own as one batch.
//!
//! While neither node changes, the next audit would find what the last one did, so an idle link
//! carries almost none. The dialler sends one after it has changed. The listener keeps the last,
//! and looks at it again after it has.

use std::time::{Duration, Instant};

use siding_store::{Dot, Fingerprint, ScopeId, ScopeSet, Snapshot};

use crate::error::{Error, Result};
use crate::proto::message::{Body, Fingerprints};
use crate::reconcile::reconciler::{Point, Reconciler, Turn, shorten};
use crate::reconcile::sets::{ALL_WRITERS, ItemSet, SharedSnapshot, is_within};

/// The time between audits while a node changes, and while it does not.
const PERIOD: Duration = Duration::from_secs(15);
const IDLE_PERIOD: Duration = Duration::from_secs(600);
/// An audit reads two keys for each scope, and a head office has 100,000. So it waits a [`PERIOD`] for each so many, up to the idle one.
const SCOPES_FOR_EACH_PERIOD: usize = 2048;
/// The time after a repair on any link. What that brought is behind the heads, so it reaches each
/// further node only by another repair.
const PERIOD_AFTER_REPAIR: Duration = Duration::from_secs(3);
/// One audit in this many has fingerprints of each scope, so that a busy scope does not keep a
/// quiet one from repair.
const THOROUGH_EVERY: u64 = 8;

/// Items that the peer lacks or has differently, and is to be sent.
pub(crate) struct Repair {
    pub snapshot: Snapshot,
    pub points: Vec<Point>,
}

/// What an audit says: its scopes, their fingerprints, and perhaps those of each.
pub(crate) type Statement = (ScopeSet, Fingerprints, Vec<(ScopeId, Fingerprints)>);

#[derive(Default)]
pub(crate) struct Audit {
    /// When the dialler sends the next one.
    pub due: Option<Instant>,
    sent: u64,
    /// How many the last one had, of either side.
    scope_count: usize,
    /// When the last was sent, what it said, and the count of repairs then.
    told: Option<(Instant, (Fingerprints, u64))>,
    /// The peer's last audit, and when it is looked at again.
    heard: Option<Statement>,
    pub review_due: Option<Instant>,
    /// The store's sequence and the count of repairs, as of the last audit that was sent or
    /// examined.
    covered: Option<(u64, u64)>,
    /// How many repairs the node has applied on all its links, now and as of that audit.
    node_repairs: u64,
    node_repairs_covered: u64,
    /// When one was last sent, put off, heard or examined.
    last_at: Option<Instant>,
    reconciler: Option<Reconciler<ItemSet>>,
    /// The sequence of the snapshot of the last reconciliation.
    compared: u64,
    /// The reconciliations that have ended. Each is followed by a batch in each direction.
    repairs: u64,
    pub repairs_applied: u64,
    pub repairs_acknowledged: u64,
}

impl Audit {
    pub(crate) fn is_repairing(&self) -> bool {
        self.reconciler.is_some()
            || self.repairs_applied.min(self.repairs_acknowledged) < self.repairs
    }

    /// While a repair runs, the sequence of the snapshot whose heads the peer has too.
    pub(crate) fn compared(&self) -> Option<u64> {
        self.is_repairing().then_some(self.compared)
    }

    pub(crate) fn postpone(&mut self, now: Instant) {
        self.due = Some(now + self.period());
        self.last_at = Some(now);
    }

    fn period(&self) -> Duration {
        let periods = (self.scope_count / SCOPES_FOR_EACH_PERIOD).max(1);
        IDLE_PERIOD.min(PERIOD.saturating_mul(periods as u32))
    }

    /// Brings the next audit, or the next look at the peer's, forward if this node has changed.
    pub(crate) fn notice_changes(&mut self, sequence: u64, node_repairs: u64) {
        self.node_repairs = node_repairs;
        if self.covered == Some((sequence, self.repairs)) {
            return;
        }
        let period = if self.covered.is_some() && node_repairs > self.node_repairs_covered {
            PERIOD_AFTER_REPAIR
        } else {
            self.period()
        };
        let Some(next) = self.last_at.map(|last| last + period) else {
            return;
        };
        self.due = self.due.map(|due| due.min(next));
        if self.heard.is_some() {
            self.review_due = Some(next);
        }
    }

    /// Whether it is time to look at the peer's last audit again.
    pub(crate) fn take_review(&mut self, now: Instant) -> bool {
        let is_due = self.review_due.take_if(|due| *due <= now).is_some();
        if is_due {
            self.last_at = Some(now);
        }
        is_due
    }

    /// Has the next one sent even if it says what the last did, which the peer may have had to put off.
    pub(crate) fn insist(&mut self) {
        self.told = None;
    }

    /// Takes in the peer's audit, which [`Audit::examine`] then looks at.
    pub(crate) fn hear(&mut self, statement: Statement, now: Instant) {
        self.last_at = Some(now);
        self.heard = Some(statement);
        (self.review_due, self.covered) = (None, None);
    }

    /// `scopes`, here and below, are those that both nodes read.
    pub(crate) fn start(
        &mut self,
        snapshot: Snapshot,
        scopes: ScopeSet,
        now: Instant,
    ) -> Result<Option<Body>> {
        self.postpone(now);
        if self.is_repairing() {
            return Ok(None);
        }
        self.cover(&snapshot);
        let shared = SharedSnapshot::new(snapshot, &scopes)?;
        self.scope_count = shared.scopes.len();
        let whole = fingerprints(&shared.snapshot, &shared.scopes)?;
        // The store also changes in ways that are this node's own business.
        if let Some((sent_at, told)) = self.told
            && told == (whole, self.repairs)
            && now < sent_at + IDLE_PERIOD
        {
            self.due = Some(sent_at + IDLE_PERIOD);
            return Ok(None);
        }
        self.told = Some((now, (whole, self.repairs)));
        self.due = Some(now + IDLE_PERIOD);
        self.sent += 1;
        let listed = shared
            .scopes
            .iter()
            .filter(|_| self.sent.is_multiple_of(THOROUGH_EVERY));
        let each = listed
            .map(|scope| Ok((*scope, fingerprints(&shared.snapshot, &[*scope])?)))
            .collect::<Result<_>>()?;
        Ok(Some(Body::Audit {
            scopes,
            whole,
            each,
        }))
    }

    /// Compares the peer's fingerprints with ours, and starts a repair if they call for one.
    pub(crate) fn examine(
        &mut self,
        snapshot: Snapshot,
        scopes: &ScopeSet,
    ) -> Result<Option<Body>> {
        let Some((audited, whole, each)) = self.heard.clone().filter(|_| !self.is_repairing())
        else {
            return Ok(None);
        };
        self.cover(&snapshot);
        if !is_within(&audited, scopes) {
            return Ok(None);
        }
        let mut shared = SharedSnapshot::new(snapshot, &audited)?;
        self.scope_count = shared.scopes.len();
        let is_damaged =
            |ours: Fingerprints, theirs: Fingerprints| ours.heads == theirs.heads && ours != theirs;
        if !is_damaged(fingerprints(&shared.snapshot, &shared.scopes)?, whole) {
            let mut damaged = Vec::new();
            for scope in shared.scopes {
                if let Ok(index) = each.binary_search_by_key(&scope, |(scope, _)| *scope)
                    && is_damaged(fingerprints(&shared.snapshot, &[scope])?, each[index].1)
                {
                    damaged.push(scope);
                }
            }
            shared.scopes = damaged;
        }
        if shared.scopes.is_empty() {
            return Ok(None);
        }
        // The repair changes what the peer has, and the peer then sends a new one.
        self.heard = None;
        tracing::warn!(
            hint = "if this comes again, run SELECT * FROM siding.check() on both",
            "a peer has the same heads and other rows; repairing"
        );
        let Fingerprints { heads, .. } = fingerprints(&shared.snapshot, &shared.scopes)?;
        let subject = Some((shared.scopes.clone(), heads));
        let turn = self.start_reconciling(shared, heads).open(Vec::new())?;
        Ok(Some(Body::Repair {
            subject,
            turn: turn.encode(),
        }))
    }

    /// Joins the repair that the peer has started. If the heads have moved since, it finds nothing,
    /// and a later one will.
    pub(crate) fn join(
        &mut self,
        snapshot: Snapshot,
        scopes: &ScopeSet,
        (damaged, heads): (Vec<ScopeId>, u64),
    ) -> Result<bool> {
        if self.reconciler.is_some() {
            return Err(Error::Malformed(
                "a repair begins before the last has ended",
            ));
        }
        let mut shared = SharedSnapshot::new(snapshot, scopes)?;
        shared
            .scopes
            .retain(|scope| damaged.binary_search(scope).is_ok());
        let is_still = fingerprints(&shared.snapshot, &shared.scopes)?.heads == heads;
        self.start_reconciling(shared, heads);
        Ok(is_still)
    }

    /// Takes the peer's turn. Returns the reply, if it calls for one, and what to send if it was
    /// the last.
    pub(crate) fn take_turn(&mut self, turn: Turn) -> Result<(Option<Turn>, Option<Repair>)> {
        let reconciler = self
            .reconciler
            .as_mut()
            .ok_or(Error::Malformed("it answers nothing that was sent"))?;
        let reply = reconciler.receive(turn, Vec::new)?;
        let mut repair = None;
        if let Some((set, owed)) = self
            .reconciler
            .take_if(|reconciler| reconciler.is_finished())
            .map(Reconciler::into_result)
        {
            repair = Some(Repair {
                snapshot: set.shared.snapshot,
                points: owed.into_keys().collect(),
            });
            self.repairs += 1;
        }
        Ok((reply, repair))
    }

    fn cover(&mut self, snapshot: &Snapshot) {
        self.covered = Some((snapshot.sequence(), self.repairs));
        self.node_repairs_covered = self.node_repairs;
    }

    fn start_reconciling(&mut self, shared: SharedSnapshot, salt: u64) -> &mut Reconciler<ItemSet> {
        self.compared = shared.snapshot.sequence();
        self.reconciler
            .insert(Reconciler::new(ItemSet { shared, salt }, salt))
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
