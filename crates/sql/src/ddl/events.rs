//! What `siding.events` says of a statement. It names objects and never quotes the statement, which may have a password.

use std::collections::BTreeSet;

use siding_syntax::ast::{self, Definition as Written};
use siding_tables::catalog::Definition;
use siding_tables::{Catalog, Oid};

use super::dependency::{describe, whole};
use super::object::noun;
use crate::runner::Runner;

impl Runner {
    /// Records a statement that has just changed these objects of the catalog `before` it, or else roles or rights.
    pub(super) fn record_definition(
        &self,
        statement: &Written,
        before: &Catalog,
        changed: &BTreeSet<Oid>,
    ) {
        let detail = self.describe_rights(statement);
        if let Some(detail) = detail.or_else(|| describe_changes(before, &self.catalog(), changed))
        {
            self.record_event(&super::tag(statement), detail);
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
                    self.describe_written(object),
                    self.role_name(owner)
                )
            }
            Written::Grant(grant) => {
                let privileges = Vec::from_iter(grant.privileges.iter().map(|it| it.0.as_str()));
                let privileges = if privileges.is_empty() {
                    "all".to_owned()
                } else {
                    privileges.join(", ")
                };
                let objects = match &grant.target {
                    ast::GrantTarget::Objects(objects) => {
                        Vec::from_iter(objects.iter().map(|it| self.describe_written(it)))
                            .join(", ")
                    }
                    ast::GrantTarget::AllTablesIn(schemas) => {
                        format!("all tables in {}", schemas.join(", "))
                    }
                    ast::GrantTarget::AllSequencesIn(schemas) => {
                        format!("all sequences in {}", schemas.join(", "))
                    }
                    ast::GrantTarget::AllRoutinesIn(.., schemas) => {
                        format!("all routines in {}", schemas.join(", "))
                    }
                    _ => "future objects".to_owned(),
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

    fn describe_written(&self, object: &ast::Object) -> String {
        let catalog = self.catalog();
        let found = self
            .object(object)
            .ok()
            .and_then(|oid| name_in(&catalog, oid));
        found.unwrap_or_else(|| noun(object).to_owned())
    }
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
