//! How a table is described, and the DDL that follows from the description.

use super::tables::{ENUMS, TABLES};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Key {
    Serial,
    BigSerial,
    Uuid,
}

/// A column's type, and what its values look like.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// The region that is the row's scope.
    Region,
    /// A row of this table, which the row belongs to for life.
    Parent(&'static str),
    /// Any other foreign key.
    Reference(&'static str),
    /// A unique code with this prefix.
    Code(&'static str),
    /// A few words.
    Name,
    /// Free text, on a third of the rows.
    Note,
    /// About when the row was written.
    Time,
    /// A date in the following year.
    Due,
    /// A `numeric` with a normal distribution.
    Measure {
        mean: f64,
        deviation: f64,
        scale: usize,
    },
    /// An integer from 0 to this, mostly small.
    Count(u32),
    Flag,
    /// A label of this enum.
    Choice(&'static str),
    /// A satellite fix, in `jsonb`.
    Position,
    /// What an instrument says of itself, in `jsonb`.
    Readout,
}

pub(super) struct Column {
    pub(super) name: &'static str,
    pub(super) kind: Kind,
}

/// A table. Its first column is the key `id`, which `columns` leaves out.
pub(super) struct Table {
    pub(super) name: &'static str,
    pub(super) key: Key,
    /// Its share of a tablet's rows, and of the changes.
    pub(super) weight: u64,
    pub(super) columns: &'static [Column],
}

/// Which nodes hold a table's rows. Its first column after the key decides.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scope {
    Everywhere,
    ByColumn,
    ByParent,
}

pub(super) fn position(name: &str) -> usize {
    TABLES
        .iter()
        .position(|table| table.name == name)
        .expect("the schema names only its own tables")
}

/// The statements that create the types, tables and indexes. They are plain PostgreSQL.
pub(super) fn definitions() -> impl Iterator<Item = String> {
    let types = ENUMS
        .iter()
        .map(|(name, labels)| format!("CREATE TYPE {name} AS ENUM ('{}')", labels.join("', '")));
    types.chain(TABLES.iter().flat_map(Table::definitions))
}

impl Column {
    /// The table that it refers to.
    pub(super) fn target(&self) -> Option<&'static str> {
        match self.kind {
            Kind::Region => Some("regions"),
            Kind::Parent(table) | Kind::Reference(table) => Some(table),
            _ => None,
        }
    }

    pub(super) fn is_updated(&self) -> bool {
        !matches!(self.kind, Kind::Region | Kind::Parent(_) | Kind::Code(_))
    }

    fn definition(&self) -> String {
        let name = self.name;
        let rest = match self.kind {
            Kind::Region | Kind::Parent(_) | Kind::Reference(_) => {
                let target =
                    &TABLES[position(self.target().expect("these kinds are foreign keys"))];
                let key_type = match target.key {
                    Key::Serial => "integer",
                    Key::BigSerial => "bigint",
                    Key::Uuid => "uuid",
                };
                format!("{key_type} NOT NULL REFERENCES {}", target.name)
            }
            Kind::Code(_) => "varchar(32) NOT NULL UNIQUE".into(),
            Kind::Name => "text NOT NULL".into(),
            Kind::Note => "text".into(),
            Kind::Time => "timestamptz NOT NULL".into(),
            Kind::Due => "date NOT NULL".into(),
            Kind::Measure { scale, .. } => format!("numeric(12, {scale}) NOT NULL"),
            Kind::Count(_) => format!("integer NOT NULL CHECK ({name} >= 0)"),
            Kind::Flag => "boolean NOT NULL".into(),
            Kind::Choice(name) => format!("{name} NOT NULL"),
            Kind::Position | Kind::Readout => "jsonb NOT NULL".into(),
        };
        format!("{name} {rest}")
    }
}

impl Table {
    pub(super) fn scope(&self) -> Scope {
        match self.columns[0].kind {
            Kind::Region => Scope::ByColumn,
            Kind::Parent(parent) if TABLES[position(parent)].is_scoped() => Scope::ByParent,
            _ => Scope::Everywhere,
        }
    }

    pub(super) fn is_scoped(&self) -> bool {
        self.scope() != Scope::Everywhere
    }

    /// Whether no table refers to it, so that any of its rows may be deleted.
    pub(super) fn is_leaf(&self) -> bool {
        TABLES
            .iter()
            .flat_map(|table| table.columns)
            .all(|column| column.target() != Some(self.name))
    }

    /// The call that tells Siding where its rows belong.
    pub(super) fn scope_call(&self) -> Option<String> {
        let function = match self.scope() {
            Scope::Everywhere => return None,
            Scope::ByColumn => "set_scope_column",
            Scope::ByParent => "set_scope_parent",
        };
        Some(format!(
            "SELECT siding.{function}('{}', '{}')",
            self.name, self.columns[0].name
        ))
    }

    fn definitions(&self) -> Vec<String> {
        let key = match self.key {
            Key::Serial => "serial",
            Key::BigSerial => "bigserial",
            Key::Uuid => "uuid",
        };
        let columns: Vec<_> = self.columns.iter().map(Column::definition).collect();
        let table = format!(
            "CREATE TABLE {} (id {key} PRIMARY KEY, {})",
            self.name,
            columns.join(", ")
        );
        let not_unique = self
            .indexed_columns()
            .into_iter()
            .filter(|column| !matches!(column.kind, Kind::Code(_)));
        let indexes =
            not_unique.map(|column| format!("CREATE INDEX ON {} ({})", self.name, column.name));
        [table].into_iter().chain(indexes).collect()
    }

    /// At most three: the code, what the row belongs to, its time, and a second regional foreign key or a name.
    fn indexed_columns(&self) -> Vec<&Column> {
        let wanted: [fn(Kind) -> bool; 5] = [
            |kind| matches!(kind, Kind::Code(_)),
            |kind| matches!(kind, Kind::Parent(_)),
            |kind| matches!(kind, Kind::Time | Kind::Due),
            |kind| matches!(kind, Kind::Reference(table) if TABLES[position(table)].is_scoped()),
            |kind| matches!(kind, Kind::Name),
        ];
        let first =
            |wanted: &fn(Kind) -> bool| self.columns.iter().find(|column| wanted(column.kind));
        wanted.iter().filter_map(first).take(3).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_are_sixty_tables_with_two_or_three_secondary_indexes() {
        assert_eq!(TABLES.len(), 60);
        for table in TABLES {
            assert!(
                (2..=3).contains(&table.indexed_columns().len()),
                "{}",
                table.name
            );
            assert!(
                table.columns.iter().any(|column| column.kind == Kind::Note),
                "{}",
                table.name
            );
        }
    }
}
