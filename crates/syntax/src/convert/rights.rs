//! Converts the statements about roles and privileges.

use pg_raw_parse::list::{CastNodeList, NodeList};
use pg_raw_parse::nodes::{self, GrantTargetType, ObjectType, RoleSpecType, RoleStmtType};
use siding_values::{Error, Result};

use super::definition::object;
use super::{
    each, expect_node, flag, is_present, option_elements, option_name, refuse_if, required,
    set_once, simple_value, text, typed_words, words,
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
    Ok(Definition::AlterRole {
        role: role(alter.role())?,
        options: role_options(alter.options())?,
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
            _ => Err(Error::unsupported(
                "naming a role's members or groups in its definition",
            )),
        }?;
    }
    Ok(options)
}

pub(super) fn grant(grant: &nodes::GrantStmt) -> Result<Grant> {
    refuse_if(grant.grantor().is_some(), "GRANTED BY")?;
    let objects = granted_objects(grant);
    let target = match (grant.targtype, grant.objtype) {
        (GrantTargetType::ACL_TARGET_OBJECT, kind) => {
            GrantTarget::Objects(each(objects, |node| object(kind, node))?)
        }
        (GrantTargetType::ACL_TARGET_DEFAULTS, _) => GrantTarget::Future,
        (_, ObjectType::OBJECT_TABLE) => GrantTarget::AllTablesIn(words(objects)?),
        (_, ObjectType::OBJECT_SEQUENCE) => GrantTarget::AllSequencesIn(words(objects)?),
        _ => GrantTarget::AllRoutinesIn(words(objects)?),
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
    })
}

pub(super) fn grant_role(grant: &nodes::GrantRoleStmt) -> Result<Definition> {
    refuse_if(grant.grantor().is_some(), "GRANTED BY")?;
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
