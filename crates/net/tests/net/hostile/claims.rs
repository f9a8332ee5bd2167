//! The thief claims rows of another scope by their ids, which it is simply told in advance.

use siding_members::Scopes;
use siding_store::{CellValue, Options, Unindexed, WriteSet};

use super::*;

const SECRET: &str = "a secret of scope 4";

impl Scene {
    /// The id of a row that the depot is about to insert in scope 4.
    fn foretell(&self) -> RowKey {
        let table = TableId::FIRST_USER;
        RowKey::new(table, self.depot.store.new_row_id(table, scope("4")))
    }

    /// Has the stolen store say, with a time from the future, that the row is in scope 3.
    pub(super) fn claim(&self, key: RowKey) {
        let version = Version {
            time: HybridTimestamp::at(siding_store::system_clock() + 3_600_000_000),
            author: self.stolen.writers()[0],
        };
        let cell = |column, value: CellValue| Cell {
            scope: scope("3"),
            column,
            version,
            place: Dot::MIN,
            erased: false,
            value,
            seal: None,
            edit: None,
        };
        let here = Location::of(scope("3")).encode();
        let claim = Document::from_cells(vec![
            cell(ColumnId::LOCATION, here.clone()),
            cell(ColumnId::RELOCATION, here),
            cell(ColumnId(TEXT.0 + 1), b"graffiti"[..].into()),
        ]);
        commit(&self.stolen, |draft| draft.adopt(key, claim).unwrap());
    }

    /// A link that takes the row from `from` to scope 3, signed with the stolen key by a store that
    /// takes itself to have `claimed`.
    fn sign_move(&self, key: RowKey, from: &str, claimed: ScopeSet) -> Cell {
        let folder = tempfile::tempdir().unwrap();
        let options = Options {
            key: Some(self.stolen.key().secret()),
            ..Options::default()
        };
        let store = Store::open(folder.path(), options, Arc::new(Unindexed)).unwrap();
        store.enrol(self.stolen.fleet(), claimed).unwrap();
        insert(&store, key, Location::of(scope(from)));
        relocate(&store, key, "3");
        link_to_scope_3(&store, key)
    }

    /// Claims the row with `link` as its proof, and returns the depot's reason for refusing.
    fn claim_with(&self, key: RowKey, link: Cell) -> String {
        commit(&self.stolen, |draft| {
            draft.adopt(key, Document::from_cells(vec![link])).unwrap();
        });
        self.claim(key);
        let reason = self.sync_own_scope().unwrap_err();
        self.depot.reports_error(&reason);
        self.assert_unharmed();
        assert!(!self.honest.has(2));
        reason
    }

    /// Neither the thief nor its mate has the secret, and `holder` has it just as it was written.
    #[track_caller]
    fn assert_kept(&self, key: RowKey, holder: &Store) {
        self.sync_own_scope().unwrap();
        self.honest.sync();
        for store in [&*self.stolen, &*self.honest.store] {
            let row = store.snapshot().document(key).unwrap();
            assert_eq!(row.value(TEXT), None, "the row has leaked");
        }
        let row = holder.snapshot().document(key).unwrap();
        assert!(row.is_visible());
        assert_eq!(row.scope(), Some(scope("4")));
        let values = Vec::from_iter(row.columns().map(|cell| &cell.value[..]));
        assert_eq!(values, [SECRET.as_bytes()]);
    }
}

fn commit(store: &Store, write: impl FnOnce(&mut WriteSet)) {
    let mut draft = store.draft(&store.snapshot());
    write(&mut draft);
    store.commit(draft).unwrap();
}

fn insert(store: &Store, key: RowKey, location: Location) {
    commit(store, |draft| {
        draft.insert(key, location, [(TEXT, SECRET)]).unwrap();
    });
}

fn relocate(store: &Store, key: RowKey, to: &str) {
    let seen = store.snapshot().document(key).unwrap();
    commit(store, |draft| {
        let location = Location::of(scope(to));
        draft.update::<&[u8]>(key, &seen, location, []).unwrap();
    });
}

