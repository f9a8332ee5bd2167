//! `aclexplode`, which takes apart items such as `app=rw/owner`.

use siding_tables::rights::Privilege;
use siding_values::{Call, Library, Result, Rows, Type, error};

pub fn declare(library: &mut Library) {
    let signature = "aclexplode(aclitem[]) -> (grantor oid, grantee oid, privilege_type text, is_grantable bool)";
    library.set(signature, explode).stable();
}

fn explode(call: &Call) -> Result<Rows> {
    let role = |name: &str| match name {
        "" => Ok(0),
        _ if name.starts_with('"') => call.context.object_oid(&Type::REGROLE, name),
        // Capitals have no quotes here.
        _ => call
            .context
            .object_oid(&Type::REGROLE, &format!("\"{name}\"")),
    };
    let mut rows = Vec::new();
    for item in call.array(0).elements() {
        let parts = item.as_str().and_then(|it| it.split_once('='));
        let parts = parts.and_then(|(grantee, rest)| Some((grantee, rest.split_once('/')?)));
        let (grantee, (letters, grantor)) =
            parts.ok_or_else(|| error!(INVALID_TEXT_REPRESENTATION, "malformed aclitem"))?;
        for (_, privilege, letter) in Privilege::ALL {
            if let Some((_, after)) = letters.split_once(letter) {
                rows.push(call.record(vec![
                    role(grantor)?.into(),
                    role(grantee)?.into(),
                    privilege.into(),
                    after.starts_with('*').into(),
                ]));
            }
        }
    }
    call.rows(rows)
}
