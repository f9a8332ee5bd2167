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

#[derive(Serialize, Deserialize)]
struct Statement {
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
}

/// A cell of `FACTS`.
#[derive(Default)]
struct Record {
    statements: Vec<Statement>,
    appendix: Option<Appendix>,
}

impl Record {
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
            statements: Vec::new(),
        });
        let statements = match fact.topic.is_known_to_all() {
            true => &mut record.statements,
            false => &mut appendix.statements,
        };
        statements.push(Statement {
            replaces: stated.map_or(Vec::new(), |it| it.cells.clone()),
            topic: fact.topic,
            value: fact.value,
        });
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

/// What the cells of one subject come to, and the latest of them.
fn resolve<'a>(
    cells: impl Iterator<Item = (ColumnId, &'a [u8])>,
) -> (BTreeMap<Topic, Stated>, Vec<ColumnId>) {
    let records = Vec::from_iter(cells.map(|(cell, bytes)| (cell, Record::decode(bytes))));
    let (mut statements, mut revocations, mut seen) =
        (Vec::new(), Revocations::default(), Vec::new());
    for (number, (cell, record)) in records.iter().enumerate() {
        seen.push((*cell, record.appendix.as_ref().map(|it| &it.seen[..])));
        let appended = record.appendix.iter().flat_map(|it| &it.statements);
        for statement in record.statements.iter().chain(appended) {
            if !revocations.add(number, &statement.topic, &statement.value) {
                statements.push((*cell, statement));
            }
        }
    }
    let mut replaced = BTreeSet::new();
    for (_, statement) in &statements {
        replaced.extend(statement.replaces.iter().map(|it| (&statement.topic, *it)));
    }
    let mut topics = BTreeMap::<Topic, Stated>::new();
    for (cell, Statement { topic, value, .. }) in &statements {
        if !replaced.contains(&(topic, *cell)) {
            let stated = topics.entry(topic.clone()).or_insert_with(|| Stated {
                value: value.clone(),
                cells: Vec::new(),
            });
            stated.value = value.clone().safer(stated.value.clone());
            stated.cells.push(*cell);
        }
    }
    let lineage = Lineage::new(&seen);
    for (topic, stated) in &mut topics {
        revocations.limit(topic, stated, &lineage);
    }
    (topics, lineage.latest())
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
                    let (subject, (topics, latest)) = (subject_of(key.row), resolve(cells));
                    next.change(subject, |it| *it = Arc::new(topics));
                    next.latest.insert(subject, latest);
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
    use crate::schema::rights::Attribute;

    type Cells = BTreeMap<ColumnId, Vec<u8>>;

    const TOPIC: Topic = Topic::Attribute(Attribute::Login);

    fn stated(cells: &Cells) -> Option<Stated> {
        resolve(cells.iter().map(|(cell, bytes)| (*cell, &bytes[..])))
            .0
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
}
