//! `has_table_privilege` and its kin.

use std::sync::Arc;

use siding_tables::Oid;
use siding_tables::catalog::is_users;
use siding_tables::rights::{
    AclItem, DATABASE, Hold, Kind, OWNER, PUBLIC, Place, Privilege, Privileges,
};
use siding_values::{Call, Library, Result, Type, Value, bail};

use super::{Reader, reader, relation_argument, stable};
use crate::names::parse_name;
use crate::roles::{Authority, is_member};
use crate::system::object_oid;
use crate::system::pg_roles::acl_text;

/// Each kind of object, with the privileges that it has.
const KINDS: [(&str, &str); 10] = [
    ("any_column", "select insert update references"),
    ("column", "select insert update references"),
    ("database", "create connect temporary temp"),
    ("function", "execute"),
    ("language", "usage"),
    ("schema", "create usage"),
    ("sequence", "usage select update"),
    (
        "table",
        "select insert update delete truncate references trigger",
    ),
    ("tablespace", "create"),
    ("type", "usage"),
];

pub fn declare(library: &mut Library) {
    for (kind, _) in KINDS {
        let columns: &[&str] = if kind == "column" {
            &["text, ", "int2, "]
        } else {
            &[""]
        };
        for (role, column) in ["", "name, ", "oid, "]
            .into_iter()
            .flat_map(|role| columns.iter().map(move |column| (role, column)))
        {
            stable(
                library,
                &[&format!(
                    "has_{kind}_privilege({role}T, {column}text) -> bool for text oid"
                )],
                has_privilege,
            );
        }
    }
    let signatures = ["", "name, ", "oid, "]
        .map(|role| format!("pg_has_role({role}T, text) -> bool for name oid"));
    stable(
        library,
        &signatures.each_ref().map(String::as_str),
        has_role,
    );
    library
        .scalar("acldefault(char, oid) -> aclitem[]", default_rights)
        .stable();
}

/// The role that an argument gives, or the current one.
fn role_argument(reader: &Reader, argument: Option<&Value>) -> Result<std::rc::Rc<Authority>> {
    let role = match argument {
        None => return Ok(reader.runner.authority()),
        Some(Value::Int(oid)) => *oid as Oid,
        Some(name) if name.as_str() == Some("public") => PUBLIC,
        Some(name) => reader.find_role(name.as_str().unwrap_or_default())?,
    };
    Ok(Authority::of_role(Arc::clone(&reader.rights), role).into())
}

fn has_privilege(call: &Call) -> Result<Value> {
    let reader = reader(call)?;
    let kind = call
        .function
        .name
        .trim_start_matches("has_")
        .trim_end_matches("_privilege");
    let (role, arguments) = call
        .values
        .split_at(call.values.len() - if kind == "column" { 3 } else { 2 });
    let authority = role_argument(&reader, role.first())?;
    let found = find(&reader, kind, arguments)?;
    let known = KINDS.iter().find(|it| it.0 == kind).map_or("", |it| it.1);
    let (mut wanted, mut options) = (Privileges::NONE, Privileges::NONE);
    for written in call.text(call.values.len() - 1).split(',').map(str::trim) {
        let lower = written.to_ascii_lowercase();
        let name = lower.trim_end_matches(" with grant option");
        match Privilege::named(name).filter(|_| known.split(' ').any(|it| it == name)) {
            Some(privilege) if name == lower => wanted = wanted | privilege.into(),
            Some(privilege) => options = options | privilege.into(),
            None => bail!(
                INVALID_PARAMETER_VALUE,
                "unrecognized privilege type: \"{written}\""
            ),
        }
    }
    let Some((object, object_kind, places)) = found else {
        return Ok(Value::Null);
    };
    if reader.catalog.definition(object).is_none() && object != DATABASE {
        // It is built in, or a relation's row type.
        let everyones = Privileges::of(&[Privilege::Select, Privilege::Usage, Privilege::Execute]);
        let is_open = !(wanted & everyones).is_empty() && authority.may_read_catalog(object);
        return Ok((authority.is_superuser || is_open).into());
    }
    let holds = |place: Place| {
        let granted = authority.granted(object, place, object_kind);
        !(granted.privileges & wanted | granted.options & options).is_empty()
    };
    Ok((holds(Place::Whole) || places.into_iter().any(holds)).into())
}

