//! The least membership that sync can run on. Rights are told to each node by the test, so that nodes can learn of a
//! change at different times. Releases are catalog rows, so that they replicate.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use siding_members::{Census, Feature, Level, Roster, lower};
use siding_store::{
    Cell, ColumnId, Dependency, Item, Location, NodeId, NodeRole, Origin, RowKey, ScopeId,
    ScopeSet, Seq, Store, TableId, WriterId,
};
use siding_sync::{Authority, Replica, Review, Rights};

pub const RELEASES: TableId = TableId(12);
/// What depots state of their copies, in the runs that have placement.
pub const PLACEMENT: TableId = TableId(8);

pub type Roll = BTreeMap<NodeId, Rights>;

/// All the scopes that each node has ever been given. The whole fleet shares one, since in a real
/// fleet the grant of a scope travels with whatever is written under it.
pub type Grants = Arc<Mutex<BTreeMap<NodeId, ScopeSet>>>;

/// The newest level of each node that has been upgraded. The whole fleet shares one.
pub type Levels = Arc<Mutex<BTreeMap<NodeId, Level>>>;

pub struct Membership {
    pub store: Weak<Store>,
    pub roll: Mutex<Roll>,
    pub granted: Grants,
    /// The nodes with scopes that count as depots. The whole fleet shares one.
    pub regional_depots: Arc<Mutex<BTreeSet<NodeId>>>,
    /// The only peer that this node was given to call, and the depot behind that.
    pub regional_depot: Mutex<Option<(NodeId, Weak<Store>)>>,
    /// What this node has heard of the depots, in the runs that have placement.
    pub census: Mutex<Option<Census>>,
    /// The periods that are not to be handed over yet.
    pub to_keep: Mutex<BTreeSet<ScopeId>>,
    pub levels: Levels,
}

impl Membership {
    /// Whether `depot` has all that this node has written in the scopes that it has lost. A real
    /// node goes by the depot's signed statement.
    fn has_delivered(&self, depot: &Store) -> bool {
        let store = self.store.upgrade().unwrap();
        let (ours, theirs) = (store.snapshot(), depot.snapshot());
        let mut lost = ours.scopes().unwrap();
        lost.retain(|scope| !self.roll.lock()[&store.node()].read.contains(*scope));
        lost.into_iter().all(|scope| {
            let heads = ours.heads(scope, WriterId::MIN..=WriterId::MAX);
            heads.map(Result::unwrap).all(|(writer, head)| {
                let there = theirs.head(scope, writer).unwrap();
                head.origin.node != store.node()
                    || there.is_some_and(|there| there.position >= head.position)
            })
        })
    }
}

struct View {
    roll: Roll,
    granted: Grants,
    regional_depots: BTreeSet<NodeId>,
    /// Each with the position up to which its lane survives.
    released: Vec<(Dependency, Seq)>,
    /// Whether the node takes a release with [`NO_BOUND`] to give up its lane from the start, as 0.6.0 does.
    is_of_first_level: bool,
}

/// Marks a release of 0.4.0, which does not say how far its lane survives.
const NO_BOUND: Seq = Seq::MAX;

impl Authority for Membership {
    fn rights(&self, node: &NodeId) -> Option<Rights> {
        self.roll.lock().get(node).cloned()
    }

    fn may_take_over(&self, peer: &NodeId) -> bool {
        let is_way_to_depot = |(hub, depot): &(NodeId, Weak<Store>)| {
            hub == peer && depot.upgrade().is_some_and(|it| self.has_delivered(&it))
        };
        self.role(peer).is_depot() || self.regional_depot.lock().iter().any(is_way_to_depot)
    }

    fn role(&self, node: &NodeId) -> NodeRole {
        let may_invite = self.regional_depots.lock().contains(node);
        let rights = self.rights(node);
        rights.map_or(NodeRole::Tablet, |it| NodeRole::new(&it.read, may_invite))
    }

    fn has_enough_copies(&self, scope: ScopeId, takers: &BTreeSet<NodeId>) -> bool {
        let census = self.census.lock();
        census
            .as_ref()
            .is_none_or(|it| it.has_enough_copies(scope, takers))
    }

    fn scopes_to_keep(&self) -> BTreeSet<ScopeId> {
        self.to_keep.lock().clone()
    }

    fn members(&self) -> Vec<(NodeId, ScopeSet)> {
        // The old key of a depot that was emptied is in no census.
        let (census, depots) = (self.census.lock(), self.regional_depots.lock());
        let is_replaced = |node| {
            depots.contains(node) && census.as_ref().is_some_and(|it| it.depot(*node).is_none())
        };
        let roll = self.roll.lock();
        roll.iter()
            .filter(|(node, _)| !is_replaced(*node))
            .map(|(node, rights)| (*node, rights.read.clone()))
            .collect()
    }

    fn features(&self) -> siding_store::Result<Arc<[Feature]>> {
        let snapshot = self.store.upgrade().unwrap().snapshot();
        if snapshot.row_count(Feature::TABLE) == 0 {
            return Ok(Arc::default());
        }
        Ok(Roster::new(&snapshot).features()?.into())
    }

