//! The server's roles, which no dump of one database has.
//!
//! All are copied, since any may log in with what `PUBLIC` has. A superuser comes without its login: on the node it would run the whole fleet.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::Deserialize;

use crate::dump::Step;
use crate::rehearsal::Finding;
use crate::source::{Source, literal};
use crate::target::Target;

#[derive(Deserialize)]
struct Role {
    name: String,
    /// `CREATE ROLE`, without a password.
    sql: String,
    is_superuser: bool,
    can_login: bool,
    /// Whether it is the one that the server was set up with.
    is_first: bool,
    /// `None` also if the import's login may not read it.
    password: Option<String>,
}

/// The statements that come before the schema, and what the user should know of them.
pub(crate) fn steps(source: &Source, target: &mut Target) -> Result<(Vec<Step>, Vec<Finding>)> {
    let (mut steps, mut findings) = (Vec::new(), Vec::new());
    let (existing, mut lists) = (
        BTreeSet::from_iter(target.roles()?),
        [const { Vec::new() }; 4],
    );
    let [kept, superusers, without_password, logins] = &mut lists;
    for role in roles(source)? {
        if existing.contains(&role.name) {
            kept.extend((!role.is_first).then_some(role.name));
            continue;
        }
        let mut sql = role.sql;
        match role.password.filter(|it| it.starts_with("SCRAM-SHA-256$")) {
            _ if !role.can_login || role.is_first => {}
            _ if role.is_superuser => superusers.push(role.name.clone()),
            Some(verifier) => {
                sql += &format!(" PASSWORD {}", literal(&verifier));
                logins.push(role.name.clone());
            }
            None => without_password.push(role.name.clone()),
        }
        steps.push(Step {
            object: format!("role {}", role.name),
            sql,
            is_required: false,
        });
    }
    let reasons = [
        (
            "roles",
            "the node has these already, and they keep their attributes and passwords",
        ),
        (
            "superusers",
            "they cannot log in until you say ALTER ROLE ... LOGIN PASSWORD",
        ),
        (
            "logins",
            "they have no passwords, since only SCRAM-SHA-256 is copied, and only a superuser can read that; set them with ALTER ROLE",
        ),
        (
            "logins",
            "they can log in on depots; siding.allow_on_tablets lets one log in everywhere",
        ),
    ];
    for (names, (noun, reason)) in lists.iter().zip(reasons).filter(|it| !it.0.is_empty()) {
        findings.push(Finding::new(format!("{noun} {}", names.join(", ")), reason));
    }
    steps.extend(source.rows::<Step>(MEMBERSHIPS)?);
    steps.extend(database_rights(source, &target.database()?)?);
    Ok((steps, findings))
}

#[derive(Deserialize)]
struct Setting {
    role: String,
    sql_role: String,
    /// Such as `app.tenant TO '7'`.
    assignment: String,
}

/// Adds the steps that give the roles which `steps` create their settings. Gives the settings that are not copied.
pub(crate) fn add_settings(
    source: &Source,
    target: &mut Target,
    steps: &mut Vec<Step>,
) -> Result<Vec<Finding>> {
    // A list of names is stored as SQL has it. One for this database comes last, and so wins.
    let settings: Vec<Setting> = source.rows(
        r#"SELECT rolname AS role, quote_ident(rolname) AS sql_role, format('%s TO %s', sql_name, CASE
                  WHEN name = 'search_path' AND value NOT IN ('', '""') THEN value
                  WHEN name = 'search_path' THEN $$''$$ ELSE quote_literal(value) END) AS assignment
           FROM pg_db_role_setting JOIN pg_roles r ON r.oid = setrole, unnest(setconfig) setting,
           LATERAL (SELECT split_part(setting, '=', 1), substr(setting, strpos(setting, '=') + 1)) parts (name, value),
           LATERAL (SELECT string_agg(quote_ident(part), '.') FROM unnest(string_to_array(name, '.')) part) quoted (sql_name)
           WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
           ORDER BY rolname, setdatabase, name"#,
    )?;
    let mut findings = Vec::new();
    for setting in settings {
        let (role, assignment) = (&setting.role, &setting.assignment);
        let object = format!("the setting {assignment} of role {role}");
        if !steps.iter().any(|it| it.object == format!("role {role}")) {
            let reason = "the import does not create that role; set it again with ALTER ROLE";
            findings.push(Finding::new(object, reason));
            continue;
        }
        // One that the node lacks is no reason to refuse the import.
        let refusal = target.run(&format!("BEGIN; SET LOCAL {assignment}")).err();
        target.run("ROLLBACK")?;
        match refusal {
            Some(refusal) => {
                findings.push(Finding::new(object, format!("it is not copied: {refusal}")))
            }
            None => steps.push(Step {
                object,
                sql: format!("ALTER ROLE {} SET {assignment}", setting.sql_role),
                is_required: false,
            }),
        }
    }
    Ok(findings)
}

