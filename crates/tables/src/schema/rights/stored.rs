//! The fleet's rights as rows.
//!
//! ```text
//! table       row                    column         value
//! FACTS       a role or an object    a random one   what one commit has stated about it: `Statement`s, and an `Appendix`
//! VERIFIERS   a role                 VALUE          what tablets check its password by, or nothing
//! KEYS        a key and a depot      VALUE          the key's id, the depot, and the key as only that depot can read it
//! ```
//!
//! A cell of `FACTS` is never written again, so no merge loses a statement and no clock decides between two. Each names the
//! cells whose statements on its topic it replaces. Those that none replaces count together.
//!
//! 0.7.0 reads no appendix, and so misses what a revocation has taken from a concurrent grant. A full depot tells it by an *echo*:
//! a statement of the outcome, which later releases do not count. So it can beat no grant there, and where it has beaten one for
//! 0.7.0, another echo follows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use siding_members::{Feature, ROLES_FEATURE};
use siding_store::{
    ColumnId, Document, Location, NodeId, RowId, RowKey, Snapshot, TableId, WriteSet,
};

use super::revocations::{Lineage, Revocations};
use super::{Fact, Rights, RoleId, Stated, Subject, Topic, Value, new_version};
use crate::schema::catalog::identity::stable_hash;
use crate::schema::catalog::stored::to_bytes;

const FACTS: TableId = TableId(3);
const VERIFIERS: TableId = TableId(4);
const KEYS: TableId = TableId(5);

const VALUE: ColumnId = ColumnId::FIRST_USER;
const STATEMENT_CELLS: Range<u32> = ColumnId::FIRST_USER.0..1 << 28;

/// Names a key with which depots seal passwords' verifiers.
pub type KeyId = u128;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Statement {
    topic: Topic,
    value: Value,
    replaces: Vec<ColumnId>,
}

/// The end of a cell, which 0.7.0 neither writes nor reads.
#[derive(Default, Serialize, Deserialize)]
struct Appendix {
    /// The subject's [latest cells](Rights::latest_cells) at the commit.
    seen: Vec<ColumnId>,
    /// Those that are not [known to all](Topic::is_known_to_all).
    statements: Vec<Statement>,
    /// Whether the cell's statements are echoes.
    is_echo: bool,
}

/// A cell of `FACTS`.
#[derive(Default)]
struct Record {
    statements: Vec<Statement>,
    appendix: Option<Appendix>,
}

impl Record {
    fn of_echoes(statements: Vec<Statement>, seen: Vec<ColumnId>) -> Self {
        let appendix = Appendix {
            seen,
            statements: Vec::new(),
            is_echo: true,
        };
        Self {
            statements,
            appendix: Some(appendix),
        }
    }

    fn encode(&self) -> Vec<u8> {
        let mut bytes = to_bytes(&self.statements);
        bytes.extend(self.appendix.iter().flat_map(to_bytes));
        bytes
    }

    fn decode(bytes: &[u8]) -> Self {
        let (statements, rest) = postcard::take_from_bytes(bytes).unwrap_or_default();
        let appendix = postcard::from_bytes(rest).ok();
        Self {
            statements,
            appendix,
        }
    }
}

/// What one commit writes.
#[derive(Default)]
pub struct RightsChange {
    records: BTreeMap<Subject, Record>,
    /// For each role that may log in on tablets, what they check its password by. Nothing takes that back.
    pub verifiers: Vec<(RoleId, Vec<u8>)>,
    /// Keys, each wrapped for one depot.
    pub keys: Vec<(KeyId, NodeId, Vec<u8>)>,
}

fn row_of(subject: Subject) -> RowId {
    match subject {
        Subject::Role(role) => RowId(1 << 32 | u128::from(role)),
        Subject::Object(object) => RowId(object.into()),
    }
}

fn subject_of(row: RowId) -> Subject {
    match row.0 >> 32 {
        0 => Subject::Object(row.0 as u32),
        _ => Subject::Role(row.0 as u32),
    }
}

/// `None` unless the row has facts.
pub(crate) fn subject_in(key: RowKey) -> Option<Subject> {
    (key.table == FACTS).then(|| subject_of(key.row))
}