fn link_to_scope_3(store: &Store, key: RowKey) -> Cell {
    let cells = store.snapshot().document(key).unwrap().into_cells();
    let is_wanted =
        |cell: &Cell| (cell.scope, cell.column) == (scope("3"), ColumnId::link(scope("3")));
    cells.into_iter().find(is_wanted).unwrap()
}

#[test]
fn it_cannot_claim_a_row_or_its_children_before_they_exist() {
    let scene = Scene::new();
    let (parent, child) = (scene.foretell(), scene.foretell());
    scene.claim(parent);
    scene.sync_own_scope().unwrap();

    let mut location = Location::of(scope("4"));
    insert(&scene.depot.store, parent, location);
    location.parent = Some(parent);
    insert(&scene.depot.store, child, location);
    scene.assert_kept(parent, &scene.depot.store);
    scene.assert_kept(child, &scene.depot.store);
    scene.assert_unharmed();
}

/// The regional depot lacks the scope of the insert, so only the move itself can tell it where the
/// row belongs.
#[test]
fn it_cannot_claim_a_row_that_a_regional_depot_has_yet_to_be_handed() {
    let scene = Scene::new();
    let regional = scene.depot.tablet("regional", &["3", "4"]).ready();
    let (depot, table) = (&scene.depot.store, TableId::FIRST_USER);
    let key = RowKey::new(table, depot.new_row_id(table, scope("5")));
    scene.claim(key);
    scene.sync_own_scope().unwrap();
    regional.sync();

    insert(depot, key, Location::of(scope("5")));
    relocate(depot, key, "4");
    regional.sync();
    scene.assert_kept(key, &regional.store);
    scene.assert_kept(key, depot);
}

#[test]
fn it_cannot_sign_a_move_out_of_a_scope_that_it_lacks() {
    for claimed in [ScopeSet::Everything, ScopeSet::only(["3", "4"].map(scope))] {
        let (scene, secret) = (Scene::new(), row(2, "4"));
        let reason = scene.claim_with(secret, scene.sign_move(secret, "4", claimed));
        assert!(reason.contains("outside its scopes"), "{reason}");
    }
}

#[test]
fn it_cannot_borrow_the_proof_of_another_rows_move() {
    let scene = Scene::new();
    scene.depot.put(3, "5", "handed over");
    relocate(&scene.depot.store, row(3, "5"), "3");
    scene.sync_own_scope().unwrap();
    let reason = scene.claim_with(row(2, "4"), link_to_scope_3(&scene.stolen, row(3, "5")));
    assert!(reason.contains("no good signature"), "{reason}");
}

/// Its honest moves stay good, for the depot and for a new tablet that hears of them from a mate.
#[test]
fn it_cannot_sign_a_move_out_of_a_scope_that_has_lapsed() {
    let depot = Node::founder();
    depot.put(2, "4", "secret");
    depot.put(3, "4", "handed over");
    let former = depot.tablet("stolen", &["3", "4"]).ready();
    relocate(&former.store, row(3, "4"), "3");
    former.sync();
    let membership = depot.network.membership();
    membership
        .set_scopes("stolen", &Scopes::only(["3"]))
        .unwrap();
    eventually("it has given the scope up", || !former.has(2));
    let folder = former.stop();
    membership.distrust("stolen").unwrap();
    let mate = depot.tablet("mate", &["3"]).listening().ready();
    let honest = depot
        .tablet("honest", &["3"])
        .peers(&[mate.address()])
        .ready();
    assert!(honest.has(3));

    let scene = Scene {
        stolen: open_store(folder.folder.path()),
        honest: honest.stop().peers(&[depot.address()]).ready(),
        depot,
        folder,
    };
    scene.sync_own_scope().unwrap();
    let (secret, once_held) = (row(2, "4"), ScopeSet::only(["3", "4"].map(scope)));
    let reason = scene.claim_with(secret, scene.sign_move(secret, "4", once_held));
    assert!(reason.contains("lapsed"), "{reason}");
}
