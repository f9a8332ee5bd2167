//! Reads the membership from a snapshot.
//!
//! A question about one node takes two point look-ups, however large the fleet, so nothing is cached or kept up to date.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use siding_crdt::Level;
use siding_store::{
    ColumnId, Dependency, Document, NodeId, NodeRole, RowKey, ScopeId, ScopeSet, Seq, Snapshot,
    Week, decode_given_up,
};

use crate::admission::Enrolment;
use crate::bookings::usable_slot;
use crate::calendar::{CALENDAR, Heard, Tablet, with_all_periods};
use crate::certificate::{Certificate, Claim, InviteId, Rescoping, Warrant};
use crate::depot::{Depot, DepotState, StatedPolicy};
use crate::lapse::{Relinquishment, Standing};
use crate::layout::{self, Kind, decode, invite_row, node_row, release_row};
use crate::{Refusal, Result, Rights, Scopes};

/// Bounds the look-ups that a stolen tablet can cause by what it states about itself.
const TABLETS_NAMESAKES_MAX: usize = 64;

/// How many namesakes a node may state. A depot must state all, or it would pass for replaced.
pub(crate) fn most_namesakes(rights: Rights) -> usize {
    if rights.members {
        usize::MAX
    } else {
        TABLETS_NAMESAKES_MAX
    }
}

/// More than the row of an invite has that only honest nodes have used.
const CROWDED_INVITE_CELLS: usize = 16;

/// A node of the fleet, or one that was.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub node: NodeId,
    /// Not unique: an emptied node comes back under its old name with a new key.
    pub name: String,
    /// Below [`SLOTS`](crate::SLOTS). A node that joins again gets another, and one may have none.
    pub slot: Option<u16>,
    /// Stands for this enrolment of the node, and for no other. The founder's is 0.
    pub seat: u64,
    pub inviter: NodeId,
    /// When its enrolment was written down, in microseconds since 1970. Invites may be used in any
    /// order, so theirs says nothing about which of two nodes came later.
    pub joined_at: u64,
    /// With those that are placed on it.
    pub scopes: Scopes,
    /// The ids of `scopes`, and those of their [periods](crate::calendar) that it is to hold.
    pub holdings: ScopeSet,
    /// Those, and the periods that it may catch up in before it drops them.
    pub readable: ScopeSet,
    /// For a tablet: what the head office had of each of its regions at the last cut-off there.
    pub heard: BTreeMap<ScopeId, Heard>,
    /// Where its right to write never lapses: `placeable`, or else `scopes` with all of their periods.
    pub lasting: ScopeSet,
    /// Every scope that the node ever had. It may still have writes there to deliver.
    pub ever_held: ScopeSet,
    /// The number of the latest change of its scopes.
    pub rescoping: Option<u32>,
    /// When it last took on a placed scope that it had shed, in microseconds since 1970. Its scopes alone do not show that.
    pub retaken_at: Option<u64>,
    /// When the scopes and rights that it has lost stop counting, in seconds since 1970, if that is settled.
    pub lapses_at: Option<u64>,
    pub rights: Rights,
    /// Why the node is no longer let in, if it is not.
    pub shut_out: Option<Refusal>,
    /// Other nodes of its name that it has heard of. They may be its own former selves.
    pub namesakes: Vec<NodeId>,
    /// `None` for a tablet.
    pub depot: Option<Arc<Depot>>,
    /// For a regional depot that has had scopes placed on it: all of those, and its holdings. Its right to
    /// write there never lapses, since it takes them on and hands them over by itself.
    pub placeable: Option<ScopeSet>,
    /// What it last gave to `siding.set_copies`.
    pub stated_policy: Option<StatedPolicy>,
    /// The newest that it was last known to speak.
    pub level: Level,
}

impl Member {
    /// It stays the same when the node is shut out.
    pub fn role(&self) -> NodeRole {
        NodeRole::new(&self.holdings, self.rights.members)
    }

    /// About when it got its present scopes, in microseconds since 1970. A change's number is its time, or a little more.
    pub fn has_scopes_since(&self) -> u64 {
        let changed_at = self
            .rescoping
            .map_or(0, |it| (u64::from(it) + 1) * 1_000_000);
        self.joined_at.max(changed_at)
    }

    /// A full depot that has been made a tablet may have signed receipts, and still has its attachments in custody.
    pub fn was_depot(&self) -> bool {
        self.role().is_depot() || self.ever_held == ScopeSet::Everything
    }