impl RightsChange {
    /// States a fact, in the place of whatever `seen` has on its topic. No topic may be stated twice.
    pub fn state(&mut self, fact: Fact, seen: &Rights) {
        let topics = seen.subjects.get(&fact.subject);
        let stated = topics.and_then(|it| it.get(&fact.topic));
        let record = self.records.entry(fact.subject).or_default();
        let appendix = record.appendix.get_or_insert_with(|| Appendix {
            seen: seen.latest_cells(fact.subject),
            ..Appendix::default()
        });
        let statements = match fact.topic.is_known_to_all() {
            true => &mut record.statements,
            false => &mut appendix.statements,
        };
        statements.push(Statement {
            replaces: stated.map_or(Vec::new(), |it| [&it.cells[..], &it.echoes].concat()),
            topic: fact.topic,
            value: fact.value,
        });
    }

    /// The echoes that would make 0.7.0 agree with `rights`.
    pub fn echoes(rights: &Rights) -> Self {
        let mut change = Self::default();
        for (subject, statements) in &rights.due_echoes {
            let record = Record::of_echoes(statements.clone(), rights.latest_cells(*subject));
            change.records.insert(*subject, record);
        }
        change
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.verifiers.is_empty() && self.keys.is_empty()
    }

    pub(crate) fn write(&self, now: &Snapshot, draft: &mut WriteSet) -> siding_store::Result<()> {
        let mut put = |table, row, column: Option<ColumnId>, value: &[u8]| {
            let key = RowKey::new(table, row);
            let seen = now.document(key)?;
            let random = std::iter::repeat_with(|| ColumnId(rand::random_range(STATEMENT_CELLS)));
            let mut unused = random.filter(|it| seen.cell(*it).is_none());
            let column = column.or_else(|| unused.next()).expect("it has no end");
            draft.update(key, &seen, Location::GLOBAL, [(column, value)])
        };
        for (subject, record) in &self.records {
            put(FACTS, row_of(*subject), None, &record.encode())?;
        }
        for (role, verifier) in &self.verifiers {
            put(VERIFIERS, RowId((*role).into()), Some(VALUE), verifier)?;
        }
        for wrapped in &self.keys {
            let row = RowId(stable_hash(&(wrapped.0, wrapped.1)));
            put(KEYS, row, Some(VALUE), &to_bytes(wrapped))?;
        }
        Ok(())
    }
}

/// The rows of the fleet's roles and of their secrets, encoded.
pub(crate) fn rows_of_roles(now: &Snapshot) -> siding_store::Result<Vec<(RowKey, Vec<u8>)>> {
    let mut rows = Vec::new();
    for row in [FACTS, VERIFIERS, KEYS]
        .into_iter()
        .flat_map(|it| now.rows(it).documents())
    {
        let (key, document) = row?;
        if key.table != FACTS || matches!(subject_of(key.row), Subject::Role(_)) {
            let mut bytes = Vec::new();
            document.encode(&mut bytes);
            rows.push((key, bytes));
        }
    }
    Ok(rows)
}

/// What the cells of one subject come to.
struct Outcome {
    topics: BTreeMap<Topic, Stated>,
    /// See [`Rights::latest_cells`].
    latest: Vec<ColumnId>,
    due_echoes: Vec<Statement>,
}

/// What is so by those of the `statements` that none of `replacers` replaces.
fn unreplaced<'a>(
    statements: impl Iterator<Item = &'a (ColumnId, &'a Statement)>,
    replacers: impl Iterator<Item = &'a (ColumnId, &'a Statement)>,
) -> BTreeMap<Topic, Stated> {
    let mut replaced = BTreeSet::new();
    for (_, statement) in replacers {
        replaced.extend(statement.replaces.iter().map(|it| (&statement.topic, *it)));
    }
    let mut topics = BTreeMap::<Topic, Stated>::new();
    for (cell, Statement { topic, value, .. }) in statements {
        if !replaced.contains(&(topic, *cell)) {
            let stated = topics.entry(topic.clone());
            let stated = stated.or_insert_with(|| Stated::new(value.clone()));
            stated.value = value.clone().safer(stated.value.clone());
            stated.cells.push(*cell);
        }
    }
    topics
}

