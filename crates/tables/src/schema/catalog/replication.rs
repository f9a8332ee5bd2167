//! Which nodes have and write a table's rows, beyond what its scope rule says.

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Catalog, Constraint, Definition, Oid, ScopeRule, Table, TableDefinition};
use crate::schema::scopes::lineage;

/// Part of a table's definition. Each field has its own cell, so in a fork no change of one undoes that of another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Replication {
    /// The mode that the table has been given. A private copy is on depots without one.
    pub mode: Option<Mode>,
    /// The scope rule that it has been given. This counts only while it is kept on depots: by its mode, or because the
    /// rule's key is missing.
    pub rule: Option<NamedScope>,
}

/// The second argument of `siding.set_replication`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mode {
    /// Tablets read and write.
    Both,
    /// Tablets only read.
    Down,
    /// Only full depots have the rows.
    Depots,
    /// Each node has rows of its own.
    Local,
}

impl Mode {
    pub fn named(name: &str) -> Option<Self> {
        [Self::Both, Self::Down, Self::Depots, Self::Local]
            .into_iter()
            .find(|mode| mode.name() == name)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Both => "both",
            Self::Down => "down",
            Self::Depots => "depots",
            Self::Local => "local",
        }
    }
}

/// What a scope call can say beyond a [`ScopeRule`]. It is stored behind that in the same cell, so no fork can part them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct ScopeOptions {
    /// Whether a row with NULL in a deciding column is on every node. Otherwise it is refused.
    pub nulls_everywhere: bool,
    pub keyless: Option<KeylessRule>,
    /// How often the rule has been stated again, to start a roll call for rows that were on every node.
    pub round: u32,
}

/// The default takes no bytes, so a rule without options is stored as earlier releases did it.
impl Serialize for ScopeOptions {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if *self == Self::default() {
            return out.serialize_unit();
        }
        Self::serialize(self, out)
    }
}

impl<'de> Deserialize<'de> for ScopeOptions {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        Ok(Self::deserialize(input).unwrap_or_default())
    }
}

/// A rule that follows parents with no foreign key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeylessRule {
    /// It has the parent's key, or a part of that.
    pub column: Oid,
    /// It says which of several `parents` a row follows.
    pub type_column: Option<Oid>,
    pub parents: Vec<NamedParent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedParent {
    /// What the type column has for this table, as text.
    pub type_value: String,
    /// The table's qualified name at the call, with a column in brackets unless that was its primary key. A key of several columns
    /// has the child's too, as in `public.defects (id, region) FROM (defect, region)`. It counts only while `key` leads nowhere.
    pub name: String,
    /// A foreign key with no name, which was dropped as it was made. A dump has the rule before there can be one.
    pub key: Option<Oid>,
}

/// A scope rule in a form that can be stated before its foreign key exists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedScope {
    pub column: Oid,
    /// The name of the foreign key that leads to the scope parent. With none, the column is the scope. It is
    /// empty for a [`KeylessRule`].
    pub key: Option<String>,
}

impl NamedScope {
    /// Stands for a rule whose column or parent has been dropped.
    pub(crate) const LOST: Self = Self {
        column: 0,
        key: None,
    };

    /// `None` while the key is missing.
    pub fn rule_in(&self, table: &Table) -> Option<ScopeRule> {
        let position = table.position_of(self.column)?;
        let Some(name) = &self.key else {
            return Some(ScopeRule::Column(position));
        };
        if let Some(rule) = &table.scope_options.keyless {
            let keys: Option<Vec<_>> = rule.parents.iter().map(|it| it.key).collect();
            return keys?.first().copied().map(ScopeRule::Parent);
        }
        let mut keys = table.foreign_keys();
        let (constraint, _) =
            keys.find(|(it, key)| it.name == *name && key.columns.contains(&position))?;
        Some(ScopeRule::Parent(constraint.oid))
    }
}

