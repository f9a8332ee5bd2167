//! What `siding.events` says of a statement. It names objects and never quotes the statement, which may have a password.

use std::collections::BTreeSet;

use siding_syntax::ast::{self, Definition as Written};
use siding_tables::catalog::Definition;
use siding_tables::{Catalog, Oid};

use super::dependency::{describe, whole};
use super::object::noun;
use crate::runner::Runner;

impl Runner {
    /// Records a statement that has just changed these objects of the catalog `before` it, or roles or rights.
    pub(super) fn record_definition(
        &self,
        statement: &Written,
        before: &Catalog,
        changed: &BTreeSet<Oid>,
        has_rights: bool,
    ) {
        let changes = describe_changes(before, &self.catalog(), changed);
        let mut details = Vec::from_iter(
            [self.describe_rights(statement), changes]
                .into_iter()
                .flatten(),
        );
        let sets_row_security = |action: &ast::TableAction| {
            use ast::TableAction::{ForceRowSecurity, RowSecurity};
            matches!(action, RowSecurity(_) | ForceRowSecurity(_))
        };
        if has_rights
            && let Written::AlterTable(alter) = statement
            && (details.is_empty() || alter.actions.iter().any(sets_row_security))
            && !self.names_temporary_relation(&alter.name)
        {
            details.push(format!("rights on table {}", alter.name));
        }
        if !details.is_empty() {
            self.record_event(&super::tag(statement), details.join("; "));
        }
    }

    fn describe_rights(&self, statement: &Written) -> Option<String> {
        let names = |roles: &[ast::Role]| {
            Vec::from_iter(roles.iter().map(|it| self.role_name(it))).join(", ")
        };
        let direction = |is_revoke: bool| if is_revoke { "from" } else { "to" };
        Some(match statement {
            Written::CreateRole { name, .. } => format!("role {name}"),
            Written::AlterRole { role, .. }
            | Written::SetDefault {
                role: Some(role), ..
            } => {
                format!("role {}", self.role_name(role))
            }
            Written::Rename {
                object: ast::Object::Role(name),
                new_name,
                ..
            } => {
                format!("role {new_name} (was role {name})")
            }
            Written::SecurityLabel {
                object: ast::Object::Role(name),
                label,
                ..
            } => {
                let verb = if label.is_some() { "is" } else { "is not" };
                format!("role {name} {verb} allowed on tablets")
            }
            Written::DropRole { roles, .. } => format!("role {}", names(roles)),
            Written::GrantRole {
                roles,
                members,
                revoke,
                ..
            } => {
                format!(
                    "role {} {} {}",
                    roles.join(", "),
                    direction(*revoke),
                    names(members)
                )
            }
            Written::SetOwner { object, owner } if !self.is_temporary_object(object) => {
                format!(
                    "{} to owner {}",
                    describe_written(object),
                    self.role_name(owner)
                )
            }
            Written::AlterTable(alter) if !self.names_temporary_relation(&alter.name) => {
                let owner = alter.actions.iter().rev().find_map(|action| match action {
                    ast::TableAction::Owner(owner) => Some(self.role_name(owner)),
                    _ => None,
                })?;
                let relation = ast::Object::Relation(alter.kind, alter.name.clone());
                format!("{} to owner {owner}", describe_written(&relation))
            }
            Written::ReassignOwned { roles, heir } => {
                format!(
                    "all that {} owns to owner {}",
                    names(roles),
                    self.role_name(heir)
                )
            }
            Written::DropOwned { roles, .. } => format!("all that {} owns or may do", names(roles)),
            Written::Grant(grant) => {
                let privileges = Vec::from_iter(grant.privileges.iter().map(|it| it.0.as_str()));
                let privileges = if privileges.is_empty() {
                    "all".to_owned()
                } else {
                    privileges.join(", ")
                };
                let objects = match &grant.target {
                    ast::GrantTarget::Objects(objects) => {
                        Vec::from_iter(objects.iter().map(describe_written)).join(", ")
                    }
                    ast::GrantTarget::AllTablesIn(schemas) => {
                        format!("all tables in {}", schemas.join(", "))
                    }
                    ast::GrantTarget::AllSequencesIn(schemas) => {
                        format!("all sequences in {}", schemas.join(", "))
                    }
                    ast::GrantTarget::AllRoutinesIn(_, schemas) => {
                        format!("all routines in {}", schemas.join(", "))
                    }
                    ast::GrantTarget::Future { .. } => "future objects".to_owned(),
                };
                format!(
                    "{privileges} on {objects} {} {}",
                    direction(grant.revoke),
                    names(&grant.grantees)
                )
            }
            _ => return None,
        })
    }
}

/// As the statement names it. Looking it up again would take a lock.
fn describe_written(object: &ast::Object) -> String {
    use ast::Object::*;
    let name = match object {
        Relation(_, name) | Type(name) | Domain(name) | Collation(name) => name.to_string(),
        Function(signature) => signature.name.to_string(),
        Schema(name) | Extension(name) | Database(name) | Role(name) => name.clone(),
        Column { table, name }
        | Constraint { table, name }
        | Trigger { table, name }
        | Policy { table, name }
        | DomainConstraint {
            domain: table,
            name,
        } => format!("{table}.{name}"),
    };
    format!("{} {name}", noun(object))
}

fn describe_changes(before: &Catalog, after: &Catalog, changed: &BTreeSet<Oid>) -> Option<String> {
    let mut names = Vec::new();
    for &oid in changed {
        let definition = after.definition(oid).or_else(|| before.definition(oid));
        let table = definition.as_ref().and_then(whole);
        // A table that comes or goes stands for its parts.
        if table.is_some_and(|it| before.relation(it).is_none() || after.relation(it).is_none()) {
            continue;
        }
        names.extend(match (name_in(before, oid), name_in(after, oid)) {
            (Some(old), Some(new)) if old != new => Some(format!("{new} (was {old})")),
            (Some(old), None) => Some(format!("{old} (dropped)")),
            (_, new) => new,
        });
    }
    names.sort();
    names.dedup();
    (!names.is_empty()).then(|| names.join(", "))
}

fn name_in(catalog: &Catalog, oid: Oid) -> Option<String> {
    Some(match catalog.definition(oid)? {
        Definition::Comment(comment) => format!("comment on {}", describe(catalog, comment.object)),
        Definition::Table(table) if table.materialized.is_none() => {
            format!("table {}", catalog.listed_name(oid)?)
        }
        Definition::Index(index) => format!(
            "index {} on table {}",
            index.name,
            catalog.listed_name(index.table)?
        ),
        _ => describe(catalog, oid),
    })
}
