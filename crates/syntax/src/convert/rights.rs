//! Converts the statements about roles, privileges and policies.

use pg_raw_parse::list::{CastNodeList, NodeList};
use pg_raw_parse::nodes::{self, GrantTargetType, ObjectType, RoleSpecType, RoleStmtType};
use siding_values::{Error, Result};

use super::definition::object;
use super::{
    cascades, each, expect_node, flag, is_present, list, option_elements, option_name,
    optional_expression, refuse_if, relation, required, set_once, simple_value, text, typed_words,
    words,
};
use crate::ast::*;
use crate::grammar::granted_objects;

pub(super) fn role(role: Option<&nodes::RoleSpec>) -> Result<Role> {
    let role = required(role)?;
    Ok(match role.roletype {
        RoleSpecType::ROLESPEC_CSTRING => Role::Named(text(role.rolename())),
        RoleSpecType::ROLESPEC_SESSION_USER => Role::Session,
        RoleSpecType::ROLESPEC_PUBLIC => Role::Public,
        _ => Role::Current,
    })
}

pub(super) fn roles(list: &NodeList) -> Result<Vec<Role>> {
    each(list, |node| role(Some(expect_node!(RoleSpec, node))))
}

pub(super) fn create_role(create: &nodes::CreateRoleStmt) -> Result<Definition> {
    let mut options = role_options(create.options())?;
    if create.stmt_type == RoleStmtType::ROLESTMT_USER {
        options.login.get_or_insert(true);
    }
    Ok(Definition::CreateRole {
        name: text(create.role()),
        options,
    })
}

pub(super) fn alter_role(alter: &nodes::AlterRoleStmt) -> Result<Definition> {
    let (role, options) = (role(alter.role())?, role_options(alter.options())?);
    Ok(match role {
        // `ALTER GROUP .. ADD USER`, or `DROP USER`.
        Role::Named(group) if !options.members.is_empty() => Definition::GrantRole {
            roles: vec![group],
            members: options.members,
            revoke: alter.action < 0,
            admin_option: false,
        },
        role => Definition::AlterRole { role, options },
    })
}

fn role_options(written: &CastNodeList<nodes::DefElem>) -> Result<RoleOptions> {
    let mut options = RoleOptions::default();
    for option in written {
        let value = option.arg();
        match option_name(option) {
            "password" => set_once(
                &mut options.password,
                is_present(value).then(|| simple_value(value)).transpose()?,
                option,
            ),
            "canlogin" => set_once(&mut options.login, flag(value)?, option),
            "superuser" => set_once(&mut options.superuser, flag(value)?, option),
            "createdb" => set_once(&mut options.create_database, flag(value)?, option),
            "createrole" => set_once(&mut options.create_role, flag(value)?, option),
            "inherit" => set_once(&mut options.inherit, flag(value)?, option),
            "isreplication" => set_once(&mut options.replication, flag(value)?, option),
            "bypassrls" => set_once(&mut options.bypass_row_security, flag(value)?, option),
            "connectionlimit" => set_once(
                &mut options.connection_limit,
                expect_node!(Integer, value).ival,
                option,
            ),
            "validUntil" => set_once(&mut options.valid_until, simple_value(value)?, option),
            "addroleto" => roles(list(value)?).map(|it| options.groups.extend(it)),
            "rolemembers" => roles(list(value)?).map(|it| options.members.extend(it)),
            "adminmembers" => roles(list(value)?).map(|it| options.admins.extend(it)),
            _ => Err(Error::unsupported("this option of a role")),
        }?;
    }
    Ok(options)
}