    /// Only a full depot may, since the schema says where the rows of every scope go.
    pub fn may_change_schema(&self) -> bool {
        self.role().does_chores()
    }
}

/// A decision to stop waiting for the rest of a transaction.
#[derive(Clone, Debug, PartialEq)]
pub struct Release {
    /// What was given up.
    pub need: Dependency,
    /// The positions of its lane up to this one were not lost, and are still waited for.
    pub surviving: Seq,
    /// The peer whose batch was held back.
    pub peer: NodeId,
    /// Microseconds since 1970.
    pub released_at: u64,
}

/// The membership as one snapshot has it.
#[derive(Clone)]
pub struct Roster {
    pub(crate) snapshot: Snapshot,
    /// Rows as they will be once a batch is merged, for a [`Review`](crate::Review).
    pub(crate) arriving: BTreeMap<RowKey, Document>,
    /// The invites that many keys have claimed. Each of those keys would read all the claims.
    crowded_invites: Arc<Mutex<BTreeMap<InviteId, Arc<InviteRecord>>>>,
}

/// All that has been stated about one invite.
pub(crate) struct InviteRecord {
    pub document: Document,
    /// The node that keeps it.
    holder: Option<NodeId>,
}

impl Roster {
    pub fn new(snapshot: &Snapshot) -> Self {
        Self {
            snapshot: snapshot.clone(),
            arriving: BTreeMap::new(),
            crowded_invites: Arc::default(),
        }
    }

    /// This node. While it joins, that is what its invite says. `None` if it is in no fleet.
    pub fn local(&self) -> Result<Option<Member>> {
        let Some(Enrolment { certificate, .. }) = self.enrolment()? else {
            return Ok(None);
        };
        self.resolve(self.history(certificate.claim.node)?.with(certificate))
    }

    pub fn member(&self, node: NodeId) -> Result<Option<Member>> {
        self.resolve(self.history(node)?)
    }

    /// The name of a node, or the start of its key if it is not known.
    pub fn name(&self, node: NodeId) -> Result<String> {
        Ok(self
            .member(node)?
            .map_or_else(|| node.to_string(), |member| member.name))
    }

    /// Every node that ever joined, in an order that is the same on all nodes.
    pub fn members(&self) -> Result<Vec<Member>> {
        self.histories()
            .filter_map(|history| {
                history
                    .and_then(|history| self.resolve(history))
                    .transpose()
            })
            .collect()
    }

    /// The members of which the batch under [review](crate::Review) says anything, as they will be with it.
    pub fn arriving_members(&self) -> Result<Vec<Member>> {
        let mut members = Vec::new();
        for (key, row) in &self.arriving {
            if key.table == layout::NODES {
                members.extend(self.resolve(History::read(row))?);
            } else if key.table == layout::INVITES
                && row.cell(layout::REVOKED).is_some()
                && let Some(holder) = first_claimant(row)
            {
                members.extend(self.member(holder)?);
            }
        }
        Ok(members)
    }

    /// The row of the invite by which a node is in good standing.
    pub fn standing_invite(&self, node: NodeId) -> Result<Option<RowKey>> {
        Ok(match self.current(&self.history(node)?)? {
            Some((certificate, None)) => Some(layout::invite_row(certificate.claim.invite)),
            _ => None,
        })
    }

