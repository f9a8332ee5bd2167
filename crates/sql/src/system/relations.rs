//! One shape for everything that `pg_class` lists, whether it is the user's or the system's.

use std::sync::Arc;

use siding_query::VirtualRelation;
use siding_tables::catalog::{
    Column, Composite, Index, KeySource, Relation, TEMPORARY_SCHEMA, UserType, row_type_oid,
};
use siding_tables::rights::Place;
use siding_tables::{Oid, Table};
use siding_values::Type;

use super::{Reader, declaration};
use crate::administration;
use crate::names::{CATALOG_SCHEMA, INFORMATION_SCHEMA, SIDING_SCHEMA};

/// A relation of any kind.
pub struct Listed<'a> {
    pub oid: Oid,
    pub schema: Oid,
    pub name: &'a str,
    /// `pg_class.relkind`.
    pub kind: char,
    pub origin: Origin<'a>,
}

/// Where the rest of what is known about a relation is.
#[derive(Clone, Copy)]
pub enum Origin<'a> {
    System(&'a VirtualRelation),
    User(&'a Relation),
    /// PostgreSQL keeps the fields of a composite type as the columns of a relation.
    Composite(&'a Composite),
}

/// A column of a relation of any kind.
pub struct Attribute<'a> {
    pub number: i16,
    pub name: String,
    pub ty: Type,
    /// The details, for a column of a table.
    pub column: Option<&'a Column>,
}

impl Attribute<'_> {
    /// What grants on it are filed under.
    pub fn place(&self) -> Place {
        Place::Column(self.column.map_or(self.number as Oid, |it| it.oid))
    }
}

impl<'a> Listed<'a> {
    pub fn table(&self) -> Option<&'a Arc<Table>> {
        if let Origin::User(Relation::Table(table)) = self.origin {
            Some(table)
        } else {
            None
        }
    }

    pub fn noun(&self) -> &'static str {
        match self.kind {
            'c' => "composite type",
            'i' => "index",
            'm' => "materialized view",
            'S' => "sequence",
            'v' => "view",
            _ => "table",
        }
    }

    pub fn is_temporary(&self) -> bool {
        self.schema == TEMPORARY_SCHEMA
    }

    /// The OID of the type of its rows, if they have one.
    pub fn row_type(&self) -> Option<Oid> {
        match self.origin {
            Origin::User(Relation::Table(_) | Relation::View(_)) => Some(row_type_oid(self.oid)),
            Origin::Composite(composite) => Some(composite.oid),
            _ => None,
        }
    }
}

/// The relation that stands for a composite type. Its OID is the one that a relation's row type would have.
fn composite_relation(ty: &UserType) -> Option<Listed<'_>> {
    let UserType::Composite(composite) = ty else {
        return None;
    };
    let (oid, origin) = (row_type_oid(composite.oid), Origin::Composite(composite));
    Some(Listed {
        oid,
        schema: composite.schema,
        name: &composite.name,
        kind: 'c',
        origin,
    })
}

/// The OID of one of the schemas that every database has.
pub fn system_schema(name: &str) -> Oid {
    match name {
        "information_schema" => INFORMATION_SCHEMA,
        "siding" => SIDING_SCHEMA,
        _ => CATALOG_SCHEMA,
    }
}

pub fn system_relations<'a>() -> impl Iterator<Item = Listed<'a>> {
    let declared = declaration::all()
        .map(|declared| (&declared.relation, if declared.is_view { 'v' } else { 'r' }));
    declared
        .chain(
            administration::relations()
                .iter()
                .map(|relation| (relation, 'v')),
        )
        .map(|(relation, kind)| Listed {
            oid: relation.oid,
            schema: system_schema(&relation.schema),
            name: &relation.name,
            kind,
            origin: Origin::System(relation),
        })
}

impl Reader<'_> {
    pub(super) fn relations(&self) -> impl Iterator<Item = Listed<'_>> {
        let composites = self.catalog.types().filter_map(composite_relation);
        self.catalog
            .relations()
            .map(|relation| self.listed(relation))
            .chain(composites)
            .chain(system_relations())
    }

    pub(super) fn relation(&self, oid: Oid) -> Option<Listed<'_>> {
        let own = self
            .catalog
            .relation(oid)
            .map(|relation| self.listed(relation));
        let composite =
            || composite_relation(self.catalog.user_type(oid.checked_sub(row_type_oid(0))?)?);
        own.or_else(composite)
            .or_else(|| system_relations().find(|relation| relation.oid == oid))
    }

    fn listed<'a>(&self, relation: &'a Relation) -> Listed<'a> {
        let kind = match relation {
            Relation::Table(table) if table.materialized.is_some() => 'm',
            Relation::Table(_) => 'r',
            Relation::Index(_) => 'i',
            Relation::Sequence(_) => 'S',
            Relation::View(_) => 'v',
        };
        let schema = self.catalog.schema_of(relation);
        Listed {
            oid: relation.oid(),
            schema,
            name: relation.name(),
            kind,
            origin: Origin::User(relation),
        }
    }

    pub(super) fn attributes<'a>(&self, relation: &Listed<'a>) -> Vec<Attribute<'a>> {
        let fields = match relation.origin {
            Origin::User(Relation::Table(table)) => {
                return table.columns.iter().map(table_attribute).collect();
            }
            Origin::User(Relation::View(view)) => view.query.columns.clone(),
            Origin::User(Relation::Index(index)) => self.index_fields(index),
            Origin::User(Relation::Sequence(_)) => {
                vec![
                    ("last_value".into(), Type::INT8),
                    ("log_cnt".into(), Type::INT8),
                    ("is_called".into(), Type::BOOL),
                ]
            }
            Origin::Composite(composite) => composite.fields.clone(),
            Origin::System(system) => system
                .columns
                .iter()
                .map(|field| (field.name.clone(), field.ty.clone()))
                .collect(),
        };
        (1..)
            .zip(fields)
            .map(|(number, (name, ty))| Attribute {
                number,
                name,
                ty,
                column: None,
            })
            .collect()
    }

    fn index_fields(&self, index: &Index) -> Vec<(String, Type)> {
        let Some(table) = self.catalog.table(index.table) else {
            return Vec::new();
        };
        let column = |position: usize| {
            (
                table.columns[position].name.clone(),
                table.columns[position].data_type.clone(),
            )
        };
        let keys = index.keys.iter().map(|key| match &key.source {
            KeySource::Column(position) => column(*position),
            KeySource::Expression(expression, ty) => {
                let name = siding_syntax::parse_expression(&expression.sql)
                    .map(|sql| siding_query::column_name(&sql));
                (
                    name.ok()
                        .filter(|name| name != "?column?")
                        .unwrap_or_else(|| "expr".into()),
                    ty.clone(),
                )
            }
        });
        keys.chain(index.include.iter().copied().map(column))
            .collect()
    }
}

fn table_attribute(column: &Column) -> Attribute<'_> {
    Attribute {
        number: column.number,
        name: column.name.clone(),
        ty: column.data_type.clone(),
        column: Some(column),
    }
}
