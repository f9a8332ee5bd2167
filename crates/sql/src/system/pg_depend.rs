//! `pg_depend`: which objects need which. `pg_dump` orders its output by it, and tools find a column's sequence in it.

use std::collections::BTreeSet;

use siding_tables::catalog::{
    Column, ConstraintKind, Definition, Relation, UserType, array_type_oid, row_type_oid,
};
use siding_tables::{Oid, Table};
use siding_values::{Expr, ExprKind};

use super::declaration::{Rows, row};
use super::pg_objects::{PLPGSQL_EXTENSION, SIDING_EXTENSION, language_oid};
use super::pg_relations::{constrained_columns, rule_oid};
use super::relations::system_relations;
use super::{Reader, class, routines};
use crate::extensions;
use crate::names::SIDING_SCHEMA;

/// A catalog, an OID in it, and a column's number or 0.
type Address = (Oid, Oid, i16);

/// The values of `deptype`.
const NORMAL: char = 'n';
const AUTOMATIC: char = 'a';
const INTERNAL: char = 'i';
const MEMBER: char = 'e';

struct Dependencies<'a> {
    reader: &'a Reader<'a>,
    found: BTreeSet<(Address, Address, char)>,
}

impl Reader<'_> {
    pub(super) fn pg_depend(&self, rows: &mut Rows) {
        let mut dependencies = Dependencies {
            reader: self,
            found: BTreeSet::new(),
        };
        dependencies.of_extensions();
        self.catalog
            .relations()
            .for_each(|relation| dependencies.of_relation(relation));
        self.catalog.types().for_each(|ty| dependencies.of_type(ty));
        dependencies.of_routines();
        for (object, needed, kind) in dependencies.found {
            row!(rows,
                classid: object.0, objid: object.1, objsubid: object.2,
                refclassid: needed.0, refobjid: needed.1, refobjsubid: needed.2, deptype: kind,
            );
        }
    }
}