pub(super) fn grant(grant: &nodes::GrantStmt) -> Result<Grant> {
    let objects = granted_objects(grant);
    let target = match (grant.targtype, grant.objtype) {
        (GrantTargetType::ACL_TARGET_OBJECT, kind) => {
            GrantTarget::Objects(each(objects, |node| object(kind, node))?)
        }
        (GrantTargetType::ACL_TARGET_DEFAULTS, kind) => GrantTarget::Future {
            roles: Vec::new(),
            schemas: Vec::new(),
            kind: future_kind(kind)?,
        },
        (_, ObjectType::OBJECT_TABLE) => GrantTarget::AllTablesIn(words(objects)?),
        (_, ObjectType::OBJECT_SEQUENCE) => GrantTarget::AllSequencesIn(words(objects)?),
        (_, kind) => {
            let kind = match kind {
                ObjectType::OBJECT_FUNCTION => RoutineKind::Function,
                ObjectType::OBJECT_PROCEDURE => RoutineKind::Procedure,
                _ => RoutineKind::Routine,
            };
            GrantTarget::AllRoutinesIn(kind, words(objects)?)
        }
    };
    let privileges = each(grant.privileges(), |privilege| {
        Ok((
            privilege.priv_name().unwrap_or("all").to_owned(),
            typed_words(privilege.cols()),
        ))
    })?;
    let grantees = each(grant.grantees(), |grantee| role(Some(grantee)))?;
    Ok(Grant {
        revoke: !grant.is_grant,
        privileges,
        target,
        grantees,
        grant_option: grant.grant_option,
        grantor: grant.grantor().map(|it| role(Some(it))).transpose()?,
        cascade: cascades(grant.behavior),
    })
}

fn future_kind(kind: ObjectType::Type) -> Result<FutureKind> {
    Ok(match kind {
        ObjectType::OBJECT_TABLE => FutureKind::Tables,
        ObjectType::OBJECT_SEQUENCE => FutureKind::Sequences,
        ObjectType::OBJECT_FUNCTION => FutureKind::Functions,
        ObjectType::OBJECT_TYPE => FutureKind::Types,
        ObjectType::OBJECT_SCHEMA => FutureKind::Schemas,
        _ => return Err(Error::unsupported("this kind of object")),
    })
}

pub(super) fn default_privileges(alter: &nodes::AlterDefaultPrivilegesStmt) -> Result<Definition> {
    let mut grant = grant(required(alter.action())?)?;
    if let GrantTarget::Future {
        roles: creators,
        schemas,
        ..
    } = &mut grant.target
    {
        for option in alter.options() {
            match option_name(option) {
                "roles" => creators.extend(roles(list(option.arg())?)?),
                _ => schemas.extend(words(list(option.arg())?)?),
            }
        }
    }
    Ok(Definition::Grant(grant))
}

pub(super) fn create_policy(create: &nodes::CreatePolicyStmt) -> Result<Definition> {
    Ok(Definition::CreatePolicy {
        policy: Box::new(PolicyClauses {
            name: text(create.policy_name()),
            table: relation(create.table())?,
            roles: roles(create.roles())?,
            using: optional_expression(create.qual())?,
            check: optional_expression(create.with_check())?,
        }),
        command: match create.cmd_name() {
            Some("select") => PolicyCommand::Select,
            Some("insert") => PolicyCommand::Insert,
            Some("update") => PolicyCommand::Update,
            Some("delete") => PolicyCommand::Delete,
            _ => PolicyCommand::All,
        },
        is_permissive: create.permissive,
    })
}

pub(super) fn alter_policy(alter: &nodes::AlterPolicyStmt) -> Result<Definition> {
    Ok(Definition::AlterPolicy(Box::new(PolicyClauses {
        name: text(alter.policy_name()),
        table: relation(alter.table())?,
        roles: roles(alter.roles())?,
        using: optional_expression(alter.qual())?,
        check: optional_expression(alter.with_check())?,
    })))
}

pub(super) fn grant_role(grant: &nodes::GrantRoleStmt) -> Result<Definition> {
    // `GRANTED BY` only labels a membership in PostgreSQL 15, and `pg_dumpall` always writes it.
    let options = option_elements(grant.opt())?;
    refuse_if(
        options.iter().any(|option| option_name(option) != "admin"),
        "this option of a role's membership",
    )?;
    Ok(Definition::GrantRole {
        roles: each(grant.granted_roles(), |granted| {
            Ok(text(expect_node!(AccessPriv, granted).priv_name()))
        })?,
        members: roles(grant.grantee_roles())?,
        revoke: !grant.is_grant,
        admin_option: !options.is_empty(),
    })
}