/// The object, if it exists, with the columns that count. One that is named by text must exist.
fn find(
    reader: &Reader,
    kind: &str,
    arguments: &[Value],
) -> Result<Option<(Oid, Kind, Vec<Place>)>> {
    let oid_as = |ty: &Type| match arguments[0].as_str() {
        Some(name) => object_oid(reader.runner, ty, name),
        None => Ok(arguments[0].as_int().unwrap_or(0) as Oid),
    };
    let (oid, kind, exists) = match (kind, arguments[0].as_str()) {
        ("database", Some(name)) if name != reader.database_name() => {
            bail!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist")
        }
        ("database", _) => (DATABASE, Kind::Database, true),
        ("language" | "tablespace", _) => (0, Kind::Type, true),
        ("schema", Some(name)) => (reader.find_schema(name)?, Kind::Schema, true),
        ("schema", None) => {
            let oid = oid_as(&Type::REGNAMESPACE)?;
            (oid, Kind::Schema, reader.schema_name(oid).is_some())
        }
        ("function", _) => {
            let oid = oid_as(&Type::REGPROCEDURE)?;
            (oid, Kind::Function, reader.routine(oid).is_some())
        }
        ("type", _) => {
            let ty = reader.runner.type_by_oid(oid_as(&Type::REGTYPE)?);
            let element = ty
                .as_ref()
                .filter(|it| it.is_array())
                .and_then(Type::element);
            let oid = element.as_ref().or(ty.as_ref()).map_or(0, Type::oid);
            (
                if is_users(oid) { oid } else { 0 },
                Kind::Type,
                ty.is_some(),
            )
        }
        _ => return find_relation(reader, kind, arguments),
    };
    Ok(exists.then_some((oid, kind, Vec::new())))
}

fn find_relation(
    reader: &Reader,
    kind: &str,
    arguments: &[Value],
) -> Result<Option<(Oid, Kind, Vec<Place>)>> {
    if let Some(name) = arguments[0].as_str() {
        reader.runner.check_may_name(&parse_name(name)?)?;
    }
    let Some(relation) = reader.relation(relation_argument(reader, &arguments[0])?) else {
        return Ok(None);
    };
    let mut columns = reader.attributes(&relation);
    match (kind, arguments[1].as_str()) {
        ("sequence", _) if relation.kind != 'S' => {
            bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", relation.name)
        }
        ("column", name) => {
            columns.retain(|it| {
                name == Some(&it.name) || Some(it.number.into()) == arguments[1].as_int()
            });
            match (name, &columns[..]) {
                (Some(name), []) => bail!(
                    UNDEFINED_COLUMN,
                    "column \"{name}\" of relation \"{}\" does not exist",
                    relation.name
                ),
                (None, []) => return Ok(None),
                _ => {}
            }
        }
        ("any_column", _) => {}
        _ => columns.clear(),
    }
    let kind = if relation.kind == 'S' {
        Kind::Sequence
    } else {
        Kind::Table
    };
    Ok(Some((
        relation.oid,
        kind,
        columns.iter().map(|it| it.place()).collect(),
    )))
}

fn has_role(call: &Call) -> Result<Value> {
    let reader = reader(call)?;
    let (member, arguments) = call.values.split_at(call.values.len() - 2);
    let member = role_argument(&reader, member.first())?;
    let role = match &arguments[0] {
        Value::Int(oid) => *oid as Oid,
        name => reader.find_role(name.as_str().unwrap_or_default())?,
    };
    let (rights, mut has_any) = (&reader.rights, member.is_superuser);
    for written in arguments[1]
        .as_str()
        .unwrap_or_default()
        .split(',')
        .map(str::trim)
    {
        let is_admin = |it: &Oid| {
            rights
                .memberships(*it)
                .any(|it| it == (role, Hold::ToPassOn))
        };
        let lower = written.to_ascii_lowercase();
        has_any |= match lower.split_once(' ').unwrap_or((&lower, "")) {
            ("usage", "") => member.acts_as(role),
            ("member", "") => is_member(rights, member.role, role),
            ("usage" | "member", "with admin option" | "with grant option") => {
                rights.roles_of(member.role, false).iter().any(is_admin)
            }
            _ => bail!(
                INVALID_PARAMETER_VALUE,
                "unrecognized privilege type: \"{written}\""
            ),
        };
    }
    Ok(has_any.into())
}

/// The rights on a new object of some kind: everyone's, and its owner's.
fn default_rights(call: &Call) -> Result<Value> {
    use Privilege::*;
    let only_owners = |privileges: &[Privilege]| {
        vec![AclItem {
            grantee: OWNER,
            grantor: OWNER,
            privileges: Privileges::of(privileges),
            ..AclItem::default()
        }]
    };
    let items = match call.text(0) {
        "c" => Vec::new(),
        "r" => Kind::Table.usual_acl(),
        "s" => Kind::Sequence.usual_acl(),
        "d" => Kind::Database.usual_acl(),
        "f" => Kind::Function.usual_acl(),
        "l" | "T" => Kind::Type.usual_acl(),
        "n" => Kind::Schema.usual_acl(),
        "L" => only_owners(&[Select, Update]),
        "t" => only_owners(&[Create]),
        "F" | "S" => only_owners(&[Usage]),
        // No setting has privileges here, but `pg_dumpall` asks.
        "p" => Vec::new(),
        other => bail!(
            INVALID_PARAMETER_VALUE,
            "unrecognized object type abbreviation: {other}"
        ),
    };
    let owner = reader(call)?.role_name(call.oid(1));
    let owner = owner.unwrap_or_else(|| call.oid(1).to_string());
    Ok(Value::array(
        items.iter().map(|it| acl_text(it, |_| owner.clone())),
    ))
}