    fn level(&self, node: &NodeId) -> Level {
        self.levels
            .lock()
            .get(node)
            .copied()
            .unwrap_or(Level::SECOND)
    }

    fn review(&self, arriving: &[&Item]) -> Arc<dyn Review> {
        let arriving = arriving.iter().filter(|it| it.key.table != Feature::TABLE);
        let stored = self
            .store
            .upgrade()
            .unwrap()
            .snapshot()
            .rows(RELEASES)
            .documents();
        let cells = stored
            .flat_map(|row| row.unwrap().1.into_cells())
            .chain(arriving.flat_map(|item| item.cells.clone()));
        let lists = cells.filter(|cell| cell.column == ColumnId::FIRST_USER);
        let released = lists
            .flat_map(|cell| postcard::from_bytes::<Vec<(Dependency, Seq)>>(&cell.value).unwrap())
            .collect();
        Arc::new(View {
            roll: self.roll.lock().clone(),
            granted: self.granted.clone(),
            regional_depots: self.regional_depots.lock().clone(),
            released,
            is_of_first_level: self.level(&self.store.upgrade().unwrap().node()) == Level::FIRST,
        })
    }
}

impl Review for View {
    fn check_item(&self, item: &Item) -> Result<(), String> {
        let is_depot = |node| {
            self.roll
                .get(node)
                .is_some_and(|rights| rights.write == ScopeSet::Everything)
                || self.regional_depots.contains(node)
        };
        let is_allowed = item
            .cells
            .iter()
            .all(|cell| is_depot(&cell.seal.as_ref().unwrap().signer));
        if is_allowed || (item.key.table == RELEASES && item.cells.iter().any(is_own_release)) {
            Ok(())
        } else {
            Err("only a depot may change the membership".into())
        }
    }

    fn check_writer(&self, node: NodeId, scope: ScopeId) -> Result<(), String> {
        if !self.roll.contains_key(&node) {
            return Err("the writer is a stranger".into());
        }
        match self.granted.lock().get(&node) {
            Some(scopes) if !scopes.contains(scope) => Err("the writer lacks the scope".into()),
            _ => Ok(()),
        }
    }

    fn lowered(&self, dependency: &Dependency) -> Dependency {
        let of_lane = self
            .released
            .iter()
            .filter(|(it, _)| it.lane() == dependency.lane());
        let ranges = of_lane.filter_map(|&(last, surviving)| match surviving {
            NO_BOUND => self.is_of_first_level.then_some((0, last.position)),
            _ => Some((surviving, last.position)),
        });
        lower(dependency, ranges.collect())
    }

    fn is_released_without_bound(&self, dependency: &Dependency) -> bool {
        let mut unbounded = self.released.iter().filter(|it| it.1 == NO_BOUND);
        unbounded
            .any(|(it, _)| it.lane() == dependency.lane() && dependency.position <= it.position)
    }
}

/// Whether the cell releases only places of its signer's own writers.
fn is_own_release(cell: &Cell) -> bool {
    let release = postcard::from_bytes::<(Vec<(Dependency, Seq)>, Vec<Origin>)>(&cell.value);
    release.is_ok_and(|(needs, mut origins)| {
        origins.retain(|origin| origin.node == cell.seal.as_ref().unwrap().signer);
        let is_own =
            |(need, _): &(Dependency, Seq)| origins.iter().any(|it| it.writer() == need.writer);
        !needs.is_empty() && needs.iter().all(is_own)
    })
}

pub fn release(store: &Store, needs: &[Dependency]) {
    let ranges = Vec::from_iter(needs.iter().map(|it| (*it, Seq::MIN)));
    insert_release(store, postcard::to_stdvec(&ranges).unwrap());
}

pub fn release_without_bound(store: &Store, needs: &[Dependency]) {
    let ranges = Vec::from_iter(needs.iter().map(|it| (*it, NO_BOUND)));
    insert_release(store, postcard::to_stdvec(&ranges).unwrap());
}

/// Gives up only what `replica` does not have of `needs`, as `siding.release` does.
pub fn release_lost(
    store: &Store,
    replica: &Replica,
    needs: &[Dependency],
) -> Vec<(Dependency, Seq)> {
    let range = |it: &Dependency| (*it, replica.surviving_position(it).unwrap());
    let ranges = Vec::from_iter(needs.iter().map(range));
    insert_release(store, postcard::to_stdvec(&ranges).unwrap());
    ranges
}

pub fn release_given_up_places(store: &Store) {
    let given_up = store.snapshot().given_up_places().unwrap();
    if !given_up.is_empty() {
        let ranges = given_up
            .into_iter()
            .map(|(last, origin, kept)| ((last, kept), origin));
        let release: (Vec<_>, Vec<_>) = ranges.unzip();
        insert_release(store, postcard::to_stdvec(&release).unwrap());
    }
}

fn insert_release(store: &Store, value: Vec<u8>) {
    let (mut draft, key) = (
        store.draft(&store.snapshot()),
        RowKey::new(RELEASES, store.new_row_id(RELEASES, ScopeId::GLOBAL)),
    );
    draft
        .insert(key, Location::GLOBAL, [(ColumnId::FIRST_USER, value)])
        .unwrap();
    store.commit(draft).unwrap();
}