fn resolve<'a>(cells: impl Iterator<Item = (ColumnId, &'a [u8])>) -> Outcome {
    let records = Vec::from_iter(cells.map(|(cell, bytes)| (cell, Record::decode(bytes))));
    let (mut statements, mut echoes) = (Vec::new(), Vec::new());
    let (mut revocations, mut seen) = (Revocations::default(), Vec::new());
    for (number, (cell, record)) in records.iter().enumerate() {
        seen.push((*cell, record.appendix.as_ref().map(|it| &it.seen[..])));
        let appended = record.appendix.iter().flat_map(|it| &it.statements);
        for statement in record.statements.iter().chain(appended) {
            if record.appendix.as_ref().is_some_and(|it| it.is_echo) {
                echoes.push((*cell, statement));
            } else if !revocations.add(number, &statement.topic, &statement.value) {
                statements.push((*cell, statement));
            }
        }
    }
    // Whoever replaces an echo replaces all that it stood for.
    let mut replacers = statements.clone();
    let mut left = BTreeMap::from_iter(echoes.iter().map(|it| ((&it.1.topic, it.0), *it)));
    let mut next = 0;
    while let Some(&(_, statement)) = replacers.get(next) {
        let named = statement.replaces.iter();
        replacers.extend(named.filter_map(|cell| left.remove(&(&statement.topic, *cell))));
        next += 1;
    }
    let mut topics = unreplaced(statements.iter(), replacers.iter());
    let lineage = Lineage::new(&seen);
    let mut is_limited = false;
    for (topic, stated) in &mut topics {
        is_limited |= revocations.limit(topic, stated, &lineage);
    }

    let mut due_echoes = Vec::new();
    if is_limited || !echoes.is_empty() {
        let all = statements.iter().chain(&echoes);
        for (topic, earlier) in unreplaced(all.clone(), all) {
            let Some(stated) = topics.get_mut(&topic) else {
                continue;
            };
            stated.echoes.clone_from(&earlier.cells);
            stated.echoes.retain(|it| !stated.cells.contains(it));
            if stated.value.hold() != earlier.value.hold() {
                due_echoes.push(Statement {
                    topic,
                    value: stated.value.clone(),
                    replaces: earlier.cells,
                });
            }
        }
    }
    Outcome {
        topics,
        latest: lineage.latest(),
        due_echoes,
    }
}