impl Table {
    /// The mode that is in force, unless that is only the default.
    pub fn mode(&self) -> Option<Mode> {
        let awaits_key = || {
            self.named_scope()
                .is_some_and(|it| it.rule_in(self).is_none())
        };
        if self.scope != ScopeRule::Depots || self.materialized.is_some() || awaits_key() {
            self.replication.mode
        } else {
            Some(Mode::Depots)
        }
    }

    /// Its scope rule, whether that is in force or waiting.
    pub fn named_scope(&self) -> Option<NamedScope> {
        if self.scope != ScopeRule::Depots {
            return self.name_scope(self.scope);
        }
        let waiting = self.replication.rule.clone();
        waiting.filter(|it| self.position_of(it.column).is_some())
    }

    /// The foreign key that is `wanted`, or else one that leads from the same columns to the same.
    fn standing_for(&self, wanted: &Constraint) -> Option<&Arc<Constraint>> {
        let wanted_key = wanted.foreign_key()?;
        let is_alike = |it: &&Arc<Constraint>| {
            it.foreign_key().is_some_and(|key| {
                (key.parent, &key.columns, &key.parent_columns)
                    == (
                        wanted_key.parent,
                        &wanted_key.columns,
                        &wanted_key.parent_columns,
                    )
            })
        };
        let alike = self.constraints.iter().filter(is_alike);
        alike.min_by_key(|it| it.oid != wanted.oid)
    }

    pub(crate) fn name_scope(&self, rule: ScopeRule) -> Option<NamedScope> {
        let (position, key) = match rule {
            ScopeRule::Global | ScopeRule::Depots | ScopeRule::Local => return None,
            ScopeRule::Column(position) => (position, None),
            ScopeRule::Parent(oid) => {
                if let Some(KeylessRule { column, .. }) = self.scope_options.keyless {
                    let key = Some(String::new());
                    return Some(NamedScope { column, key });
                }
                let constraint = self.constraint(oid).or(self.scope_key.as_ref())?;
                let key = constraint.foreign_key()?;
                // The rule outlasts its key, which may have been added again under another name.
                let constraint = self.standing_for(constraint).unwrap_or(constraint);
                // `set_scope_parent` chooses the shortest key that has the column, so name one that leads here.
                let is_in_rival = |position: &&usize| {
                    self.foreign_keys().any(|(_, other)| {
                        other.columns != key.columns
                            && other.columns.len() <= key.columns.len()
                            && other.columns.contains(position)
                    })
                };
                (
                    *key.columns.iter().min_by_key(is_in_rival)?,
                    Some(constraint.name.clone()),
                )
            }
        };
        let column = self.columns[position].oid;
        Some(NamedScope { column, key })
    }
}

impl Catalog {
    /// Whether a rule keeps a table's values from some tablet. The table may have been dropped.
    pub fn is_private(&self, table: Oid) -> bool {
        let Some(Definition::Table(table)) = self.objects.any(table) else {
            return false;
        };
        let Some(view) = &table.materialized else {
            return self.has_private_rule(table);
        };
        self.objects.tables().any(|it| {
            it.materialized.is_none()
                && (view.sources.any_table || view.sources.tables.contains(&it.oid))
                && self.has_private_rule(it)
        })
    }

    /// Dropped tables count, since their values can outlast them.
    pub fn has_had_private_table(&self) -> bool {
        self.objects.tables().any(|it| self.has_private_rule(it))
    }

    fn has_private_rule(&self, table: &TableDefinition) -> bool {
        let root = self
            .table(table.oid)
            .map_or(table, |it| &self.scope_root(it).definition);
        !matches!(root.scope, ScopeRule::Global | ScopeRule::Local)
    }

    /// The table that `table` takes its scope from, that one's, and so on.
    pub fn scope_ancestors<'a>(&'a self, table: &'a Table) -> impl Iterator<Item = &'a Table> {
        lineage(self, table).skip(1)
    }

