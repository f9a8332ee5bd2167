//! A depot's table, as PostgreSQL is to have it.

use postgres::Row;
use postgres_protocol::escape::escape_identifier;

/// It has the same values, and no constraint but that its `_row_id`s differ, since a merge can break any other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Table {
    /// On the depot. It tells a table from another that has had its name.
    pub oid: u32,
    pub schema: String,
    pub name: String,
    pub columns: Vec<String>,
    /// The type of each, as SQL.
    pub types: Vec<String>,
    /// The `attnum` of each on the depot, which a rename keeps. An earlier release's export has left none.
    pub numbers: Vec<i16>,
}

pub(crate) struct Column<'t> {
    pub name: &'t str,
    pub data_type: &'t str,
    pub number: Option<i16>,
}

impl Table {
    /// From a row that has its fields in order.
    pub fn from_row(row: &Row) -> Result<Self, postgres::Error> {
        Ok(Self {
            oid: row.try_get(0)?,
            schema: row.try_get(1)?,
            name: row.try_get(2)?,
            columns: row.try_get(3)?,
            types: row.try_get(4)?,
            numbers: row.try_get(5)?,
        })
    }

    /// What `siding.changes` calls it.
    pub fn label(&self) -> String {
        match &*self.schema {
            "public" => self.name.clone(),
            schema => format!("{schema}.{}", self.name),
        }
    }

    pub fn sql_name(&self) -> String {
        let [schema, name] = [&self.schema, &self.name].map(|it| escape_identifier(it));
        format!("{schema}.{name}")
    }

    /// `_row_id` and its columns, as SQL.
    pub fn sql_columns(&self) -> String {
        let columns = self.columns.iter().map(|it| escape_identifier(it));
        Vec::from_iter(["_row_id".to_owned()].into_iter().chain(columns)).join(", ")
    }

    pub fn definitions(&self) -> impl Iterator<Item = Column<'_>> {
        (0..self.columns.len()).map(|place| Column {
            name: &self.columns[place],
            data_type: &self.types[place],
            number: self.numbers.get(place).copied(),
        })
    }
}

/// The condition for some rows. Their ids are UUIDs, as text.
pub(crate) fn has_id(ids: &[String]) -> String {
    let array = postgres_protocol::escape::escape_literal(&format!("{{{}}}", ids.join(",")));
    format!("_row_id = ANY ({array}::uuid[])")
}