impl Rights {
    /// These rights once some rows of the schema's tables have changed. `None` if none of them matters.
    pub(crate) fn with(&self, changed: &[(RowKey, Document)]) -> Option<Self> {
        let mut next = self.clone();
        for (key, document) in changed {
            let value = document.value(VALUE).unwrap_or_default();
            match key.table {
                FACTS => {
                    let cells = document.columns().map(|it| (it.column, &it.value[..]));
                    let (subject, outcome) = (subject_of(key.row), resolve(cells));
                    next.change(subject, |it| *it = Arc::new(outcome.topics));
                    next.latest.insert(subject, outcome.latest);
                    match outcome.due_echoes.is_empty() {
                        true => next.due_echoes.remove(&subject),
                        false => next.due_echoes.insert(subject, outcome.due_echoes),
                    };
                }
                VERIFIERS if value.is_empty() => _ = next.verifiers.remove(&(key.row.0 as RoleId)),
                VERIFIERS => _ = next.verifiers.insert(key.row.0 as RoleId, value.into()),
                KEYS if let Ok((id, depot, key)) = postcard::from_bytes::<(_, _, &[u8])>(value) => {
                    next.keys.insert((id, depot), key.into());
                }
                _ if Feature::stated_in(*key, document.cells())
                    .is_some_and(|it| it.name == ROLES_FEATURE) =>
                {
                    next.is_enabled = true
                }
                _ => continue,
            }
            next.version = new_version();
        }
        (next.version != self.version).then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::schema::rights::{Attribute, Hold, OWNER, Place, Privilege};

    type Cells = BTreeMap<ColumnId, Vec<u8>>;

    const TOPIC: Topic = Topic::Attribute(Attribute::Login);

    fn stated(cells: &Cells) -> Option<Stated> {
        resolve(cells.iter().map(|(cell, bytes)| (*cell, &bytes[..])))
            .topics
            .remove(&TOPIC)
    }

    /// The model: a login is allowed if every statement that forbade it was known to the maker of a later one.
    #[test]
    fn a_refusal_stands_until_someone_who_knows_of_it_lifts_it() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut depots = vec![Cells::new(); 3];
            let (mut refusals, mut known_later) = (BTreeSet::new(), BTreeMap::new());
            for step in 0..40 {
                let [own, other] = [0; 2].map(|_| random.random_range(0..depots.len()));
                if random.random_bool(0.5) {
                    let theirs = depots[other].clone();
                    depots[own].extend(theirs);
                } else {
                    let (cell, is_allowed) = (ColumnId(step), random.random_bool(0.6));
                    let statement = Statement {
                        topic: TOPIC,
                        value: Value::Allowed(is_allowed),
                        replaces: stated(&depots[own]).map_or(Vec::new(), |it| it.cells),
                    };
                    refusals.extend((!is_allowed).then_some(cell));
                    known_later.insert(cell, BTreeSet::from_iter(depots[own].keys().copied()));
                    depots[own].insert(cell, to_bytes(&vec![statement]));
                }
                let cells = &depots[own];
                let is_lifted = |it: &ColumnId| cells.keys().any(|by| known_later[by].contains(it));
                let is_allowed = cells
                    .keys()
                    .all(|it| !refusals.contains(it) || is_lifted(it));
                let expected = (!cells.is_empty()).then_some(Value::Allowed(is_allowed));
                assert_eq!(stated(cells).map(|it| it.value), expected, "seed {seed}");
            }
        }
    }

    /// A depot's cells, with and without their echoes.
    #[derive(Clone, Default)]
    struct Twins([Cells; 2]);

    fn outcome(cells: &Cells) -> Outcome {
        resolve(cells.iter().map(|(cell, bytes)| (*cell, &bytes[..])))
    }

    fn grant_on(place: Place) -> Topic {
        Topic::Grant {
            place,
            grantee: 1 << 24,
            grantor: OWNER,
            privilege: Privilege::Select,
        }
    }

    fn hold_in(cells: &Cells) -> Option<Hold> {
        let topic = grant_on(Place::Column(1));
        outcome(cells).topics.get(&topic)?.value.hold()
    }

    /// The cell of a grant on the column, or else of a revocation on its table.
    fn statement_after(cells: &Cells, is_grant: bool) -> Vec<u8> {
        let (subject, known) = (Subject::Object(1), outcome(cells));
        let (mut seen, mut change) = (Rights::default(), RightsChange::default());
        seen.subjects.insert(subject, Arc::new(known.topics));
        seen.latest.insert(subject, known.latest.clone());
        let mut state = |topic, value| {
            let fact = Fact {
                subject,
                topic,
                value,
            };
            change.state(fact, &seen);
        };
        let held = |hold| Value::Held { hold, rank: 0 };
        if is_grant {
            state(grant_on(Place::Column(1)), held(Hold::Plainly));
        } else {
            if hold_in(cells) == Some(Hold::Plainly) {
                state(grant_on(Place::Column(1)), held(Hold::Not));
            }
            let revoked = Topic::Revoked {
                place: Place::Whole,
                grantee: 1 << 24,
                privilege: Privilege::Select,
                to: Hold::Not,
            };
            state(revoked, Value::Seen(known.latest));
        }
        change.records[&subject].encode()
    }

    #[test]
    fn echoes_change_nothing_for_this_release_and_make_the_previous_one_agree() {
        let mut echoes = 0;
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut depots = vec![Twins::default(); 3];
            for step in 0..40 {
                let [own, other] = [0; 2].map(|_| random.random_range(0..depots.len()));
                let (theirs, choice) = (depots[other].clone(), random.random_range(0..5));
                for (cells, theirs) in depots[own].0.iter_mut().zip(theirs.0) {
                    match choice {
                        0 | 1 => {
                            _ = cells.insert(ColumnId(step), statement_after(cells, choice == 0))
                        }
                        _ => cells.extend(theirs),
                    }
                }
                let Twins([echoed, plain]) = &mut depots[own];
                let known = outcome(echoed);
                let is_due = !known.due_echoes.is_empty();
                let may_lag = random.random_bool(0.3);
                if is_due && !may_lag {
                    let record = Record::of_echoes(known.due_echoes, known.latest);
                    echoed.insert(ColumnId(100 + step), record.encode());
                    echoes += 1;
                }
                assert_eq!(hold_in(echoed), hold_in(plain), "seed {seed}");
                let without_appendix =
                    |bytes: &Vec<u8>| to_bytes(&Record::decode(bytes).statements);
                let earlier =
                    Cells::from_iter(echoed.iter().map(|it| (*it.0, without_appendix(it.1))));
                assert!(
                    may_lag || hold_in(&earlier) == hold_in(plain),
                    "seed {seed}"
                );
            }
        }
        assert!(echoes > 100, "only {echoes} echoes");
    }
}