    /// `None` while the table is yet to come, and once it is dropped.
    pub fn named_parent(&self, parent: &NamedParent) -> Option<&Table> {
        Some(self.table(self.parent_ever(parent.key?)?)?)
    }

    /// The dropped foreign key that a table's waiting rule names, if it can still decide scopes.
    pub(crate) fn dropped_key_of_rule(&self, table: &Table) -> Option<Arc<Constraint>> {
        let scope = table.named_scope()?;
        let (name, position) = (scope.key.as_ref()?, table.position_of(scope.column)?);
        if name.is_empty() || scope.rule_in(table).is_some() {
            return None;
        }
        let dropped = self.objects.parts(table.oid).filter_map(|part| {
            let Some(Definition::Constraint(key)) = &part.definition else {
                return None;
            };
            let key = self.scope_key(table, Some(key).filter(|it| it.name == *name)?.oid)?;
            let has_column = key.foreign_key()?.columns.contains(&position);
            has_column.then(|| (part.created_at(), key))
        });
        Some(Arc::new(dropped.max_by_key(|it| it.0)?.1))
    }

    /// A table's scope rule in a form that another database can be given: it names no key and no table that has been dropped,
    /// as long as the rule works without them.
    pub fn stated_scope(&self, table: &Table) -> Option<(NamedScope, Option<KeylessRule>)> {
        let mut scope = table.named_scope()?;
        if let Some(rule) = &table.scope_options.keyless {
            let mut stated = rule.clone();
            let is_of_use = |it: &NamedParent| {
                it.key
                    .is_none_or(|key| self.scope_key(table, key).is_some())
            };
            if stated.parents.iter().any(is_of_use) {
                stated.parents.retain(is_of_use);
            }
            return Some((scope, Some(stated)));
        }
        let key = match table.scope {
            ScopeRule::Depots => self.dropped_key_of_rule(table),
            _ => table.scope_key.clone(),
        };
        let Some(key) = key else {
            return Some((scope, None));
        };
        if let Some(standing) = table.standing_for(&key) {
            scope.key = Some(standing.name.clone());
        } else {
            scope.key = Some(String::new());
            let parent = NamedParent {
                type_value: String::new(),
                name: String::new(),
                key: Some(key.oid),
            };
            let rule = KeylessRule {
                column: scope.column,
                type_column: None,
                parents: vec![parent],
            };
            return Some((scope, Some(rule)));
        }
        Some((scope, None))
    }

    /// The positions of the child's columns that lead to a parent, and of those that the parent is found by. `None` while its table is
    /// yet to come, and once any of them is dropped.
    pub fn columns_to(&self, parent: &NamedParent) -> Option<[Vec<usize>; 2]> {
        let Definition::Constraint(constraint) = self.objects.any(parent.key?)? else {
            return None;
        };
        let key = constraint.foreign_key()?;
        let positions = |table: &Table, oids: &[usize]| -> Option<Vec<usize>> {
            oids.iter()
                .map(|it| table.position_of(*it as Oid))
                .collect()
        };
        Some([
            positions(self.table(constraint.table)?, &key.columns)?,
            positions(self.named_parent(parent)?, &key.parent_columns)?,
        ])
    }

    /// The table that a foreign key leads to. Either may have been dropped.
    pub(crate) fn parent_ever(&self, key: Oid) -> Option<Oid> {
        match self.objects.any(key)? {
            Definition::Constraint(constraint) => Some(constraint.foreign_key()?.parent),
            _ => None,
        }
    }

    /// The last of those, or else the table itself. Its rule says which nodes have the rows.
    pub fn scope_root<'a>(&'a self, table: &'a Table) -> &'a Table {
        let mut root = table;
        for ancestor in self.scope_ancestors(table) {
            // Of several parents' roots, one with scopes has the say.
            if !matches!(root.scope, ScopeRule::Column(_)) {
                root = ancestor;
            }
        }
        root
    }
}