    /// Whether an earlier release has invited some node with scopes, and with the right to change the schema.
    pub fn has_scoped_schema_author(&self) -> Result<bool> {
        for history in self.histories() {
            for certificate in history?.certificates {
                let offer = certificate.offer();
                if offer.rights.schema && offer.scopes != Scopes::Everything {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Whether the membership has changed after the snapshot with this sequence number.
    pub fn has_changed_since(&self, sequence: u64) -> bool {
        let is_membership = |table| [layout::NODES, layout::INVITES, CALENDAR].contains(&table);
        self.snapshot.sequence() > sequence
            && self.snapshot.merged_since(sequence).any(is_membership)
    }

    /// How many nodes the fleet is known to have had.
    pub fn size(&self) -> u64 {
        self.snapshot.row_count(layout::NODES)
    }

    /// Whether the fleet is known to have had more than `count` nodes.
    pub fn is_larger_than(&self, count: usize) -> bool {
        self.size() > count as u64
    }

    /// All that `siding.release` has given up, in an order that is the same on all nodes.
    pub fn releases(&self) -> Result<Vec<Release>> {
        let mut releases = Vec::new();
        for row in self.snapshot.rows(layout::RELEASES).documents() {
            let row = row?.1;
            let earlier = Vec::from_iter(unbounded_releases_in(&row).map(|it| it.0));
            let is_new = |it: &Release| {
                !(earlier.iter()).any(|other| (other.need, other.peer) == (it.need, it.peer))
            };
            releases.extend(releases_in(&row).filter(is_new));
            releases.extend(earlier);
        }
        Ok(releases)
    }

    /// The releases of 0.4.0 and earlier that no depot has stated again with a bound, each with the node that made it.
    pub(crate) fn releases_to_bound(&self) -> Result<Vec<(Release, Option<NodeId>)>> {
        let mut found = Vec::new();
        for row in self.snapshot.rows(layout::RELEASES).documents() {
            let row = row?.1;
            let has_bound = |old: &Release| releases_in(&row).any(|it| it.need == old.need);
            found.extend(unbounded_releases_in(&row).filter(|it| !has_bound(&it.0)));
        }
        Ok(found)
    }

    /// Whether a release of 0.4.0 or earlier reaches as far as `dependency`. It does not say how much of the lane survives.
    pub fn is_released_without_bound(&self, dependency: &Dependency) -> Result<bool> {
        let row = self.document(release_row(dependency))?;
        Ok(unbounded_releases_in(&row).any(|(it, _)| dependency.position <= it.need.position))
    }

    /// What is left of `dependency` without the positions that releases and salvages have given up.
    pub fn lowered(&self, dependency: &Dependency) -> Result<Dependency> {
        let row = self.document(release_row(dependency))?;
        let mut ranges =
            Vec::from_iter(releases_in(&row).map(|it| (it.surviving, it.need.position)));
        let given_up = row.cells().iter().filter(|it| Kind::GivenUp.has(it.column));
        let given_up = given_up.filter_map(|it| decode_given_up(&it.value));
        ranges.extend(given_up.map(|(last, _, kept)| (kept, last.position)));
        Ok(lower(dependency, ranges))
    }

    pub(crate) fn enrolment(&self) -> Result<Option<Enrolment>> {
        let Some(bytes) = self.snapshot.local(layout::ENROLMENT_KEY)? else {
            return Ok(None);
        };
        let damaged =
            || siding_store::Error::Damaged("this node's enrolment cannot be read".to_owned());
        Ok(Some(decode(&bytes).ok_or_else(damaged)?))
    }

    pub(crate) fn document(&self, key: RowKey) -> Result<Document> {
        match self.arriving.get(&key) {
            Some(document) => Ok(document.clone()),
            None => Ok(self.snapshot.document(key)?),
        }
    }

    pub(crate) fn invite(&self, invite: InviteId) -> Result<Arc<InviteRecord>> {
        if let Some(record) = self.crowded_invites.lock().get(&invite) {
            return Ok(record.clone());
        }
        let document = self.document(invite_row(invite))?;
        let holder = first_claimant(&document);
        let record = Arc::new(InviteRecord { document, holder });
        if record.document.cells().len() > CROWDED_INVITE_CELLS {
            self.crowded_invites.lock().insert(invite, record.clone());
        }
        Ok(record)
    }

    /// To be called when the arriving rows have changed.
    pub(crate) fn forget_invites(&mut self) {
        self.crowded_invites = Arc::default();
    }

    /// Whether another key than `node` has claimed `invite`.
    pub(crate) fn is_disputed(&self, invite: InviteId, node: NodeId) -> Result<bool> {
        let document = self.document(invite_row(invite))?;
        Ok(Kind::Claim
            .read::<Claim>(&document)
            .any(|(claim, _)| claim.node != node))
    }

    pub(crate) fn history(&self, node: NodeId) -> Result<History> {
        Ok(History::read(&self.document(node_row(node))?))
    }

    pub(crate) fn histories(&self) -> impl Iterator<Item = Result<History>> {
        self.snapshot
            .rows(layout::NODES)
            .documents()
            .map(|row| Ok(History::read(&row?.1)))
    }

    /// Why `node` may not use `invite`, if it may not. Where two nodes used one invite unknown to each other, the first
    /// keeps it.
    pub(crate) fn objection(&self, invite: InviteId, node: NodeId) -> Result<Option<Refusal>> {
        let record = self.invite(invite)?;
        if record.document.cell(layout::REVOKED).is_some() {
            return Ok(Some(Refusal::Revoked));
        }
        let is_anothers = record.holder.is_some_and(|first| first != node);
        Ok(is_anothers.then_some(Refusal::InviteUsed))
    }

    /// The same for a certificate of the node of `history`, which may also be [barred](Self::is_barred) from its invite.
    pub(crate) fn objection_to(
        &self,
        history: &History,
        certificate: &Certificate,
    ) -> Result<Option<Refusal>> {
        let Claim { invite, node, .. } = certificate.claim;
        match self.objection(invite, node)? {
            None if self.is_barred(history, invite)? => Ok(Some(Refusal::Revoked)),
            objection => Ok(objection),
        }
    }

    /// The node that holds `invite`, unless depots have vouched for every key that has used it, and
    /// for that one first. Any node can put any time on a claim, and one that no depot has vouched for
    /// can change its name, so otherwise it may be a second key of the same thief.
    pub(crate) fn usurper(&self, invite: InviteId) -> Result<Option<NodeId>> {
        let Some(holder) = self.invite(invite)?.holder else {
            return Ok(None);
        };
        let vouched = Kind::Vouched.column(&invite);
        let Some(holder_vouched_at) = self.history(holder)?.micros_of(vouched) else {
            return Ok(Some(holder));
        };
        for history in self.histories() {
            let history = history?;
            let mut claims = history.certificates.iter().map(|it| &it.claim);
            let is_rival = claims.any(|claim| claim.invite == invite && claim.node != holder);
            if is_rival
                && history
                    .micros_of(vouched)
                    .is_none_or(|at| at <= holder_vouched_at)
            {
                return Ok(Some(holder));
            }
        }
        Ok(None)
    }

    /// The certificate that counts: the newest in good standing, or else the newest.
    pub(crate) fn current<'a>(
        &self,
        history: &'a History,
    ) -> Result<Option<(&'a Certificate, Option<Refusal>)>> {
        let mut judged = Vec::new();
        for certificate in &history.certificates {
            judged.push((certificate, self.objection_to(history, certificate)?));
        }
        Ok(judged.into_iter().max_by_key(|(certificate, objection)| {
            (
                objection.is_none(),
                certificate.offer().issued_at,
                certificate.claim.invite,
            )
        }))
    }

    pub(crate) fn resolve(&self, history: History) -> Result<Option<Member>> {
        let Some((certificate, shut_out)) = self.current(&history)? else {
            return Ok(None);
        };
        let offer = certificate.offer();
        let scopes = history
            .latest_change(certificate.claim.invite)
            .map_or(&offer.scopes, |change| &change.scopes);
        let invite = certificate.claim.invite;
        let record = self.invite(invite)?;
        let rights = offer.rights.with(scopes);
        let namesakes = history.namesakes.iter().take(most_namesakes(rights));
        let depot = rights.members.then(|| Depot {
            node: certificate.claim.node,
            name: certificate.claim.name.clone(),
            own: scopes.clone(),
            state: history.depot_state.clone(),
            mark: history.mark,
        });
        let scopes = depot.as_ref().map_or_else(|| scopes.clone(), Depot::scopes);
        let has_placed = depot.is_some() && shut_out.is_none() && !history.ever_placed.is_empty();
        let (regions, ever_held) = (scopes.holdings(), history.ever_held());
        let lasting = match has_placed {
            true => regions.union(&Scopes::only(&history.ever_placed).holdings()),
            false => regions.clone(),
        };
        let calendar = self.calendar()?;
        let joined_at = history.joined_at(invite);
        let joined_at = joined_at.unwrap_or(offer.issued_at.saturating_mul(1_000_000));
        let tablet = depot.is_none().then(|| Tablet {
            node: certificate.claim.node,
            // A newcomer's level is not known yet, and 0.6.0 has no periods.
            joined: (history.level != Level::SECOND)
                .then(|| Week::of((joined_at / 1_000_000) as i64)),
        });
        let holdings = self.holdings(calendar.as_ref(), &regions, tablet)?;
        let lasting = with_all_periods(calendar.as_ref(), lasting)?;
        Ok(Some(Member {
            node: certificate.claim.node,
            name: certificate.claim.name.clone(),
            slot: usable_slot(offer.slot, &record.document),
            seat: certificate.seat(),
            inviter: offer.issuer,
            joined_at,
            placeable: has_placed.then(|| lasting.clone()),
            holdings: holdings.due,
            readable: holdings.readable,
            heard: holdings.heard,
            lasting,
            scopes,
            depot: depot.map(Arc::new),
            stated_policy: history.stated_policy,
            level: history.level,
            ever_held: with_all_periods(calendar.as_ref(), ever_held)?,
            rescoping: history.latest_change(invite).map(|it| it.number),
            retaken_at: history.micros_of(layout::RETAKEN),
            lapses_at: self.lapses_at(&history, certificate, shut_out.is_some())?,
            rights,
            shut_out,
            namesakes: namesakes.copied().collect(),
        }))
    }
}

/// The node that keeps an invite, given the invite's row.
///
/// Whoever has the invite can certify another key and put any time on its claim. So once the scopes
/// of its holder have been changed, it stays with that key, or the next would start afresh on its terms.
pub(crate) fn first_claimant(document: &Document) -> Option<NodeId> {
    let holders = Kind::Holder.read::<NodeId>(document);
    if let Some((holder, _)) = holders.min_by_key(|(_, cell)| cell.version) {
        return Some(holder);
    }
    let claims = Kind::Claim.read::<Claim>(document);
    let first = claims.min_by_key(|(_, cell)| cell.version);
    first.map(|(claim, _)| claim.node)
}

/// Takes `dependency` down to the start of each range that it lies in. A range has the positions after its first number, up to its second.
pub fn lower(dependency: &Dependency, mut ranges: Vec<(Seq, Seq)>) -> Dependency {
    // What survived one loss may go in the next, so the highest comes first.
    ranges.sort_unstable();
    let mut position = dependency.position;
    for (surviving, last) in ranges.into_iter().rev() {
        if position <= last {
            position = position.min(surviving);
        }
    }
    Dependency::at(dependency.lane(), position)
}

fn releases_in(document: &Document) -> impl Iterator<Item = Release> {
    let releases = Kind::Release.read(document);
    releases.map(|((need, peer, surviving), cell)| Release {
        need,
        surviving,
        peer,
        released_at: cell.version.time.micros,
    })
}

/// Those of 0.4.0 and earlier, each with its signer.
fn unbounded_releases_in(document: &Document) -> impl Iterator<Item = (Release, Option<NodeId>)> {
    Kind::Release.read(document).map(|((need, peer), cell)| {
        let release = Release {
            need,
            surviving: 0,
            peer,
            released_at: cell.version.time.micros,
        };
        (release, cell.seal.as_ref().map(|seal| seal.signer))
    })
}

/// Everything that has been stated about one node.
pub(crate) struct History {
    /// One for each invite that the node used.
    pub certificates: Vec<Certificate>,
    pub changes: Vec<Rescoping>,
    /// The column of each.
    change_columns: Vec<ColumnId>,
    /// The scopes of all its changes, of which later ones may have taken the place.
    pub ever_given: BTreeSet<String>,
    handed_over: Option<Relinquishment>,
    namesakes: Vec<NodeId>,
    pub ever_placed: BTreeSet<String>,
    pub depot_state: DepotState,
    stated_policy: Option<StatedPolicy>,
    mark: Option<u32>,
    level: Level,
    /// See [`layout::BARRED`].
    pub bar: Option<u64>,
    /// When each statement was made, in microseconds since 1970.
    times: Vec<(ColumnId, u64)>,
}

impl History {
    /// A vouched certificate hides a witnessed one, which the node itself could have replaced to change its name.
    pub fn read(document: &Document) -> Self {
        let (changes, change_columns) = Kind::Rescoping
            .read::<Rescoping>(document)
            .map(|(change, cell)| (change, cell.column))
            .collect();
        let namesakes = Kind::Namesake
            .read(document)
            .map(|(node, _)| node)
            .collect();
        let cells = document.cells().iter();
        let certificates = cells
            .filter(|cell| Kind::Vouched.has(cell.column) || Kind::Witnessed.has(cell.column))
            .filter_map(|cell| Some((Certificate::decode(&cell.value)?, cell)));
        let names = |kind: Kind| {
            let lists = kind.read::<BTreeSet<String>>(document);
            lists.flat_map(|(names, _)| names).collect()
        };
        let times = document
            .cells()
            .iter()
            .map(|cell| (cell.column, cell.version.time.micros))
            .collect();
        certificates.fold(
            Self {
                certificates: Vec::new(),
                changes,
                change_columns,
                namesakes,
                ever_given: names(Kind::Given),
                handed_over: document.value(layout::HANDED_OVER).and_then(decode),
                ever_placed: names(Kind::Placed),
                depot_state: document
                    .value(layout::DEPOT_STATE)
                    .and_then(decode)
                    .unwrap_or_default(),
                stated_policy: document.value(layout::COPY_POLICY).and_then(decode),
                mark: document.value(layout::ABSENT).and_then(decode),
                level: (document.value(layout::LEVEL).and_then(decode)).unwrap_or(Level::FIRST),
                bar: document.value(layout::BARRED).and_then(decode),
                times,
            },
            |history, (next, _)| history.with(next),
        )
    }

    /// In seconds since 1970.
    pub fn stated_at(&self, column: ColumnId) -> Option<u64> {
        self.micros_of(column).map(|micros| micros / 1_000_000)
    }

    /// `None` for a node that has shown its certificate, and is not in the roster yet.
    pub fn joined_at(&self, invite: InviteId) -> Option<u64> {
        self.micros_of(Kind::Vouched.column(&invite))
            .or_else(|| self.micros_of(Kind::Witnessed.column(&invite)))
    }

    fn micros_of(&self, column: ColumnId) -> Option<u64> {
        self.times
            .iter()
            .find(|(stated, _)| *stated == column)
            .map(|(_, time)| *time)
    }

    pub fn states(&self, column: ColumnId) -> bool {
        self.stated_at(column).is_some()
    }

    pub fn has(&self, invite: InviteId) -> bool {
        self.certificates
            .iter()
            .any(|known| known.claim.invite == invite)
    }

    pub fn with(mut self, certificate: Certificate) -> Self {
        if !self.has(certificate.claim.invite) {
            self.certificates.push(certificate);
        }
        self
    }

    pub fn latest_change(&self, invite: InviteId) -> Option<&Rescoping> {
        self.changes
            .iter()
            .filter(|change| change.invite == invite)
            .max_by_key(|change| (change.number, change.signer))
    }

    /// The terms that the node has been on and that stay on record, so that a verdict may rest on them.
    pub fn standings(&self) -> Vec<Standing> {
        let first = self.certificates.iter().map(|it| (it.claim.invite, None));
        let lasting = self
            .changes
            .iter()
            .filter(|it| self.states(Kind::Rescoping.column(it)));
        let later = lasting.map(|it| (it.invite, Some((it.number, it.signer))));
        first.chain(later).collect()
    }

    /// Under its present terms.
    pub fn has_relinquished(&self, invite: InviteId) -> bool {
        self.handed_over == Some(self.relinquishment(invite))
            || self.states(Kind::Relinquished.column(&self.standing(invite)))
    }

    /// In seconds since 1970.
    pub fn changed_at(&self, change: &Rescoping) -> Option<u64> {
        let position = self.changes.iter().position(|it| it == change)?;
        self.stated_at(self.change_columns[position])
    }

    pub fn is_disowned(&self, invite: InviteId) -> bool {
        self.states(Kind::Disowned.column(&invite))
    }

    pub fn has_disowned(&self) -> bool {
        self.times
            .iter()
            .any(|(column, _)| Kind::Disowned.has(*column))
    }

    pub fn was_disowned_in(&self, scope: ScopeId) -> bool {
        self.certificates.iter().any(|certificate| {
            self.is_disowned(certificate.claim.invite)
                && certificate.offer().scopes.holdings().has_region_of(scope)
        })
    }

    /// Only regions, and none by a disowned certificate.
    pub fn ever_held(&self) -> ScopeSet {
        let granted = self
            .certificates
            .iter()
            .filter(|certificate| !self.is_disowned(certificate.claim.invite))
            .map(|certificate| &certificate.offer().scopes);
        let all = granted.chain(self.changes.iter().map(|change| &change.scopes));
        all.fold(
            Scopes::only(self.ever_placed.union(&self.ever_given)).holdings(),
            |held, scopes| held.union(&scopes.holdings()),
        )
    }

    pub fn has_had_right_to_invite(&self) -> bool {
        let mut offers = self.certificates.iter().map(Certificate::offer);
        offers.any(|offer| offer.rights.with(&offer.scopes).members)
            || self
                .changes
                .iter()
                .any(|change| change.scopes == Scopes::Everything)
    }

    /// Each statement that gave the node rights, whether or not it still has them.
    pub fn warrants(self) -> impl Iterator<Item = Warrant> {
        let invited = self
            .certificates
            .into_iter()
            .map(|certificate| Warrant::Invited(certificate.into()));
        let promoted = self
            .changes
            .into_iter()
            .map(|change| Warrant::Promoted(change.into()));
        invited
            .chain(promoted)
            .filter(|warrant| warrant.rights() != Rights::NONE)
    }
}
