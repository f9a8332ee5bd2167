//! `has_table_privilege` and its kin. Privileges belong to a role and not to an object, so these check that the object
//! exists and then ask what the role may do.

use siding_tables::Oid;
use siding_values::{Call, Library, Result, Type, Value, bail, quote_identifier};

use super::{Reader, reader, relation_argument, stable};
use crate::system::object_oid;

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

/// The name of the role that an argument gives, or of the current one.
fn role_argument(reader: &Reader, argument: Option<&Value>) -> Result<Option<String>> {
    Ok(match argument {
        None => Some(reader.runner.current_user().to_owned()),
        Some(Value::Int(oid)) => reader.role_name(*oid as Oid),
        Some(name) if name.as_str() == Some("public") => None,
        Some(name) => reader.role_name(reader.find_role(name.as_str().unwrap_or_default())?),
    })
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
    let role = role_argument(&reader, role.first())?;
    let role = role.and_then(|name| reader.runner.roles().remove(&name));
    if !exists(&reader, kind, arguments)? {
        return Ok(Value::Null);
    }
    let known = KINDS
        .iter()
        .find(|(name, _)| *name == kind)
        .map_or("", |(_, privileges)| privileges);
    let mut has_any = false;
    for privilege in call.text(call.values.len() - 1).split(',').map(str::trim) {
        let lower = privilege.to_ascii_lowercase();
        let name = lower.trim_end_matches(" with grant option");
        if !known.split(' ').any(|known| known == name) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "unrecognized privilege type: \"{privilege}\""
            );
        }
        let only_reads = matches!(name, "select" | "connect" | "execute")
            || (name == "usage" && kind != "sequence");
        has_any |= role
            .as_ref()
            .is_some_and(|role| only_reads || role.writes || role.superuser);
    }
    Ok(has_any.into())
}

/// Whether the object exists. One that is named by text must.
fn exists(reader: &Reader, kind: &str, arguments: &[Value]) -> Result<bool> {
    let find = |ty: &Type| match arguments[0].as_str() {
        Some(name) => object_oid(reader.runner, ty, name),
        None => Ok(arguments[0].as_int().unwrap_or(0) as Oid),
    };
    Ok(match (kind, arguments[0].as_str()) {
        ("database", Some(name)) if name != reader.database_name() => {
            bail!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist")
        }
        ("database" | "language" | "tablespace", _) => true,
        ("schema", Some(name)) => reader.find_schema(name).map(|_| true)?,
        ("schema", None) => reader.schema_name(find(&Type::REGNAMESPACE)?).is_some(),
        ("function", _) => reader.routine(find(&Type::REGPROCEDURE)?).is_some(),
        ("type", _) => reader.runner.type_by_oid(find(&Type::REGTYPE)?).is_some(),
        _ => {
            let Some(relation) = reader.relation(relation_argument(reader, &arguments[0])?) else {
                return Ok(false);
            };
            let columns = reader.attributes(&relation);
            match (kind, arguments[1].as_str()) {
                ("column", Some(name)) if columns.iter().all(|column| column.name != name) => {
                    bail!(
                        UNDEFINED_COLUMN,
                        "column \"{name}\" of relation \"{}\" does not exist",
                        relation.name
                    )
                }
                ("column", None) => columns
                    .iter()
                    .any(|column| Some(column.number.into()) == arguments[1].as_int()),
                _ => true,
            }
        }
    })
}

fn has_role(call: &Call) -> Result<Value> {
    let reader = reader(call)?;
    let (member, role) = call.values.split_at(call.values.len() - 2);
    let (member, role) = (
        role_argument(&reader, member.first())?,
        role_argument(&reader, role.first())?,
    );
    let is_superuser = reader
        .runner
        .roles()
        .values()
        .any(|found| found.superuser && Some(&found.name) == member.as_ref());
    Ok((is_superuser || (member.is_some() && member == role)).into())
}

/// The rights on a new object of some kind: everyone's, and its owner's.
fn default_rights(call: &Call) -> Result<Value> {
    let (public, own) = match call.text(0) {
        "c" => ("", ""),
        "r" => ("", "arwdDxt"),
        "s" => ("", "rwU"),
        "d" => ("Tc", "CTc"),
        "f" => ("X", "X"),
        "l" | "T" => ("U", "U"),
        "L" => ("", "rw"),
        "n" => ("", "UC"),
        "p" => ("", "sA"),
        "t" => ("", "C"),
        "F" | "S" => ("", "U"),
        other => bail!(
            INVALID_PARAMETER_VALUE,
            "unrecognized object type abbreviation: {other}"
        ),
    };
    let owner = reader(call)?
        .role_name(call.oid(1))
        .map_or_else(|| call.oid(1).to_string(), |name| quote_identifier(&name));
    let rights = [("", public), (&owner, own)]
        .into_iter()
        .filter(|(_, letters)| !letters.is_empty());
    Ok(Value::array(rights.map(|(grantee, letters)| {
        format!("{grantee}={letters}/{owner}")
    })))
}