fn roles(source: &Source) -> Result<Vec<Role>> {
    let may_read: Vec<serde_json::Value> =
        source.rows("SELECT WHERE has_table_privilege('pg_catalog.pg_authid', 'SELECT')")?;
    let password = match may_read.is_empty() {
        true => "NULL::text",
        false => "(SELECT rolpassword FROM pg_authid a WHERE a.oid = r.oid)",
    };
    source.rows(&format!(
        "SELECT rolname AS name, rolsuper AS is_superuser, rolcanlogin AS can_login, oid = 10 AS is_first, {password} AS password,
                concat_ws(' ', 'CREATE ROLE', quote_ident(rolname),
                    CASE WHEN rolsuper THEN 'SUPERUSER' WHEN rolcanlogin THEN 'LOGIN' END,
                    CASE WHEN NOT rolinherit THEN 'NOINHERIT' END, CASE WHEN rolcreaterole THEN 'CREATEROLE' END,
                    CASE WHEN rolcreatedb THEN 'CREATEDB' END, CASE WHEN rolreplication THEN 'REPLICATION' END,
                    CASE WHEN rolbypassrls THEN 'BYPASSRLS' END, 'CONNECTION LIMIT ' || nullif(rolconnlimit, -1),
                    'VALID UNTIL ' || quote_literal(rolvaliduntil)) AS sql
         FROM pg_roles r WHERE rolname !~ '^pg_' ORDER BY 1"
    ))
}

/// From PostgreSQL 16 on, a membership can be without `INHERIT` or `SET`. As a plain one it would give more, so the node is left to refuse it.
const MEMBERSHIPS: &str = "
    SELECT DISTINCT format('membership of %s in %s', member::regrole, roleid::regrole) AS object, false AS is_required,
           format('GRANT %s TO %s', roleid::regrole, member::regrole) || CASE
               WHEN fields ->> 'set_option' = 'false' THEN ' WITH SET FALSE'
               WHEN fields ->> 'inherit_option' = 'false' AND rolinherit THEN ' WITH INHERIT FALSE'
               WHEN admin_option THEN ' WITH ADMIN OPTION' ELSE '' END AS sql
    FROM pg_auth_members m JOIN pg_roles r ON r.oid = member, to_jsonb(m) fields WHERE rolname !~ '^pg_' ORDER BY 1";

/// The owner of the database and the grants on it, for the node's database, whose name is quoted.
fn database_rights(source: &Source, database: &str) -> Result<Vec<Step>> {
    source.rows(&format!(
        "SELECT 'the rights on the database' AS object, false AS is_required, sql FROM pg_database d, LATERAL (
             SELECT 1, format('ALTER DATABASE %s OWNER TO %s', {name}, datdba::regrole) WHERE datdba <> 10
             UNION ALL SELECT 2, format('REVOKE ALL ON DATABASE %s FROM PUBLIC', {name}) WHERE datacl IS NOT NULL
             UNION ALL SELECT 3, format('GRANT %s ON DATABASE %s TO %s', privilege_type, {name},
                                        coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'))
                                 || CASE WHEN is_grantable THEN ' WITH GRANT OPTION' ELSE '' END
                 FROM aclexplode(datacl) WHERE grantee <> datdba) steps (place, sql)
         WHERE datname = current_database() ORDER BY place, sql",
        name = literal(database)
    ))
}