impl Dependencies<'_> {
    /// Notes a dependency, unless it is on something built in.
    fn add(&mut self, object: Address, needed: Oid, kind: char) {
        self.found.extend(
            self.reader
                .address(needed)
                .map(|needed| (object, needed, kind)),
        );
    }

    fn on_columns(
        &mut self,
        object: Address,
        table: &Table,
        positions: impl IntoIterator<Item = usize>,
        kind: char,
    ) {
        for position in positions {
            self.found.insert((
                object,
                (class::CLASS, table.oid, table.columns[position].number),
                kind,
            ));
        }
    }

    fn on_expression(&mut self, object: Address, expr: &Expr) {
        expr.walk(&mut |part| match &part.kind {
            ExprKind::Call { function, .. } => self.add(object, function.oid, NORMAL),
            ExprKind::Constant(constant) if part.ty.is_object_name() => {
                self.add(object, constant.0.as_int().unwrap_or(0) as Oid, NORMAL);
            }
            ExprKind::Constant(_) | ExprKind::Cast { .. } => {
                self.add(object, part.ty.oid(), NORMAL)
            }
            _ => {}
        });
    }

    fn of_extensions(&mut self) {
        let relations = system_relations().filter(|relation| relation.schema == SIDING_SCHEMA);
        let functions = routines::declared().filter(|function| function.schema == "siding");
        let members = (relations.map(|relation| (class::CLASS, relation.oid)))
            .chain(functions.map(|function| (class::PROC, function.oid)))
            .chain([(class::NAMESPACE, SIDING_SCHEMA)]);
        for (class, oid) in members {
            self.found.insert((
                (class, oid, 0),
                (class::EXTENSION, SIDING_EXTENSION, 0),
                MEMBER,
            ));
        }
        for (extension, available) in extensions::installed(&self.reader.catalog) {
            self.add(
                (class::EXTENSION, extension.oid, 0),
                extension.schema,
                NORMAL,
            );
            for ty in available
                .ty
                .iter()
                .flat_map(|ty| [Ok(ty.clone()), ty.array()])
                .flatten()
            {
                self.add((class::TYPE, ty.oid(), 0), extension.oid, MEMBER);
            }
        }
        let language = (class::LANGUAGE, language_oid("plpgsql"), 0);
        self.found
            .insert((language, (class::EXTENSION, PLPGSQL_EXTENSION, 0), MEMBER));
    }

    fn of_relation(&mut self, relation: &Relation) {
        let (oid, catalog) = (relation.oid(), &self.reader.catalog);
        let object = (class::CLASS, oid, 0);
        match relation {
            Relation::Index(_) => return,
            Relation::Table(table) => self.of_table(table),
            Relation::View(_) => {}
            Relation::Sequence(sequence) => {
                if let Some(Definition::Column(owner)) =
                    sequence.owner.and_then(|owner| catalog.definition(owner))
                {
                    let is_identity = owner
                        .identity
                        .is_some_and(|identity| identity.sequence == oid);
                    self.add(
                        object,
                        owner.oid,
                        if is_identity { INTERNAL } else { AUTOMATIC },
                    );
                }
            }
        }
        self.add(object, catalog.schema_of(relation), NORMAL);
        if let Some(query) = catalog.query(oid) {
            let rule = (class::REWRITE, rule_oid(oid), 0);
            self.add(rule, oid, INTERNAL);
            query
                .depends_on
                .iter()
                .for_each(|needed| self.add(rule, *needed, NORMAL));
        }
        if matches!(relation, Relation::Table(_) | Relation::View(_)) {
            self.add((class::TYPE, row_type_oid(oid), 0), oid, INTERNAL);
            self.add(
                (class::TYPE, array_type_oid(row_type_oid(oid)), 0),
                row_type_oid(oid),
                INTERNAL,
            );
        }
    }

    fn of_table(&mut self, table: &Table) {
        table
            .columns
            .iter()
            .for_each(|column| self.of_column(table, column));
        for index in &table.indexes {
            let object = (class::CLASS, index.oid, 0);
            if let Some(constraint) = table.constraint_of(index.oid) {
                self.add(object, constraint.oid, INTERNAL);
                continue;
            }
            for expression in index.expressions() {
                self.on_expression(object, &self.reader.runner.as_declared(table, expression));
                self.on_columns(object, table, expression.bound.columns(), AUTOMATIC);
            }
            let columns = index
                .keys
                .iter()
                .filter_map(|key| key.position())
                .chain(index.include.iter().copied());
            self.on_columns(object, table, columns, AUTOMATIC);
        }
        for constraint in &table.constraints {
            let object = (class::CONSTRAINT, constraint.oid, 0);
            self.on_columns(
                object,
                table,
                constrained_columns(table, constraint),
                AUTOMATIC,
            );
            match &constraint.kind {
                ConstraintKind::Check(check) => self.on_expression(object, &check.bound),
                ConstraintKind::ForeignKey(key)
                    if let Some(parent) = self.reader.catalog.table(key.parent) =>
                {
                    self.on_columns(object, parent, key.parent_columns.iter().copied(), NORMAL);
                    self.add(object, key.parent_index, NORMAL);
                }
                _ => {}
            }
        }
    }

    fn of_column(&mut self, table: &Table, column: &Column) {
        self.add(
            (class::CLASS, table.oid, column.number),
            column.data_type.oid(),
            NORMAL,
        );
        let default = (class::ATTRDEF, column.oid, 0);
        if let Some(generated) = &column.generated {
            self.add(default, column.oid, INTERNAL);
            self.on_expression(default, &self.reader.runner.as_declared(table, generated));
            self.on_columns(default, table, generated.bound.columns(), NORMAL);
        } else if let Some(sql) = &column.default {
            self.add(default, column.oid, AUTOMATIC);
            self.reader
                .bind_default(sql, &column.data_type)
                .iter()
                .for_each(|bound| self.on_expression(default, bound));
        }
    }

    fn of_type(&mut self, ty: &UserType) {
        let object = (class::TYPE, ty.oid(), 0);
        self.add(object, ty.schema(), NORMAL);
        self.add(
            (class::TYPE, array_type_oid(ty.oid()), 0),
            ty.oid(),
            INTERNAL,
        );
        if let UserType::Composite(composite) = ty {
            let relation = row_type_oid(composite.oid);
            self.add((class::CLASS, relation, 0), composite.oid, INTERNAL);
            for (number, (_, field)) in (1..).zip(&composite.fields) {
                self.add((class::CLASS, relation, number), field.oid(), NORMAL);
            }
        }
        let UserType::Domain(domain) = ty else { return };
        self.add(object, domain.base.oid(), NORMAL);
        domain
            .default
            .iter()
            .for_each(|default| self.on_expression(object, &default.bound));
        for check in &domain.checks {
            self.add((class::CONSTRAINT, check.oid, 0), domain.oid, AUTOMATIC);
            self.on_expression((class::CONSTRAINT, check.oid, 0), &check.condition.bound);
        }
    }

    fn of_routines(&mut self) {
        for function in self.reader.catalog.functions() {
            let parameters = function
                .routine
                .parameters
                .iter()
                .map(|parameter| parameter.data_type.oid());
            let used = function.routine.depends_on().iter().copied();
            for needed in parameters
                .chain([function.routine.returns.oid(), function.schema])
                .chain(used)
            {
                self.add((class::PROC, function.oid, 0), needed, NORMAL);
            }
            for parameter in &function.routine.parameters {
                if let Some(sql) = &parameter.default
                    && let Some(default) = self.reader.bind_default(sql, &parameter.data_type)
                {
                    self.on_expression((class::PROC, function.oid, 0), &default);
                }
            }
        }
        for trigger in self.reader.triggers() {
            self.add((class::TRIGGER, trigger.oid, 0), trigger.table, AUTOMATIC);
            self.add((class::TRIGGER, trigger.oid, 0), trigger.function, NORMAL);
        }
    }
}
